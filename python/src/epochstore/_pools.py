"""Keeps idle connections for reuse, within a share of the process's file descriptors."""

import contextlib
import http.client
import os
import resource
import select
import threading
from collections.abc import Callable, Iterator
from typing import Any

MAX_IDLE_COUNT = 512

# The owner and the URL of each idle connection of the process, least recently used first. fsspec creates a client for
# each thread, so a limit for each client would not do. Every access is one atomic operation: a finalizer may run at any
# time, and would deadlock on a lock.
_idle_connections: dict[http.client.HTTPConnection, tuple[object, str]] = {}
# Destroying the channels of a forked process's parent could block.
_inherited_channels: list[object] = []


def compute_idle_limit() -> int:
    soft_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return MAX_IDLE_COUNT if soft_limit == resource.RLIM_INFINITY else min(MAX_IDLE_COUNT, soft_limit // 8)


def take_connection(owner: object, url: str) -> http.client.HTTPConnection | None:
    expected_key = (owner, url)
    for connection, key in reversed(_idle_connections.copy().items()):
        if key == expected_key and _remove_connection(connection):
            # An idle connection is readable once the node has closed it.
            if not wait_until_readable(connection, 0):
                return connection
            connection.close()
    return None


def release_connection(owner: object, url: str, connection: http.client.HTTPConnection) -> None:
    _idle_connections[connection] = (owner, url)
    if (excess_count := len(_idle_connections) - compute_idle_limit()) > 0:
        for oldest_connection in list(_idle_connections.copy())[:excess_count]:
            if _remove_connection(oldest_connection):
                oldest_connection.close()


def close_connections(owner: object = None, url: str | None = None) -> None:
    """Closes the idle connections of `owner` to `url`. None stands for all."""
    for connection, key in _idle_connections.copy().items():
        if owner in (None, key[0]) and url in (None, key[1]) and _remove_connection(connection):
            connection.close()


def wait_until_readable(connection: http.client.HTTPConnection, timeout: float) -> bool:
    poller = select.poll()
    poller.register(connection.sock, select.POLLIN)
    return bool(poller.poll(timeout * 1000))


def _remove_connection(connection: http.client.HTTPConnection) -> bool:
    """Returns False if another thread has taken it."""
    return _idle_connections.pop(connection, None) is not None


os.register_at_fork(after_in_child=close_connections)


class ChannelPool:
    """The gRPC channels of one client. Thread-safe."""

    def __init__(self) -> None:
        self._reset_channels()

    @contextlib.contextmanager
    def use_channel(self, url: str, create_channel: Callable[[str], Any]) -> Iterator[Any]:
        self._check_process()
        with self._lock:
            channel = self._channels[url] = self._channels.pop(url, None) or create_channel(url)
            self._urls_in_use.append(url)
        try:
            yield channel
        finally:
            with self._lock:
                self._urls_in_use.remove(url)
            self.close_channels(compute_idle_limit())

    def close_channels(self, kept_count: int = 0) -> None:
        """Closes the idle channels, except for the `kept_count` most recently used."""
        self._check_process()
        with self._lock:
            idle_urls = [url for url in reversed(self._channels) if url not in self._urls_in_use]
            for url in idle_urls[kept_count:]:
                self._channels.pop(url).close()

    def _check_process(self) -> None:
        if self._process_id != os.getpid():
            _inherited_channels.append(self._channels)
            self._reset_channels()

    def _reset_channels(self) -> None:
        self._lock = threading.Lock()
        self._channels: dict[str, Any] = {}
        self._urls_in_use: list[str] = []
        self._process_id = os.getpid()
