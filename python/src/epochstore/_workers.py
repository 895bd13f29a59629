"""Divides the work on many files among processes, since one interpreter's lock limits it (journal/python-package.md).

A worker is a new interpreter that imports only this package, and ends with its share. Unlike multiprocessing, this
neither forks a host application nor runs its main module or executable again.
"""

import contextlib
import os
import pickle
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from epochstore._progress import ByteCounter, ignore_bytes
from epochstore._tasks import Cancellation, check_cancellation, create_thread_cancellation, map_in_parallel

# A worker's start costs about as much CPU time as this many files.
MIN_ITEM_COUNT_PER_WORKER = 1000
START_TIMEOUT_SECONDS = 10.0
# How long a cancelled worker may take to delete its temporary files.
EXIT_TIMEOUT_SECONDS = 15.0
POLL_INTERVAL_SECONDS = 0.1
EXIT_POLL_INTERVAL_SECONDS = 0.002
PROGRESS_INTERVAL_SECONDS = 0.02
WORKER_SCRIPT = "import sys; sys.path[:] = sys.argv[1:]; from epochstore._workers import serve_task; serve_task()"

Key = TypeVar("Key")
Value = TypeVar("Value")
Result = TypeVar("Result")


def run_in_workers(
    function: Callable[[Mapping[Key, Value], ByteCounter], Result],
    shares: Sequence[Mapping[Key, Value]],
    add_bytes: ByteCounter,
) -> tuple[list[Result], dict[Key, Value]]:
    """Calls `function`, which must be picklable, in one process for each share.

    Returns the results, and the items of the shares whose worker could not start. An exception, or Ctrl-C, cancels the
    other workers and is raised once they have exited.
    """
    results: list[Result] = []
    remaining_items: dict[Key, Value] = {}

    def run_share(share: Mapping[Key, Value]) -> None:
        with contextlib.closing(Worker()) as worker:
            if worker.start_process():
                results.append(worker.run_task(function, share, add_bytes))
            else:
                remaining_items.update(share)

    map_in_parallel(run_share, shares, len(shares))
    return results, remaining_items


def find_interpreter() -> str | None:
    """In an application that embeds Python, sys.executable may be the application."""
    paths = [sys.executable or "", f"{sys.base_exec_prefix}/bin/python{sys.version_info[0]}.{sys.version_info[1]}"]
    paths = [path for path in paths if re.fullmatch(r"/(.*/)?python[\d.]*", path) and os.access(path, os.X_OK)]
    return paths[0] if paths and not getattr(sys, "frozen", False) else None


class Worker:
    """The parent's side. A socket is the worker's stdin, and carries the task, the progress and the result."""

    def __init__(self) -> None:
        self._socket, self._worker_socket = socket.socketpair()
        # The application may have set a default timeout.
        self._socket.setblocking(True)
        self._worker_socket.setblocking(True)
        self._connection = Connection(os.dup(self._socket.fileno()))
        self._process: subprocess.Popen[bytes] | None = None
        self._has_task = False

    def start_process(self) -> bool:
        """Returns whether the process runs this package, and reads paths as this process does."""
        if (interpreter := find_interpreter()) is None:
            return False
        # -S omits the site's startup hooks. sys.path has their results.
        command = [interpreter, "-S", f"-Xutf8={sys.flags.utf8_mode}", *["-B"] * sys.dont_write_bytecode]
        command += ["-c", WORKER_SCRIPT, *(path for path in sys.path if isinstance(path, str))]
        command.append(os.path.dirname(os.path.dirname(__file__)))
        try:
            with self._worker_socket as stdin:
                self._process = subprocess.Popen(
                    command, stdin=stdin.fileno(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
            return bool(self._receive_message(time.monotonic() + START_TIMEOUT_SECONDS) == _describe_interpreter())
        except OSError:
            return False

    def run_task(self, function: Callable[..., Result], share: object, add_bytes: ByteCounter) -> Result:
        task = pickle.dumps((function, share, add_bytes is not ignore_bytes))
        self._has_task = True
        # An application that embeds Python may not ignore SIGPIPE. The next receive reports the worker's exit.
        with contextlib.suppress(ConnectionError):
            self._socket.sendall(task, socket.MSG_NOSIGNAL)
        while isinstance(message := self._receive_message(), int):
            add_bytes(message)
        if isinstance(message, BaseException):
            raise message
        result: Result = message[0]
        return result

    def close(self) -> None:
        """Returns once the worker has exited. One that is stopped, and so cannot end itself, is killed."""
        # Unlike closing, this also reaches the worker if a forked process has a copy of the socket.
        self._socket.shutdown(socket.SHUT_RDWR)
        if self._process:
            exit_deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
            while self._has_task and self._process.poll() is None and time.monotonic() < exit_deadline:
                time.sleep(EXIT_POLL_INTERVAL_SECONDS)
            self._process.kill()
            self._process.wait()
        self._connection.close()
        self._socket.close()
        self._worker_socket.close()

    def _receive_message(self, deadline: float = float("inf")) -> Any:
        assert self._process
        with contextlib.suppress(EOFError, ConnectionError):
            while time.monotonic() < deadline:
                check_cancellation()
                has_exited = self._process.poll() is not None
                if self._connection.poll(POLL_INTERVAL_SECONDS):
                    return self._connection.recv()
                if has_exited:
                    break
        raise ChildProcessError(f"the worker process with pid={self._process.pid} ended without a result")


class ProgressSender:
    """Sends the sum of the byte counts, at most once in each interval. Thread-safe."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._lock = threading.Lock()
        self._unsent_bytes = 0
        self._send_time = 0.0

    def add_bytes(self, byte_count: int, is_last: bool = False) -> None:
        with self._lock:
            self._unsent_bytes += byte_count
            if self._unsent_bytes and (is_last or time.monotonic() - self._send_time > PROGRESS_INTERVAL_SECONDS):
                self._connection.send(self._unsent_bytes)
                self._unsent_bytes, self._send_time = 0, time.monotonic()


def serve_task() -> None:
    """The main function of a worker. The end of its input cancels the task, so it does not outlive its parent."""
    # Ctrl-C reaches the whole process group, and the parent decides what it means.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    connection = Connection(sys.stdin.fileno())
    try:
        connection.send(_describe_interpreter())
        function, share, has_progress = pickle.load(sys.stdin.buffer)
        threading.Thread(target=_cancel_at_end_of_input, args=[create_thread_cancellation()], daemon=True).start()
        progress = ProgressSender(connection)
        result = function(share, progress.add_bytes if has_progress else ignore_bytes)
        progress.add_bytes(0, is_last=True)
        connection.send([result])
    except Exception as error:
        connection.send(error)
    finally:
        # The interpreter's finalization would wait for gRPC's threads.
        os._exit(0)


def _cancel_at_end_of_input(cancellation: Cancellation) -> None:
    with contextlib.suppress(OSError):
        os.read(sys.stdin.fileno(), 1)
    cancellation.is_set = True
    # A thread that waits for a node does not read the flag.
    time.sleep(EXIT_TIMEOUT_SECONDS)
    os._exit(1)


def _describe_interpreter() -> tuple[object, ...]:
    return sys.implementation.cache_tag, sys.getfilesystemencoding(), os.path.realpath(__file__)
