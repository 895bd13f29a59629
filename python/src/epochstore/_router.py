"""Chooses the node for each request, and fails over. Every node serves every blob, so a stale choice costs one hop."""

import math
import random
import threading
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from epochstore._connections import Connections, NodeFailure
from epochstore._tasks import check_cancellation
from epochstore.errors import EpochstoreError, UnavailableError

# How long a node may stay silent in a request's first attempt. It doubles after each attempt that timed out.
INITIAL_ATTEMPT_TIMEOUT_SECONDS = 10.0
PLACEMENT_TIMEOUT_SECONDS = 3.0
PLACEMENT_LIFETIME_SECONDS = 30.0
# The lifetime once a node has failed.
MIN_PLACEMENT_LIFETIME_SECONDS = 2.0
# How long a node that failed is the last choice.
AVOIDANCE_SECONDS = 15.0
# Attempts that follow each other without a delay: one for each replica.
IMMEDIATE_ATTEMPT_COUNT = 3

Result = TypeVar("Result")


class Placement(NamedTuple):
    node_urls: Sequence[str] = ()
    replica_urls_by_partition: Sequence[Sequence[str]] = ((),)

    def list_replicas(self, digest: str) -> Sequence[str]:
        """Starts with the replica that the Java client prefers, whose caches are the most likely to have the blob."""
        urls = self.replica_urls_by_partition[int(digest[:8], 16) * len(self.replica_urls_by_partition) >> 32]
        start = int.from_bytes(bytes.fromhex(digest[16:32]), signed=True) % (len(urls) or 1)
        return [*urls[start:], *urls[:start]]


class Router:
    """Thread-safe."""

    def __init__(self, connections: Connections, seed_urls: Sequence[str], is_direct: bool, timeout: float) -> None:
        self._connections = connections
        self._seed_urls = random.sample(seed_urls, len(seed_urls))
        self._is_direct = is_direct
        self._timeout = timeout
        self._placement = Placement()
        self._refresh_lock = threading.Lock()
        self._refresh_time = -math.inf
        self._last_failure_time = -math.inf
        self._failure_times: dict[str, float] = {}

    def __reduce__(self) -> tuple[object, ...]:
        """A worker process starts with the placement and the failures, since the seeds may be down by then."""
        state = {**vars(self), "_failure_times": self._failure_times.copy()}
        del state["_refresh_lock"]
        return Router, (self._connections, self._seed_urls, self._is_direct, self._timeout), state

    def get_placement(self) -> Placement:
        """Is empty if no node has sent one, or the client is not direct. One caller at a time refreshes it."""
        has_failure = self._last_failure_time > self._refresh_time or not self._placement.node_urls
        lifetime = MIN_PLACEMENT_LIFETIME_SECONDS if has_failure else PLACEMENT_LIFETIME_SECONDS
        is_expired = self._is_direct and time.monotonic() - self._refresh_time > lifetime
        if is_expired and self._refresh_lock.acquire(blocking=False):
            try:
                self._refresh_placement()
                self._refresh_time = time.monotonic()
            finally:
                self._refresh_lock.release()
        return self._placement

    def find_replica(self, placement: Placement, digest: str) -> str | None:
        """Returns a replica that has not failed recently."""
        return next((url for url in placement.list_replicas(digest) if not self._is_avoided(url)), None)

    def report_failure(self, url: str) -> None:
        self._failure_times[url] = self._last_failure_time = time.monotonic()

    def run_with_failover(
        self, digest: str | None, attempt: Callable[[str, float], Result], get_offset: Callable[[], int] = int
    ) -> Result:
        """Calls `attempt` with a node's URL and a socket timeout, until it raises no NodeFailure.

        The timeout counts from the first failure, and restarts whenever the result of `get_offset` has grown.
        """
        attempt_timeout = min(INITIAL_ATTEMPT_TIMEOUT_SECONDS, self._timeout)
        attempt_counts: dict[str, int] = {}
        deadline, offset, failure_count = math.inf, get_offset(), 0
        while True:
            check_cancellation()
            candidates = self._list_candidates(digest)
            url = min(candidates, key=lambda candidate: attempt_counts.get(candidate, 0))
            try:
                return attempt(url, attempt_timeout)
            except NodeFailure as failure:
                self.report_failure(url)
                attempt_counts[url] = attempt_counts.get(url, 0) + 1
                if failure_count == 0 or get_offset() > offset:
                    deadline, offset, failure_count = time.monotonic() + self._timeout, get_offset(), 0
                failure_count += 1
                if time.monotonic() >= deadline or (failure.is_persistent and attempt_counts.keys() >= set(candidates)):
                    raise UnavailableError(f"gave up after {failure_count} attempts; the last: {failure}") from failure
                if failure.is_timeout:
                    attempt_timeout *= 2
            if failure_count >= IMMEDIATE_ATTEMPT_COUNT:
                time.sleep(min(0.1 * failure_count, 1) * random.uniform(0.5, 1))

    def _list_candidates(self, digest: str | None) -> list[str]:
        placement = self.get_placement()
        replica_urls = placement.list_replicas(digest) if digest else ()
        return sorted([*replica_urls, *self._seed_urls, *placement.node_urls], key=self._is_avoided)

    def _is_avoided(self, url: str) -> bool:
        return url in self._failure_times and time.monotonic() - self._failure_times[url] < AVOIDANCE_SECONDS

    def _refresh_placement(self) -> None:
        """Keeps the old placement after an error. The request that follows reports any that concerns the caller."""
        urls = sorted(dict.fromkeys([*self._seed_urls, *self._placement.node_urls]), key=self._is_avoided)
        for url in urls[:IMMEDIATE_ATTEMPT_COUNT]:
            try:
                document = self._connections.request_json(f"{url}/v1/placement", PLACEMENT_TIMEOUT_SECONDS)
            except NodeFailure:
                self.report_failure(url)
                continue
            except EpochstoreError:
                return
            node_urls = [node["url"] for node in document["nodes"]]
            # Behind a proxy that terminates TLS, the nodes' own URLs may have none.
            is_downgrade = url.startswith("https:") and not all(item.startswith("https:") for item in node_urls)
            if not is_downgrade and all(map(self._connections.is_permitted, node_urls)):
                partitions = [[node_urls[index] for index in indexes] for indexes in document["partitions"]]
                self._placement = Placement(random.sample(node_urls, len(node_urls)), partitions)
            return
