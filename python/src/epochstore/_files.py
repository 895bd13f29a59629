"""Replaces local files atomically. The temporary files have the names and locks of the Java client's TemporaryFiles."""

import contextlib
import errno
import fcntl
import os
import random
import re
import stat
import struct
from collections.abc import Callable
from typing import Self

TEMPORARY_NAME_BYTES = len(".epochstore-0123456789abcdef.part")
# The second form is that of release 0.4.0.
TEMPORARY_NAME_PATTERN = re.compile(r"\.epochstore-([0-9a-fA-F]{16}\.part|restore-[0-9a-f]{16})")
MAX_ATTEMPT_COUNT = 4
MAX_LINK_COUNT = 40

# Not the module's generator, which the application may seed. os.urandom would cost a system call for each file.
_name_generator = random.Random()
os.register_at_fork(after_in_child=_name_generator.seed)


class TemporaryFileDeletedError(FileNotFoundError):
    """Another restore took the entry for abandoned while it had no lock."""


class EntryReplacement:
    """A context that renames `temporary_path` to `path` on success. So a link at `path` is never written through."""

    def __init__(self, path: str) -> None:
        directory, separator, _ = path.rpartition("/")
        self.temporary_path = f"{directory}{separator}.epochstore-{_name_generator.getrandbits(64):016x}.part"
        self._path = path

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        is_renamed = False
        try:
            self._close_entry()
            if exception_type is None:
                try:
                    os.replace(self.temporary_path, self._path)
                except FileNotFoundError as error:
                    raise TemporaryFileDeletedError(error.errno, error.strerror, self.temporary_path) from error
                is_renamed = True
        finally:
            if not is_renamed:
                with contextlib.suppress(OSError):
                    os.unlink(self.temporary_path)

    def _close_entry(self) -> None:
        pass


class FileReplacement(EntryReplacement):
    """Uses a bare descriptor: each system call of a file object would pass the interpreter's lock to another thread."""

    def __init__(self, path: str, mode: int, is_locked: bool = True) -> None:
        """The umask applies to `mode`. A file that is written at once needs no lock, since a repeat is cheap."""
        super().__init__(path)
        self._descriptor = os.open(self.temporary_path, os.O_RDWR | os.O_CREAT | os.O_EXCL, mode)
        if is_locked:
            with contextlib.suppress(OSError):
                _lock_file(self._descriptor, fcntl.F_WRLCK)

    def write(self, content: bytes) -> int:
        offset = os.write(self._descriptor, content)
        while offset < len(content):
            offset += os.write(self._descriptor, content[offset:])
        return offset

    def read_chunk(self, offset: int, max_bytes: int) -> bytes:
        return os.pread(self._descriptor, max_bytes, offset)

    def discard_content(self) -> None:
        os.ftruncate(self._descriptor, 0)
        os.lseek(self._descriptor, 0, os.SEEK_SET)

    def _close_entry(self) -> None:
        os.close(self._descriptor)


def repeat_if_deleted(replace_entry: Callable[[], object]) -> None:
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        with contextlib.suppress(TemporaryFileDeletedError):
            replace_entry()
            return
    replace_entry()


def delete_if_abandoned(path: str) -> None:
    """Deletes a temporary file or link, unless a running download has locked it or that cannot be determined."""
    with contextlib.suppress(OSError):
        mode = os.lstat(path).st_mode
        if stat.S_ISLNK(mode):
            os.unlink(path)
        elif stat.S_ISREG(mode):
            descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
            try:
                _lock_file(descriptor, fcntl.F_RDLCK)
                os.unlink(path)
            finally:
                os.close(descriptor)


def check_replaceable(path: str) -> None:
    """Raises FileExistsError for a directory, a special file, and a link to a device, a pipe or a descriptor.

    The caller of such a link, as of /dev/stdout, means to write through it, and other programs depend on it.
    """
    target = path
    for link_count in range(MAX_LINK_COUNT):
        try:
            mode = os.lstat(target).st_mode
        except OSError:
            mode = stat.S_IFREG
        directory = os.path.realpath(os.path.dirname(target))
        is_descriptor = re.fullmatch(r"/proc/.+/fd", directory)
        if stat.S_ISLNK(mode) and not is_descriptor:
            target = os.path.join(directory, os.readlink(target))
        elif not is_descriptor and (stat.S_ISREG(mode) or (link_count and stat.S_ISDIR(mode))):
            return
        else:
            raise FileExistsError(errno.EEXIST, "The output is a directory, a special file or a descriptor", path)


def _lock_file(descriptor: int, lock_type: int) -> None:
    """Does not wait. This kind of lock conflicts with Java's, and also with those of the same process."""
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 0, 0))


def find_status(path: str) -> os.stat_result | None:
    """Does not follow a link at `path`."""
    try:
        return os.lstat(path)
    except FileNotFoundError:
        return None


def compute_mode(old_status: os.stat_result | None, is_executable: bool) -> int:
    """The replacement of a private file must not become readable by others."""
    mode = old_status.st_mode & 0o666 if old_status and stat.S_ISREG(old_status.st_mode) else 0o666
    return mode | stat.S_IXUSR | (mode & 0o044) >> 2 if is_executable else mode
