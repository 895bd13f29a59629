"""Checks, uploads and downloads many blobs in parallel.

Small blobs travel in gRPC batches, each to a node that is a replica of all of its blobs. A blob that batches fail to
transfer, for any reason, is repeated over HTTP, so only that path waits for an outage and reports errors.
"""

import collections
import contextlib
import dataclasses
import functools
import itertools
import os
import threading
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

from epochstore._connections import Connections
from epochstore._digests import Blob, hash_content, hash_file
from epochstore._failures import BlobFailures
from epochstore._http_api import HttpApi, Source, open_source
from epochstore._messages import MESSAGES
from epochstore._progress import ByteCounter, Progress, track_progress
from epochstore._responses import OVERLOAD_CODES, NodeFailure
from epochstore._router import INITIAL_ATTEMPT_TIMEOUT_SECONDS, Failover, Router
from epochstore._tasks import map_in_parallel, split_into_batches
from epochstore._workers import MIN_ITEM_COUNT_PER_WORKER, Key, Result, Value, run_in_workers
from epochstore.errors import InvalidTreeError, UnavailableError

MAX_BATCHED_BLOB_BYTES = 1 << 20
MAX_BATCH_BYTES = 2 << 20
MAX_BATCH_BLOB_COUNT = 256
# Importing gRPC and opening its channels costs more than this many HTTP requests.
MIN_BLOB_COUNT_FOR_BATCHES = 64
BATCH_ATTEMPT_COUNT = 2
# Threads take turns to write files up to this size. Otherwise they contend for the interpreter's lock after each short
# system call, which costs more than the call (journal/python-package.md).
MAX_SERIAL_BLOB_BYTES = 64 << 10
# A longer wait suggests a slow file system, such as NFS, where the calls should overlap.
SERIAL_LOCK_TIMEOUT_SECONDS = 0.1
# Replicas read each saved blob of a check, within the node's timeout.
MAX_CHECK_BLOB_COUNT = 1000
MAX_CHECK_BYTES = 64 << 20
# The first blobs of a longer upload may have expired by its end.
MAX_UNCONFIRMED_SECONDS = 1.0


@dataclasses.dataclass(frozen=True)
class CheckResult:
    """Each digest of an existence check is in exactly one set."""

    saved: frozenset[str]
    # Proven absent.
    missing: frozenset[str]
    # Proven neither saved nor absent. Check these again, or upload them.
    undecided: frozenset[str]


class Transfers:
    def __init__(
        self, connections: Connections, router: Router, namespace: str | None, thread_count: int, process_count: int
    ) -> None:
        self.http = HttpApi(connections, router, namespace)
        self._connections = connections
        self._router = router
        self._namespace = namespace
        self.thread_count = thread_count
        self._process_count = process_count
        self._serial_lock = threading.Lock()

    def __reduce__(self) -> tuple[object, ...]:
        return Transfers, (self._connections, self._router, self._namespace, self.thread_count, self._process_count)

    def divide_work(
        self,
        function: Callable[["Transfers", Mapping[Key, Value], ByteCounter], Result],
        items: Mapping[Key, Value],
        get_size: Callable[[Key], int],
        add_bytes: ByteCounter,
        sources: Iterable[Source] = (),
    ) -> list[Result]:
        """Calls `function` for shares of `items`, in worker processes if there are many. It may read `sources`."""
        worker_count = min(
            self._process_count,
            self.thread_count,
            len(os.sched_getaffinity(0)),
            len(items) // MIN_ITEM_COUNT_PER_WORKER,
        )
        if worker_count < 2 or not all(map(_is_shared_path, sources)):
            return [function(self, items, add_bytes)]
        keys = sorted(items, key=get_size, reverse=True)
        shares = [{key: items[key] for key in keys[index::worker_count]} for index in range(worker_count)]
        transfers = Transfers(self._connections, self._router, self._namespace, self.thread_count // worker_count, 1)
        results, remaining_items = run_in_workers(functools.partial(function, transfers), shares, add_bytes)
        return [*results, function(self, remaining_items, add_bytes)] if remaining_items else results

    def hash_files(self, sizes_by_path: Mapping[str, int], progress: Progress) -> dict[str, Blob]:
        """The sizes are estimates, which only divide the work."""
        with track_progress(progress, "hash", sum(sizes_by_path.values())) as add_bytes:
            shares = self.divide_work(
                Transfers._hash_share, sizes_by_path, sizes_by_path.__getitem__, add_bytes, sizes_by_path
            )
        return dict(itertools.chain.from_iterable(shares))

    def check_blobs(self, blobs: Collection[Blob], verify: bool) -> CheckResult:
        """The sizes may be 0 if unknown."""
        batches = self._group_by_replica(blobs, MAX_CHECK_BLOB_COUNT, MAX_CHECK_BYTES)
        missing: set[str] = set()
        undecided: set[str] = set()
        # A batch that fails must not keep the others from being renewed.
        failures = BlobFailures(self.thread_count)

        def check_batch(batch: list[Blob]) -> None:
            batch_missing, batch_undecided = set[str](), {blob.digest for blob in batch}
            with failures.record_outcome():
                batch_missing, batch_undecided = self.http.find_missing(batch, verify)
            missing.update(batch_missing)
            undecided.update(batch_undecided)

        map_in_parallel(check_batch, batches, self.thread_count)
        if batches and len(failures.errors) == len(batches):
            raise failures.errors[0]
        saved = frozenset(blob.digest for blob in blobs) - missing - undecided
        return CheckResult(saved, frozenset(missing), frozenset(undecided))

    def upload_blobs(self, sources: Mapping[Blob, Source], progress: Progress) -> None:
        """Skips the blobs that the replicas have verified."""
        # For one small blob, the check would cost the round trip that it can save.
        needs_check = len(sources) > 1 or any(blob.size > MAX_BATCHED_BLOB_BYTES for blob in sources)
        saved = self.check_blobs(sources, verify=True).saved if needs_check else frozenset()
        sources = {blob: source for blob, source in sources.items() if blob.digest not in saved}
        with track_progress(progress, "upload", sum(blob.size for blob in sources)) as add_bytes:
            self.divide_work(Transfers._upload_share, sources, lambda blob: blob.size, add_bytes, sources.values())

    def confirm_blobs(self, sources: Mapping[Blob, Source], start_time: float) -> None:
        """Renews the blobs that were saved since `start_time`, a `time.time()`, and uploads the expired ones again."""
        if abs(time.time() - start_time) < MAX_UNCONFIRMED_SECONDS:
            return
        saved = self.check_blobs(sources, verify=False).saved
        unconfirmed = {blob: source for blob, source in sources.items() if blob.digest not in saved}
        if unconfirmed:
            self.upload_blobs(unconfirmed, progress=False)
            if missing := self.check_blobs(sources, verify=False).missing:
                raise UnavailableError(f"the upload outlasts the namespace's retention: {len(missing)} blobs expired")

    def download_blobs(
        self, blobs: Collection[Blob], accept_content: Callable[[Blob, bytes], None], download: Callable[[Blob], None]
    ) -> None:
        """For each blob, calls either `accept_content` with the verified content, or `download`."""
        self._transfer_blobs(blobs, lambda url, batch: self._download_batch(url, batch, accept_content), download)

    def read_blobs(self, blobs: Collection[Blob]) -> dict[Blob, bytes]:
        contents: dict[Blob, bytes] = {}

        def read_blob(blob: Blob) -> None:
            contents[blob] = self.http.read_blob(blob.digest, create_size_check(blob))

        self.download_blobs(blobs, contents.__setitem__, read_blob)
        return contents

    def _hash_share(self, sizes_by_path: Mapping[str, int], add_bytes: ByteCounter) -> list[tuple[str, Blob]]:
        def hash_batch(paths: list[str]) -> list[tuple[str, Blob]]:
            results = [(path, hash_file(path)) for path in paths]
            add_bytes(sum(sizes_by_path[path] for path in paths))
            return results

        batches = list(split_into_batches(sizes_by_path, sizes_by_path.__getitem__, MAX_BATCH_BLOB_COUNT, 16 << 20))
        return list(itertools.chain.from_iterable(map_in_parallel(hash_batch, batches, min(4, self.thread_count))))

    def _upload_share(self, sources: Mapping[Blob, Source], add_bytes: ByteCounter) -> None:
        self._transfer_blobs(
            sources,
            lambda url, batch: self._upload_batch(url, batch, sources, add_bytes),
            lambda blob: self.http.upload_blob(blob, sources[blob], add_bytes),
        )

    def _transfer_blobs(
        self,
        blobs: Collection[Blob],
        transfer_batch: Callable[[str, list[Blob]], list[Blob]],
        transfer_blob: Callable[[Blob], None],
    ) -> None:
        """`transfer_batch` takes a node's URL, and returns the blobs that failed."""

        def run_batch(batch: list[Blob]) -> None:
            # During an overload, a request for each blob would multiply the load. So one blob waits for its end over
            # HTTP, and the rest is a batch again. After other failures that share grows, in case only gRPC fails.
            single_count, timeout_count = 1, 0
            while len(batch) > 1 and timeout_count < BATCH_ATTEMPT_COUNT:
                batch, failures = self._repeat_batch(batch, transfer_batch)
                timeout_count += sum(failure.is_timeout for failure in failures)
                for blob in batch[:single_count]:
                    transfer_blob(blob)
                batch = batch[single_count:]
                single_count *= 1 if any(failure.is_overload for failure in failures) else 4
            for blob in batch:
                transfer_blob(blob)

        small_blobs = [blob for blob in blobs if blob.size <= MAX_BATCHED_BLOB_BYTES]
        # The placement is fetched here, so that the threads do not start without it.
        is_direct = bool(self._router.get_placement().node_urls)
        if not is_direct or len(small_blobs) < MIN_BLOB_COUNT_FOR_BATCHES or not self._connections.can_use_grpc():
            small_blobs = []
        # The largest start first, so that none runs alone at the end.
        single_blobs = sorted(set(blobs).difference(small_blobs), key=lambda blob: -blob.size)
        batches = self._group_by_replica(small_blobs, MAX_BATCH_BLOB_COUNT, MAX_BATCH_BYTES)
        map_in_parallel(run_batch, _interleave([[[blob] for blob in single_blobs], batches]), self.thread_count)

    def _repeat_batch(
        self, batch: list[Blob], transfer_batch: Callable[[str, list[Blob]], list[Blob]]
    ) -> tuple[list[Blob], list[NodeFailure]]:
        """Returns the blobs that remain, and why attempts have transferred none."""
        failover = Failover(self._router, batch[0].digest, uses_seeds=False)
        failures = []
        for _ in range(BATCH_ATTEMPT_COUNT):
            if len(batch) <= 1 or self._router.health.get_state(url := failover.choose_node()).is_unreachable:
                break
            try:
                batch = transfer_batch(url, batch)
            except NodeFailure as failure:
                failures.append(failure)
                with contextlib.suppress(UnavailableError):
                    failover.record_failure(url, failure)
        return batch, failures

    def _group_by_replica(self, blobs: Iterable[Blob], max_count: int, max_bytes: int) -> list[list[Blob]]:
        """Consecutive batches go to different nodes."""
        placement = self._router.get_placement()
        groups = collections.defaultdict(list)
        for blob in blobs:
            groups[self._router.find_replica(placement, blob.digest)].append(blob)
        return _interleave(
            split_into_batches(group, lambda blob: blob.size, max_count, max_bytes) for group in groups.values()
        )

    def _upload_batch(
        self, url: str, batch: list[Blob], sources: Mapping[Blob, Source], add_bytes: ByteCounter
    ) -> list[Blob]:
        instance_name = "" if self._namespace is None else f"ns/{self._namespace}"
        request = MESSAGES["BatchUpdateBlobsRequest"](instance_name=instance_name)
        for blob in batch:
            with open_source(sources[blob]) as file:
                item = request.requests.add(data=file.read(blob.size))
            item.digest.hash, item.digest.size_bytes = blob
        results = self._call_batch_method(url, "BatchUpdateBlobs", request)
        saved = {result.digest.hash for result in results if result.status.code == 0}
        add_bytes(sum(blob.size for blob in batch if blob.digest in saved))
        return [blob for blob in batch if blob.digest not in saved]

    def _download_batch(self, url: str, batch: list[Blob], accept_content: Callable[[Blob, bytes], None]) -> list[Blob]:
        request = MESSAGES["BatchReadBlobsRequest"]()
        for blob in batch:
            request.digests.add(hash=blob.digest, size_bytes=blob.size)
        remaining_blobs = set(batch)

        def accept_results(results: Iterable[Any]) -> None:
            for result in results:
                content = result.data
                if (blob := hash_content(content)) in remaining_blobs:
                    accept_content(blob, content)
                    remaining_blobs.remove(blob)

        results = self._call_batch_method(url, "BatchReadBlobs", request)
        accept_results(result for result in results if result.digest.size_bytes > MAX_SERIAL_BLOB_BYTES)
        is_locked = self._serial_lock.acquire(timeout=SERIAL_LOCK_TIMEOUT_SECONDS)
        try:
            accept_results(result for result in results if result.digest.size_bytes <= MAX_SERIAL_BLOB_BYTES)
        finally:
            if is_locked:
                self._serial_lock.release()
        return list(remaining_blobs)

    def _call_batch_method(self, url: str, method: str, request: Any) -> Any:
        timeout = 2 * INITIAL_ATTEMPT_TIMEOUT_SECONDS
        response = self._connections.call_storage_method(url, method, request.SerializeToString(), timeout)
        results = MESSAGES[f"{method}Response"].FromString(response).responses
        if results and all(result.status.code for result in results):
            message = results[0].status.message
            raise NodeFailure(f"{url}: {method}: {message}", is_overload=message.startswith(OVERLOAD_CODES))
        return results


def create_size_check(blob: Blob) -> Callable[[int], None]:
    """For a blob that a tree refers to."""

    def check_size(size: int) -> None:
        if size != blob.size:
            raise InvalidTreeError(f"the blob {blob.digest} has size={size}, but its directory records {blob.size}")

    return check_size


def _is_shared_path(source: Source) -> bool:
    """Returns whether `source` is a path that names the same file in a worker process."""
    return isinstance(source, str) and not source.startswith(("/proc/", "/dev/fd/", "/dev/std"))


def _interleave(groups: Iterable[Iterable[list[Blob]]]) -> list[list[Blob]]:
    return [batch for row in itertools.zip_longest(*groups) for batch in row if batch is not None]
