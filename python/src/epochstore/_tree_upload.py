"""Stores a local directory as a tree."""

import dataclasses
import os
import stat
import time

from epochstore._digests import MAX_BLOB_BYTES, Blob, hash_content
from epochstore._http_api import Source
from epochstore._progress import Progress
from epochstore._transfers import Transfers
from epochstore._tree_format import (
    MAX_DEPTH,
    DirectoryEntry,
    FileEntry,
    LinkEntry,
    TreeEntry,
    TreeLimits,
    check_limit,
    decode_name,
    decode_target,
    encode_directory,
)
from epochstore.errors import InvalidTreeError


@dataclasses.dataclass
class SourceDirectory:
    # The name, path and executable bit of each.
    files: list[tuple[str, str, bool]] = dataclasses.field(default_factory=list)
    links: list[LinkEntry] = dataclasses.field(default_factory=list)
    subdirectories: dict[str, "SourceDirectory"] = dataclasses.field(default_factory=dict)


def upload_tree(transfers: Transfers, root_path: str, progress: Progress) -> str:
    """Saves the files, then the directories from the deepest level, so that a saved directory is complete."""
    sizes_by_path: dict[str, int] = {}
    root = _scan_directory(root_path, 0, TreeLimits(), sizes_by_path)
    blobs_by_path = transfers.hash_files(sizes_by_path, progress)
    contents_by_depth: dict[int, dict[Blob, bytes]] = {}
    root_blob = _encode_tree(root, 0, blobs_by_path, contents_by_depth)
    start_time = time.time()
    sources: dict[Blob, Source] = {blob: path for path, blob in blobs_by_path.items()}
    transfers.upload_blobs(sources, progress)
    for depth in sorted(contents_by_depth, reverse=True):
        if depth == 0:
            transfers.confirm_blobs(sources, start_time)
        transfers.upload_blobs(contents_by_depth[depth], progress=False)
        sources.update(contents_by_depth[depth])
    return root_blob.digest


def get_file_size(path: str, status: os.stat_result) -> int:
    if not stat.S_ISREG(status.st_mode):
        raise ValueError(f"{path!r} is not a regular file: its mode is {stat.filemode(status.st_mode)}")
    if status.st_size > MAX_BLOB_BYTES:
        raise ValueError(f"{path!r} has size={status.st_size}, above the limit of {MAX_BLOB_BYTES} bytes")
    return status.st_size


def _scan_directory(path: str, depth: int, limits: TreeLimits, sizes_by_path: dict[str, int]) -> SourceDirectory:
    check_limit(depth, MAX_DEPTH, "levels of directories")
    directory = SourceDirectory()
    subdirectory_paths = {}
    with os.scandir(path) as children:
        for child in children:
            target = ""
            try:
                name = decode_name(os.fsencode(child.name))
                if child.is_symlink():
                    target = decode_target(os.readlink(os.fsencode(child.path)))
                    directory.links.append(LinkEntry(name, target))
                elif child.is_dir():
                    subdirectory_paths[name] = child.path
                else:
                    status = child.stat()
                    sizes_by_path[child.path] = get_file_size(child.path, status)
                    directory.files.append((name, child.path, bool(status.st_mode & stat.S_IXUSR)))
            except ValueError as error:
                raise InvalidTreeError(f"cannot store {child.path!r}: {error}") from error
            limits.add_entry(name, target)
    for name, subdirectory_path in subdirectory_paths.items():
        directory.subdirectories[name] = _scan_directory(subdirectory_path, depth + 1, limits, sizes_by_path)
    return directory


def _encode_tree(
    directory: SourceDirectory,
    depth: int,
    blobs_by_path: dict[str, Blob],
    contents_by_depth: dict[int, dict[Blob, bytes]],
) -> Blob:
    entries: list[TreeEntry] = [*directory.links]
    entries += [FileEntry(name, blobs_by_path[path], is_executable) for name, path, is_executable in directory.files]
    for name, subdirectory in directory.subdirectories.items():
        entries.append(DirectoryEntry(name, _encode_tree(subdirectory, depth + 1, blobs_by_path, contents_by_depth)))
    content = encode_directory(entries)
    blob = hash_content(content)
    contents_by_depth.setdefault(depth, {})[blob] = content
    return blob
