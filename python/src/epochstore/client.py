"""The public operations."""

import copy
import os
import re
import stat
import time
import urllib.parse
from collections.abc import Iterable, Iterator
from typing import Self

from epochstore._connections import Connections
from epochstore._credentials import Token, TrustedCertificates
from epochstore._digests import Blob, hash_content, parse_digest
from epochstore._file_download import download_to_files
from epochstore._files import check_replaceable, compute_mode, find_status
from epochstore._progress import Progress, ignore_bytes, track_progress
from epochstore._router import Router
from epochstore._tasks import map_in_parallel
from epochstore._transfers import CheckResult, Transfers
from epochstore._tree_format import TreeEntry
from epochstore._tree_reader import read_tree
from epochstore._tree_restore import RestoreResult, restore_tree
from epochstore._tree_upload import get_file_size, upload_tree
from epochstore.errors import UnavailableError

LocalPath = str | os.PathLike[str]


class Client:
    """A connection to a cluster. Threads may share it, and it keeps working in a forked process.

    Args:
        urls: The HTTP URLs of some nodes, as a list or separated by commas. By default EPOCHSTORE_NODE_URL.
        token: A read or write token. By default that of `token_file`, or else EPOCHSTORE_NODE_TOKEN.
        ca_file: The cluster's ca.pem. By default EPOCHSTORE_CA_FILE, or else the system's authorities.
        namespace: The namespace of writes, checks and listings. Reads find a blob in any.
        direct: Whether to send requests to the replicas. Otherwise all go to `urls` over HTTP/1.1, as a proxy needs.
        timeout: For how many seconds a request that fails is repeated.
        thread_count: The number of concurrent requests of one call.
        process_count: The most worker processes of a call with thousands of files. With 1 it starts none.
        allow_http: Permits sending the token unencrypted beyond loopback, or despite `ca_file`.
    """

    def __init__(
        self,
        urls: str | Iterable[str] | None = None,
        *,
        token: str | None = None,
        token_file: LocalPath | None = None,
        ca_file: LocalPath | None = None,
        namespace: str | None = None,
        direct: bool = True,
        timeout: float = 30,
        thread_count: int = 16,
        process_count: int = 8,
        allow_http: bool = False,
    ) -> None:
        if not timeout > 0 or thread_count < 1 or process_count < 1:
            raise ValueError(f"{timeout=}, {thread_count=} and {process_count=} must be positive")
        if token is None and token_file is None:
            # Not EPOCHSTORE_TOKEN, which holds the admin token in an operator's shell.
            token = os.environ.get("EPOCHSTORE_NODE_TOKEN") or None
        ca_path = os.fspath(ca_file) if ca_file else os.environ.get("EPOCHSTORE_CA_FILE") or None
        token_path = None if token_file is None else os.fspath(token_file)
        self._connections = Connections(Token(token, token_path), TrustedCertificates(ca_path), allow_http)
        seed_urls = _parse_urls(os.environ.get("EPOCHSTORE_NODE_URL", "") if urls is None else urls)
        for url in seed_urls:
            if not self._connections.is_permitted(url):
                raise ValueError(f"url={url} is unencrypted despite a token or ca_file; use https, or allow_http=True")
        self._router = Router(self._connections, seed_urls, direct, timeout)
        self._thread_count = thread_count
        self._process_count = process_count
        self._transfers = self._create_transfers(namespace)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        self._connections.close()

    def with_namespace(self, namespace: str) -> Self:
        """Returns a client that shares this one's connections."""
        client = copy.copy(self)
        client._transfers = self._create_transfers(namespace)
        return client

    def put_bytes(self, content: bytes | bytearray | memoryview) -> str:
        """Returns the digest once the blob is saved."""
        content = content if isinstance(content, bytes) else memoryview(content).tobytes()
        blob = hash_content(content)
        self._transfers.upload_blobs({blob: content}, progress=False)
        return blob.digest

    def put_file(self, path: LocalPath, *, progress: Progress = False) -> str:
        """Returns the digest once the blob is saved."""
        return self.put_files([path], progress=progress)[0]

    def put_files(self, paths: Iterable[LocalPath], *, progress: Progress = False) -> list[str]:
        """Uploads the files that are not saved yet, in parallel. Returns one digest for each path."""
        _check_collection("paths", paths)
        names = [os.fspath(path) for path in paths]
        blobs = self._transfers.hash_files({name: get_file_size(name, os.stat(name)) for name in names}, progress)
        sources, start_time = {blob: name for name, blob in blobs.items()}, time.time()
        self._transfers.upload_blobs(sources, progress)
        if len(sources) > 1:
            self._transfers.confirm_blobs(sources, start_time)
        return [blobs[name].digest for name in names]

    def get_bytes(self, digest: str) -> bytes:
        """Returns the verified content."""
        return self._transfers.http.read_blob(parse_digest(digest))

    def get_blobs(self, digests: Iterable[str]) -> list[bytes]:
        """Returns the verified content of each digest, downloaded in parallel."""
        _check_collection("digests", digests)
        return map_in_parallel(self.get_bytes, [parse_digest(digest) for digest in digests], self._thread_count)

    def get_file(self, digest: str, path: LocalPath, *, progress: Progress = False) -> None:
        """Replaces the file or link at `path` once the blob is verified."""
        digest, path = parse_digest(digest), os.fspath(path)
        check_replaceable(path)
        status = find_status(path)
        is_executable = bool(status and stat.S_ISREG(status.st_mode) and status.st_mode & stat.S_IXUSR)
        total_bytes = self.get_size(digest) if progress else 0
        with track_progress(progress, "download", total_bytes) as add_bytes:
            outputs = [(path, compute_mode(status, is_executable))]
            download_to_files(self._transfers.http, digest, outputs, ignore_bytes, add_bytes)

    def get_range(self, digest: str, offset: int, length: int) -> bytes:
        """Returns `length` bytes, or fewer at the blob's end. The replica verifies them."""
        if offset < 0 or length < 1:
            raise ValueError(f"offset={offset} must be at least 0, and length={length} at least 1")
        return self._transfers.http.read_range(parse_digest(digest), offset, length, ignore_bytes)

    def get_size(self, digest: str) -> int:
        """One copy suffices for an answer, so it does not prove the blob saved."""
        return self._transfers.http.fetch_size(parse_digest(digest))

    def check_blobs(self, digests: Iterable[str], *, verify: bool = True) -> CheckResult:
        """Checks any number of blobs, and renews the saved ones. Without `verify`, replicas read only their indexes."""
        _check_collection("digests", digests)
        return self._transfers.check_blobs({Blob(parse_digest(digest), 0) for digest in digests}, verify)

    def is_saved(self, digest: str) -> bool:
        """Returns False only if the blob is proven absent, and raises UnavailableError if that is undecided."""
        result = self.check_blobs([digest])
        if result.undecided:
            raise UnavailableError(f"the replicas proved digest={digest} neither saved nor absent")
        return bool(result.saved)

    def list_blobs(self, *, after: str | None = None) -> Iterator[Blob]:
        """Yields the namespace's blobs in ascending order of digest. It needs a write token."""
        return self._transfers.http.list_blobs(None if after is None else parse_digest(after))

    def put_tree(self, directory: LocalPath, *, progress: Progress = False) -> str:
        """Stores a directory, and returns the same digest as `epochstore put --tree`."""
        return upload_tree(self._transfers, os.fspath(directory), progress)

    def get_tree(
        self, digest: str, output_directory: LocalPath, *, dry_run: bool = False, progress: Progress = False
    ) -> RestoreResult:
        """Restores a tree. It skips correct files, replaces other files and links, and keeps unrelated entries."""
        if not os.fspath(output_directory):
            raise ValueError("output_directory is empty")
        return restore_tree(self._transfers, parse_digest(digest), os.fspath(output_directory), dry_run, progress)

    def list_tree(self, digest: str) -> dict[str, TreeEntry]:
        """Returns all entries of a tree by path, without downloading files or following links."""
        return read_tree(self._transfers, parse_digest(digest))

    def _create_transfers(self, namespace: str | None) -> Transfers:
        if namespace is not None and not re.fullmatch("[a-z0-9][a-z0-9._-]{0,62}", namespace):
            raise ValueError(f"invalid namespace={namespace!r}, expected 1 to 63 of a-z, 0-9 and, not first, '._-'")
        return Transfers(self._connections, self._router, namespace, self._thread_count, self._process_count)


def _check_collection(parameter_name: str, value: object) -> None:
    if isinstance(value, str):
        raise TypeError(f"{parameter_name}={value!r} is one string, expected a collection")


def _parse_urls(urls: str | Iterable[str]) -> list[str]:
    parsed_urls = []
    for url in filter(None, map(str.strip, urls.split(",") if isinstance(urls, str) else urls)):
        parts = urllib.parse.urlsplit(url)
        if parts.username is not None:
            raise ValueError(f"the URL of host={parts.hostname} has credentials; pass token instead")
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0 or parts.query:
            raise ValueError(f"invalid url={url!r}, expected one such as https://store-1.example:7410")
        parsed_urls.append(f"{parts.scheme}://{parts.netloc}{parts.path.rstrip('/')}")
    if not parsed_urls:
        raise ValueError("no node is given; pass urls, or set EPOCHSTORE_NODE_URL")
    return parsed_urls
