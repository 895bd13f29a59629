"""Restores a tree to a local directory. Three rules keep every write below that directory:

1. Each directory of the tree is a real directory before anything is created in it. A link in its place is replaced.
2. No directory is deleted or replaced, so none can become a link, even if the file system ignores letter case.
3. A file or link is created under a new name and renamed. No existing file is written, nor its mode changed.

It does not defend against another program that changes the directory meanwhile.
"""

import collections
import contextlib
import dataclasses
import errno
import fcntl
import os
import shutil
import stat
from collections.abc import Iterator, Mapping

from epochstore._digests import CHUNK_BYTES, Blob
from epochstore._files import (
    RESTORE_NAME_PATTERN,
    RESTORE_PREFIX,
    EntryReplacement,
    FileReplacement,
    compute_mode,
    find_status,
)
from epochstore._progress import ByteCounter, Progress, track_progress
from epochstore._transfers import Transfers, create_size_check
from epochstore._tree_format import DirectoryEntry, FileEntry, LinkEntry, TreeEntry, convert_to_local
from epochstore._tree_reader import read_tree

MAX_PATH_BYTES = 4095
TEMPORARY_NAME_BYTES = len(RESTORE_PREFIX) + 16

# The path and the mode.
OutputFile = tuple[str, int]


@dataclasses.dataclass(frozen=True)
class RestoreResult:
    """The changes of a restore. Paths are relative to the output directory, and sorted."""

    added_paths: list[str]
    # Their old content is lost, including local edits.
    replaced_paths: list[str]
    downloaded_bytes: int


@dataclasses.dataclass(slots=True)
class Change:
    tree_path: str
    path: str
    entry: TreeEntry
    old_status: os.stat_result | None


def restore_tree(
    transfers: Transfers, digest: str, output_directory: str, dry_run: bool, progress: Progress
) -> RestoreResult:
    entries = read_tree(transfers, digest)
    root_path = os.path.realpath(output_directory)
    if not dry_run:
        os.makedirs(root_path, exist_ok=True)
    with contextlib.nullcontext() if dry_run else _lock_directory(root_path):
        changes, existing_directories = _plan_changes(transfers, entries, root_path, progress)
        files_by_blob = collections.defaultdict(list)
        for change in changes:
            if isinstance(change.entry, FileEntry):
                mode = compute_mode(change.old_status, change.entry.is_executable)
                files_by_blob[change.entry.blob].append((change.path, mode))
        total_bytes = sum(blob.size for blob in files_by_blob)
        if not dry_run:
            _delete_abandoned_files(existing_directories, entries)
            _create_directories_and_links(changes)
            with track_progress(progress, "download", total_bytes) as add_bytes:
                transfers.divide_work(_download_files, files_by_blob, lambda blob: blob.size, add_bytes)
    return RestoreResult(
        sorted(change.tree_path for change in changes if not change.old_status),
        sorted(change.tree_path for change in changes if change.old_status),
        total_bytes,
    )


@contextlib.contextmanager
def _lock_directory(path: str) -> Iterator[None]:
    """Makes restores to one directory take turns, on a file system that can lock directories."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        # A child that was forked meanwhile shares the lock, so closing alone would not release it.
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def _plan_changes(
    transfers: Transfers, entries: dict[str, TreeEntry], root_path: str, progress: Progress
) -> tuple[list[Change], dict[str, str]]:
    """Writes nothing. Also returns the local path of each directory that exists, by its path in the tree."""
    existing_directories = {"": root_path} if os.path.exists(root_path) else {}
    changes = []
    sizes_to_hash = {}
    prefix = os.path.join(root_path, "")
    max_tree_path_bytes = MAX_PATH_BYTES - len(os.fsencode(prefix))
    for tree_path, entry in entries.items():
        path = prefix + convert_to_local(tree_path)
        if len(tree_path.encode()) + max(0, TEMPORARY_NAME_BYTES - len(entry.name.encode())) > max_tree_path_bytes:
            raise OSError(errno.ENAMETOOLONG, os.strerror(errno.ENAMETOOLONG), path)
        status = find_status(path) if tree_path.rpartition("/")[0] in existing_directories else None
        if status and stat.S_ISDIR(status.st_mode):
            if not isinstance(entry, DirectoryEntry):
                raise IsADirectoryError(errno.EISDIR, "The tree has a file or link in place of this directory", path)
            existing_directories[tree_path] = path
            continue
        if status and isinstance(entry, LinkEntry) and stat.S_ISLNK(status.st_mode):
            if os.readlink(path) == convert_to_local(entry.target):
                continue
        if status and isinstance(entry, FileEntry) and _may_be_correct(path, status, entry):
            sizes_to_hash[path] = status.st_size
        changes.append(Change(tree_path, path, entry, status))
    local_blobs = transfers.hash_files(sizes_to_hash, progress) if sizes_to_hash else {}
    changes = [
        change
        for change in changes
        if not (isinstance(change.entry, FileEntry) and local_blobs.get(change.path) == change.entry.blob)
    ]
    for parent in {change.tree_path.rpartition("/")[0] for change in changes} & existing_directories.keys():
        if not os.access(existing_directories[parent], os.W_OK):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), existing_directories[parent])
    return changes, existing_directories


def _may_be_correct(path: str, status: os.stat_result, entry: FileEntry) -> bool:
    return (
        stat.S_ISREG(status.st_mode)
        and status.st_size == entry.blob.size
        and bool(status.st_mode & stat.S_IXUSR) == entry.is_executable
        and os.access(path, os.R_OK)
    )


def _delete_abandoned_files(existing_directories: dict[str, str], entries: dict[str, TreeEntry]) -> None:
    """Deletes the temporary files that a killed restore has left."""
    for tree_path, path in existing_directories.items():
        for name in filter(RESTORE_NAME_PATTERN.fullmatch, os.listdir(path)):
            if os.path.join(tree_path, name) not in entries:
                os.unlink(os.path.join(path, name))


def _create_directories_and_links(changes: list[Change]) -> None:
    for change in changes:
        if isinstance(change.entry, DirectoryEntry):
            if change.old_status:
                os.unlink(change.path)
            os.mkdir(change.path)
    for change in changes:
        if isinstance(change.entry, LinkEntry):
            with EntryReplacement(change.path, RESTORE_PREFIX) as replacement:
                os.symlink(convert_to_local(change.entry.target), replacement.temporary_path)


def _download_files(
    transfers: Transfers, files_by_blob: Mapping[Blob, list[OutputFile]], add_bytes: ByteCounter
) -> None:
    def open_output(output: OutputFile) -> FileReplacement:
        path, mode = output
        return FileReplacement(path, RESTORE_PREFIX, mode)

    def write_content(blob: Blob, content: bytes) -> None:
        for output in files_by_blob[blob]:
            with open_output(output) as file:
                file.write(content)
        add_bytes(blob.size)

    def download_blob(blob: Blob) -> None:
        first_output, *other_outputs = files_by_blob[blob]
        with open_output(first_output) as file:
            transfers.http.download_blob(
                blob.digest, lambda chunk: add_bytes(file.write(chunk)), create_size_check(blob)
            )
            for output in other_outputs:
                with open(file.temporary_path, "rb") as source, open_output(output) as copy:
                    shutil.copyfileobj(source, copy, CHUNK_BYTES)

    transfers.download_blobs(files_by_blob, write_content, download_blob)
