"""A read-only fsspec file system for trees, with URLs of the form epochstore://DIGEST/PATH."""

import dataclasses
import errno
import functools
import os
from typing import Any, NoReturn

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from epochstore._digests import Blob, parse_digest
from epochstore._transfers import create_size_check
from epochstore._tree_format import (
    DirectoryEntry,
    FileEntry,
    LinkEntry,
    TreeEntry,
    TreeLimits,
    check_encoded_size,
    decode_directory,
)
from epochstore.client import Client
from epochstore.errors import InvalidTreeError, UnavailableError

MAX_LINK_COUNT = 40
# For one walk. Directories that link to each other have a factorial number of paths.
MAX_NESTED_DIRECTORY_COUNT = 2000
CACHED_DIRECTORY_COUNT = 1024
READ_AHEAD_BYTES = 1 << 20


class _EnvironmentSettings:
    """A class attribute with the present values of the client's variables."""

    def __get__(self, instance: object, owner: object) -> list[str | None]:
        return [os.environ.get(f"EPOCHSTORE_{name}") for name in ("NODE_URL", "NODE_TOKEN", "CA_FILE")]


@dataclasses.dataclass
class _Walk:
    root_link_count: int
    nested_directory_count: int = 0


class TreeFileSystem(AbstractFileSystem):
    """Takes the arguments of Client. Links are followed while they stay in the tree.

    FileNotFoundError means that the tree has no such path. An outage, or a blob of the tree that is not stored, raises
    an EpochstoreError instead, also from `exists`: a reader such as Zarr takes an absent file for default values.
    """

    protocol = "epochstore"
    # fsspec reuses an instance whose arguments and these attributes are equal.
    _extra_tokenize_attributes = ("_environment_settings",)
    _environment_settings = _EnvironmentSettings()

    def __init__(self, urls: str | list[str] | None = None, **options: Any) -> None:
        own_names = {"use_listings_cache", "listings_expiry_time", "max_paths", "asynchronous", "loop"}
        super().__init__(**{name: options.pop(name) for name in own_names & options.keys()})
        self.client = Client(urls, **options)
        self._http = self.client._transfers.http
        self._read_directory = functools.lru_cache(CACHED_DIRECTORY_COUNT)(self._fetch_directory)

    def info(self, path: str, **kwargs: Any) -> dict[str, Any]:
        return _describe_entry(self._strip_protocol(path), self._resolve_path(path))

    def ls(self, path: str, detail: bool = True, **kwargs: Any) -> list[Any]:
        """Has a link as its target. One without a target in the tree, or that closes a cycle, has the type `link`."""
        path = self._strip_protocol(path)
        entry = self._resolve_path(path)
        if isinstance(entry, DirectoryEntry):
            items = [self._describe_child(path, child) for child in self._list_entries(entry).values()]
        else:
            items = [_describe_entry(path, entry)]
        return items if detail else [item["name"] for item in items]

    def walk(self, path: str, *args: Any, _walk: _Walk | None = None, **kwargs: Any) -> Any:
        """fsspec passes `_walk` on to the calls for the subdirectories."""
        try:
            link_count = self._follow_path(path)[1]
        except FileNotFoundError:
            link_count = 0
        _walk = _walk or _Walk(link_count)
        _walk.nested_directory_count += link_count > _walk.root_link_count + 1
        if _walk.nested_directory_count > MAX_NESTED_DIRECTORY_COUNT:
            raise InvalidTreeError(
                f"over {MAX_NESTED_DIRECTORY_COUNT} directories are behind two or more links, such as {path!r};"
                " set maxdepth, or use Client.list_tree"
            )
        return super().walk(path, *args, _walk=_walk, **kwargs)

    def find(self, path: str, *args: Any, **kwargs: Any) -> Any:
        """Omits the entries of the type `link`, which fsspec would read as files."""
        if len(args) < 3:
            is_detailed = kwargs.pop("detail", False)
        else:
            is_detailed, args = args[2], args[:2]
        items = super().find(path, *args, detail=True, **kwargs)
        items = {name: item for name, item in items.items() if item.get("type") != "link"}
        return items if is_detailed else list(items)

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **kwargs: Any) -> Any:
        """`on_error` applies only to a path that is no file. Zarr takes an omitted chunk for default values."""
        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **kwargs)
        contents: dict[str, bytes | OSError] = {}
        for file_path in paths:
            try:
                contents[file_path] = self.cat_file(file_path, **kwargs)
            except (FileNotFoundError, IsADirectoryError) as error:
                if on_error == "return":
                    contents[file_path] = error
                elif on_error == "raise" and not (recursive and isinstance(error, IsADirectoryError)):
                    raise
        return contents

    def cat_ranges(self, *args: Any, **kwargs: Any) -> list[Any]:
        """Like `cat`, it returns an error in place of content only for a path that is no file."""
        contents: list[Any] = super().cat_ranges(*args, **kwargs)
        for content in contents:
            if isinstance(content, Exception) and not isinstance(content, FileNotFoundError | IsADirectoryError):
                raise content
        return contents

    def exists(self, path: str, **kwargs: Any) -> bool:
        return self._find_entry(path) is not None

    def isdir(self, path: str) -> bool:
        return isinstance(self._find_entry(path), DirectoryEntry)

    def isfile(self, path: str) -> bool:
        return isinstance(self._find_entry(path), FileEntry)

    def ukey(self, path: str) -> str:
        return self._resolve_path(path).blob.digest

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **kwargs: Any) -> bytes:
        blob = self._resolve_file(path)
        start, end, _ = slice(start, end).indices(blob.size)
        return self._read_range(blob, start, end)

    def get_file(self, rpath: str, lpath: Any = None, callback: Any = None, outfile: Any = None, **kwargs: Any) -> None:
        if outfile is not None or hasattr(lpath, "write"):
            blob = self._resolve_file(rpath)
            self._http.download_blob(blob.digest, (outfile or lpath).write, create_size_check(blob))
        elif self.isdir(rpath):
            os.makedirs(lpath, exist_ok=True)
        else:
            blob = self._resolve_file(rpath)
            os.makedirs(os.path.dirname(lpath) or ".", exist_ok=True)
            self.client.get_file(blob.digest, lpath)
            if callback is not None:
                callback.set_size(blob.size)
                callback.relative_update(blob.size)

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, **kwargs: Any) -> "TreeFile":
        if mode != "rb":
            self._refuse_change(path)
        kwargs.pop("size", None)
        return TreeFile(self, path, self._resolve_file(path), block_size or READ_AHEAD_BYTES, **kwargs)

    def _refuse_change(self, path: str, *args: Any, **kwargs: Any) -> NoReturn:
        raise OSError(errno.EROFS, "A tree cannot be changed", path)

    mkdir = makedirs = rmdir = rm = rm_file = cp_file = mv = _refuse_change

    def _read_range(self, blob: Blob, start: int, end: int) -> bytes:
        end = min(end, blob.size)
        if (start, end) == (0, blob.size):
            return self._http.read_blob(blob.digest, create_size_check(blob))
        return self._http.read_range(blob.digest, start, end - start, create_size_check(blob)) if start < end else b""

    def _fetch_directory(self, digest: str) -> tuple[int, dict[str, TreeEntry]]:
        try:
            content = self._http.read_blob(digest, check_encoded_size)
        except OSError as error:
            # fsspec takes any OSError, such as a lack of descriptors, for an absent directory.
            raise UnavailableError(f"cannot read the directory with digest={digest}: {error}") from error
        return len(content), decode_directory(digest, content, TreeLimits())

    def _list_entries(self, directory: DirectoryEntry) -> dict[str, TreeEntry]:
        size, entries = self._read_directory(directory.blob.digest)
        create_size_check(directory.blob)(size)
        return entries

    def _describe_child(self, parent_path: str, entry: TreeEntry) -> dict[str, Any]:
        path = f"{parent_path}/{entry.name}"
        target = self._find_entry(path) if isinstance(entry, LinkEntry) else None
        if target is None or (isinstance(target, DirectoryEntry) and self._is_cycle(parent_path, path)):
            return _describe_entry(path, entry)
        return _describe_entry(path, target)

    def _is_cycle(self, parent_path: str, link_path: str) -> bool:
        """Whether the link's target is a directory on `parent_path`."""
        target_names = [entry.name for entry in self._resolve_ancestors(link_path)]
        while parent_path:
            if [entry.name for entry in self._resolve_ancestors(parent_path)] == target_names:
                return True
            parent_path = parent_path.rpartition("/")[0]
        return False

    def _find_entry(self, path: str) -> TreeEntry | None:
        try:
            return self._resolve_path(path)
        except FileNotFoundError:
            return None

    def _resolve_file(self, path: str) -> Blob:
        entry = self._resolve_path(path)
        if isinstance(entry, DirectoryEntry):
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
        return entry.blob

    def _resolve_path(self, path: str) -> FileEntry | DirectoryEntry:
        return self._resolve_ancestors(path)[-1]

    def _resolve_ancestors(self, path: str) -> list[FileEntry | DirectoryEntry]:
        return self._follow_path(path)[0]

    def _follow_path(self, path: str) -> tuple[list[FileEntry | DirectoryEntry], int]:
        """Returns the entries from the root to the one that `path` names, without links, and the number of links."""
        digest, *names = self._strip_protocol(path).split("/")
        digest = parse_digest(digest)
        ancestors: list[FileEntry | DirectoryEntry] = [
            DirectoryEntry("", Blob(digest, self._read_directory(digest)[0]))
        ]
        link_count = 0
        while names:
            name, parent = names.pop(0), ancestors[-1]
            if isinstance(parent, FileEntry) or (name == ".." and len(ancestors) == 1):
                break
            if name == "..":
                ancestors.pop()
            elif name not in ("", "."):
                entry = self._list_entries(parent).get(name)
                if isinstance(entry, FileEntry | DirectoryEntry):
                    ancestors.append(entry)
                elif entry is None or entry.target.startswith("/") or link_count == MAX_LINK_COUNT:
                    break
                else:
                    link_count += 1
                    names[:0] = entry.target.split("/")
        else:
            return ancestors, link_count
        raise FileNotFoundError(errno.ENOENT, "The tree has no such file or directory", path)


class TreeFile(AbstractBufferedFile):
    def __init__(self, fs: TreeFileSystem, path: str, blob: Blob, block_size: int, **kwargs: Any) -> None:
        self._blob = blob
        super().__init__(fs, path, "rb", block_size, size=blob.size, **kwargs)

    def _fetch_range(self, start: int, end: int) -> bytes:
        content: bytes = self.fs._read_range(self._blob, start, end)
        return content


def _describe_entry(path: str, entry: TreeEntry) -> dict[str, Any]:
    if isinstance(entry, LinkEntry):
        return {"name": path, "type": "link", "size": 0, "target": entry.target}
    if isinstance(entry, DirectoryEntry):
        return {"name": path, "type": "directory", "size": 0, "digest": entry.blob.digest}
    digest, size = entry.blob
    return {"name": path, "type": "file", "size": size, "digest": digest, "executable": entry.is_executable}
