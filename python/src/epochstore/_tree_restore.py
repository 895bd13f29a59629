"""Restores a tree to a local directory. Three rules keep every write below that directory:

1. Each directory of the tree is a real directory before anything is created in it. A link in its place is replaced.
2. No directory is deleted or replaced, so none can become a link, even if the file system ignores letter case.
3. A file or link is created under a new name and renamed. No existing file is written, nor its mode changed.

Other restores may run in the directory meanwhile. It does not defend against other programs that change it.
"""

import collections
import contextlib
import dataclasses
import errno
import functools
import itertools
import os
import stat
from collections.abc import Mapping

from epochstore._digests import Blob
from epochstore._failures import BlobFailures, raise_errors
from epochstore._file_download import OutputFile, download_to_files
from epochstore._files import (
    TEMPORARY_NAME_BYTES,
    TEMPORARY_NAME_PATTERN,
    EntryReplacement,
    FileReplacement,
    compute_mode,
    delete_if_abandoned,
    find_status,
    repeat_if_deleted,
)
from epochstore._progress import ByteCounter, Progress, track_progress
from epochstore._transfers import Transfers, create_size_check
from epochstore._tree_format import DirectoryEntry, FileEntry, LinkEntry, TreeEntry, convert_to_local
from epochstore._tree_reader import read_tree
from epochstore.errors import EpochstoreError

MAX_PATH_BYTES = 4095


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
            errors = transfers.divide_work(_download_files, files_by_blob, lambda blob: blob.size, add_bytes)
        raise_errors(list(itertools.chain.from_iterable(errors)))
    return RestoreResult(
        sorted(change.tree_path for change in changes if not change.old_status),
        sorted(change.tree_path for change in changes if change.old_status),
        total_bytes,
    )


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
        for name in filter(TEMPORARY_NAME_PATTERN.fullmatch, os.listdir(path)):
            if os.path.join(tree_path, name) not in entries:
                delete_if_abandoned(os.path.join(path, name))


def _create_directories_and_links(changes: list[Change]) -> None:
    for change in changes:
        if isinstance(change.entry, DirectoryEntry):
            _create_directory(change)
    for change in changes:
        if isinstance(change.entry, LinkEntry):
            repeat_if_deleted(functools.partial(_create_link, change.path, change.entry))


def _create_directory(change: Change) -> None:
    """Another restore may have created it since the plan."""
    if change.old_status:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            os.unlink(change.path)
    try:
        os.mkdir(change.path)
    except FileExistsError:
        if not stat.S_ISDIR(os.lstat(change.path).st_mode):
            raise


def _create_link(path: str, entry: LinkEntry) -> None:
    with EntryReplacement(path) as replacement:
        os.symlink(convert_to_local(entry.target), replacement.temporary_path)


def _write_file(output: OutputFile, content: bytes) -> None:
    with FileReplacement(*output, is_locked=False) as file:
        file.write(content)


def _download_files(
    transfers: Transfers, files_by_blob: Mapping[Blob, list[OutputFile]], add_bytes: ByteCounter
) -> list[EpochstoreError]:
    """Returns the errors of single blobs, after which it continues with the others."""
    failures = BlobFailures(transfers.thread_count)

    def write_content(blob: Blob, content: bytes) -> None:
        for output in files_by_blob[blob]:
            repeat_if_deleted(functools.partial(_write_file, output, content))
        failures.record_success()
        add_bytes(blob.size)

    def download_blob(blob: Blob) -> None:
        with failures.record_outcome():
            download_to_files(transfers.http, blob.digest, files_by_blob[blob], create_size_check(blob), add_bytes)

    transfers.download_blobs(files_by_blob, write_content, download_blob)
    return failures.errors
