"""The requests of the HTTP API, each with failover."""

import contextlib
import hashlib
import io
from collections.abc import Callable, Iterator, Sequence
from typing import Any, BinaryIO

from epochstore._connections import Connections
from epochstore._digests import CHUNK_BYTES, EMPTY_DIGEST, Blob, hash_content
from epochstore._progress import ByteCounter, ignore_bytes
from epochstore._responses import NodeFailure, Response
from epochstore._router import IMMEDIATE_ATTEMPT_COUNT, Router
from epochstore._tasks import check_cancellation
from epochstore.errors import DigestMismatchError, RequestError, UnavailableError

# A node answers an upload only once the replicas have it, and is given time for that at this rate.
MIN_REPLICATION_BYTES_PER_SECOND = 16 << 20
# It answers a check only once the replicas have read the blobs. While it answers probes, it is given time for that at
# this rate, or up to the maximum if the sizes are unknown.
MIN_VERIFICATION_BYTES_PER_SECOND = 1 << 20
MAX_VERIFICATION_SECONDS = 4 * 3600
LISTING_PAGE_SIZE = 10_000
# Neither covers the blob, so a node of any release sends only chunks that a replica has verified.
VERIFIED_RANGES = [(0, 1), (1, None)]

# A blob's content, or the path of a file that has it.
Source = bytes | str


def open_source(source: Source) -> BinaryIO:
    return io.BytesIO(source) if isinstance(source, bytes) else open(source, "rb", buffering=0)


class HttpApi:
    def __init__(self, connections: Connections, router: Router, namespace: str | None) -> None:
        self._connections = connections
        self._router = router
        self._prefix = "" if namespace is None else f"/ns/{namespace}"

    def upload_blob(self, blob: Blob, source: Source, add_bytes: ByteCounter) -> None:
        sent_bytes = 0

        def read_chunks(file: BinaryIO) -> Iterator[bytes]:
            nonlocal sent_bytes
            while sent_bytes < blob.size:
                check_cancellation()
                chunk = file.read(min(CHUNK_BYTES, blob.size - sent_bytes))
                if not chunk:
                    raise DigestMismatchError(f"the file ends at offset={sent_bytes}, expected size={blob.size}")
                yield chunk
                sent_bytes += len(chunk)
                add_bytes(len(chunk))

        def attempt(url: str, timeout: float) -> None:
            nonlocal sent_bytes
            add_bytes(-sent_bytes)
            sent_bytes = 0
            with open_source(source) as file, self._connections.send_request(
                "PUT",
                f"{url}{self._prefix}/cas/{blob.digest}",
                timeout,
                {"content-length": str(blob.size)},
                read_chunks(file),
                blob.size / MIN_REPLICATION_BYTES_PER_SECOND,
            ):
                pass

        try:
            self._router.run_with_failover(blob.digest, attempt)
        except DigestMismatchError as error:
            if isinstance(source, bytes):
                raise
            raise DigestMismatchError(f"the file {source!r} changed during its upload: {error}") from error

    def download_blob(
        self,
        digest: str,
        write_chunk: Callable[[bytes], object],
        check_size: Callable[[int], None] = ignore_bytes,
        discard_chunks: Callable[[], object] | None = None,
    ) -> None:
        """The chunks are valid only if this returns. `check_size` may refuse the blob before its first chunk.

        With `discard_chunks`, a download with another digest starts again.
        """
        try:
            self._download_ranges(digest, [(0, None)], write_chunk, check_size)
        except DigestMismatchError:
            if discard_chunks is None:
                raise
            discard_chunks()
            with contextlib.suppress(UnavailableError):
                return self._download_ranges(digest, VERIFIED_RANGES, write_chunk, check_size)
            raise

    def read_blob(self, digest: str, check_size: Callable[[int], None] = ignore_bytes) -> bytes:
        buffer = io.BytesIO()
        self.download_blob(digest, buffer.write, check_size, lambda: buffer.truncate(buffer.seek(0)))
        return buffer.getvalue()

    def read_range(self, digest: str, offset: int, length: int, check_size: Callable[[int], None]) -> bytes:
        buffer = io.BytesIO()
        try:
            size = self._download_range(digest, offset, offset + length, buffer.write, check_size)
        except RequestError as error:
            if error.code != "RANGE_NOT_SATISFIABLE":
                raise
            check_size(self.fetch_size(digest))
            return buffer.getvalue()
        content = buffer.getvalue()
        # A node of 0.4.0 sends unverified chunks for a range that covers the blob.
        if len(content) == size and hash_content(content).digest != digest:
            return self.read_blob(digest, check_size)
        return content

    def fetch_size(self, digest: str) -> int:
        def attempt(url: str, timeout: float, method: str = "HEAD") -> int:
            try:
                with self._connections.send_request(method, f"{url}/cas/{digest}", timeout) as response:
                    return _parse_size(response)
            except RequestError:
                if method == "GET":
                    raise
            # The answer to HEAD lacks the error's code.
            return attempt(url, timeout, "GET")

        return self._router.run_with_failover(digest, attempt)

    def find_missing(self, blobs: Sequence[Blob], verify: bool) -> tuple[set[str], set[str]]:
        """Returns the digests that are proven absent, and those that are proven neither absent nor saved.

        The sizes may be 0 if unknown. Other nodes are asked for what one leaves undecided, since it may be cut off.
        """
        missing: set[str] = set()
        undecided = {blob.digest for blob in blobs}
        answer_count = 0
        response_delay = sum(blob.size for blob in blobs) / MIN_VERIFICATION_BYTES_PER_SECOND
        if any(blob.size == 0 and blob.digest != EMPTY_DIGEST for blob in blobs):
            response_delay = MAX_VERIFICATION_SECONDS

        def attempt(url: str, timeout: float) -> None:
            nonlocal answer_count
            document = self._connections.request_json(
                f"{url}{self._prefix}/v1/find-missing",
                timeout,
                {"digests": list(undecided), "verify": verify},
                response_delay if verify else 0,
                lambda: self._connections.probe_node(url, timeout / 2),
            )
            answer_count += 1
            missing.update(undecided.intersection(document["missing"]).difference(document["undecided"]))
            undecided.intersection_update(document["undecided"])
            if undecided and answer_count < IMMEDIATE_ATTEMPT_COUNT:
                raise NodeFailure(f"{url}: {len(undecided)} digests are undecided")

        try:
            self._router.run_with_failover(blobs[0].digest, attempt)
        except UnavailableError:
            if not answer_count:
                raise
        return missing, undecided

    def list_blobs(self, after: str | None) -> Iterator[Blob]:
        while True:
            query = f"limit={LISTING_PAGE_SIZE}" + (f"&after={after}" if after else "")
            page = self._request_json(after, f"/v1/blobs?{query}")
            yield from (Blob(item["digest"], item["size"]) for item in page["blobs"])
            if (after := page["next_after"]) is None:
                return

    def _request_json(self, digest: str | None, path: str) -> Any:
        def attempt(url: str, timeout: float) -> Any:
            return self._connections.request_json(url + self._prefix + path, timeout)

        return self._router.run_with_failover(digest, attempt)

    def _download_ranges(
        self,
        digest: str,
        ranges: Sequence[tuple[int, int | None]],
        write_chunk: Callable[[bytes], object],
        check_size: Callable[[int], None],
    ) -> None:
        """Downloads and hashes the whole blob."""
        hasher = hashlib.sha256()

        def hash_chunk(chunk: bytes) -> None:
            hasher.update(chunk)
            write_chunk(chunk)

        if digest == EMPTY_DIGEST:
            return check_size(0)
        for offset, end in ranges:
            size = self._download_range(digest, offset, end, hash_chunk, check_size)
            if end is not None and end >= size:
                break
        if hasher.hexdigest() != digest:
            raise DigestMismatchError(f"the download of digest={digest} has the SHA-256 {hasher.hexdigest()}")

    def _download_range(
        self,
        digest: str,
        offset: int,
        end: int | None,
        write_chunk: Callable[[bytes], object],
        check_size: Callable[[int], None],
    ) -> int:
        """Returns the size of the whole blob. After a failure, the next node continues at the same offset."""

        def attempt(url: str, timeout: float) -> int:
            nonlocal offset
            is_partial = offset > 0 or end is not None
            headers = {"range": f"bytes={offset}-{'' if end is None else end - 1}"} if is_partial else {}
            with self._connections.send_request("GET", f"{url}/cas/{digest}", timeout, headers) as response:
                size = _parse_size(response)
                check_size(size)
                last_offset = min(size, end or size) - 1
                content_range = response.headers.get("content-range", f"bytes 0-{size - 1}/{size}")
                if content_range != f"bytes {offset}-{last_offset}/{size}":
                    raise NodeFailure(f"{url}: received {content_range!r} for {headers}", is_persistent=True)
                while offset <= last_offset:
                    check_cancellation()
                    chunk = response.read(min(CHUNK_BYTES, last_offset + 1 - offset))
                    if not chunk:
                        raise NodeFailure(f"{url}: the body of digest={digest} ends at offset={offset} of {size}")
                    write_chunk(chunk)
                    offset += len(chunk)
            return size

        return self._router.run_with_failover(digest, attempt, lambda: offset)


def _parse_size(response: Response) -> int:
    """Returns the size of the whole blob."""
    text = response.headers.get("content-range" if response.status == 206 else "content-length", "").rpartition("/")[2]
    if not text.isdecimal():
        raise NodeFailure(f"the response with status={response.status} does not state the size", is_persistent=True)
    return int(text)
