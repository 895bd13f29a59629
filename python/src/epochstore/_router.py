"""Chooses the node for each request, and fails over. Every node serves every blob, so a stale choice costs one hop."""

import collections
import logging
import math
import random
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from epochstore._connections import Connections
from epochstore._health import PROBE_INTERVAL_SECONDS, NodeHealth
from epochstore._responses import NodeFailure
from epochstore._tasks import check_cancellation, sleep_unless_cancelled
from epochstore.errors import EpochstoreError, UnavailableError

# How long a node may stay silent in a request's first attempt. It doubles if the next node has answered a probe.
INITIAL_ATTEMPT_TIMEOUT_SECONDS = 10.0
MIN_ATTEMPT_TIMEOUT_SECONDS = 1.0
PLACEMENT_TIMEOUT_SECONDS = 3.0
PLACEMENT_LIFETIME_SECONDS = 30.0
# The lifetime once a node has failed.
MIN_PLACEMENT_LIFETIME_SECONDS = 2.0
# Attempts that follow each other without a delay: one for each replica.
IMMEDIATE_ATTEMPT_COUNT = 3
# After a timeout, the replicas are probed together with this many seeds and this many other nodes.
PROBED_NODE_COUNT = 4
PROBE_WAIT_SECONDS = 3.0

Result = TypeVar("Result")

_logger = logging.getLogger("epochstore")


class Placement(NamedTuple):
    node_urls: Sequence[str] = ()
    replica_urls_by_partition: Sequence[Sequence[str]] = ((),)

    def list_replicas(self, digest: str) -> Sequence[str]:
        """Starts with the replica that the Java client prefers, whose caches are the most likely to have the blob."""
        urls = self.replica_urls_by_partition[int(digest[:8], 16) * len(self.replica_urls_by_partition) >> 32]
        start = int.from_bytes(bytes.fromhex(digest[16:32]), signed=True) % (len(urls) or 1)
        return [*urls[start:], *urls[:start]]


class Router:
    """Thread-safe without a lock. A worker process gets a copy, since the seeds may be down by then."""

    def __init__(self, connections: Connections, seed_urls: Sequence[str], is_direct: bool, timeout: float) -> None:
        self.health = NodeHealth(connections)
        self.seed_urls = random.sample(seed_urls, len(seed_urls))
        self.timeout = timeout
        self._connections = connections
        self._is_direct = is_direct
        self._placement = Placement()
        self._refresh_time = -math.inf

    def get_placement(self) -> Placement:
        """Is empty if no node has sent one, or the client is not direct. Other callers do not wait for a refresh."""
        has_failure = self.health.last_failure_time > self._refresh_time or not self._placement.node_urls
        lifetime = MIN_PLACEMENT_LIFETIME_SECONDS if has_failure else PLACEMENT_LIFETIME_SECONDS
        if self._is_direct and time.monotonic() - self._refresh_time > lifetime:
            self._refresh_time = time.monotonic() + PLACEMENT_TIMEOUT_SECONDS
            try:
                self._refresh_placement()
            finally:
                self._refresh_time = time.monotonic()
        return self._placement

    def find_replica(self, placement: Placement, digest: str) -> str | None:
        """Returns the first reachable replica, and prefers one that has not failed recently."""
        fallback_url = None
        for url in placement.list_replicas(digest):
            state = self.health.get_state(url)
            if state.is_unreachable:
                self.health.start_probes([url])
            elif not state.has_recent_error():
                return url
            else:
                fallback_url = fallback_url or url
        return fallback_url

    def run_with_failover(
        self, digest: str | None, attempt: Callable[[str, float], Result], get_offset: Callable[[], int] = int
    ) -> Result:
        """Calls `attempt` with a node's URL and a socket timeout, until it raises no NodeFailure.

        The timeout counts from the first failure, and restarts whenever the result of `get_offset` has grown.
        """
        failover, offset = Failover(self, digest), get_offset()
        while True:
            check_cancellation()
            url = failover.choose_node()
            try:
                result = attempt(url, failover.get_attempt_timeout())
            except NodeFailure as failure:
                if get_offset() > offset:
                    failover.record_progress()
                    offset = get_offset()
                failover.record_failure(url, failure)
                continue
            self.health.record_answer(url)
            return result

    def _refresh_placement(self) -> None:
        """Keeps the old placement after an error. The request that follows reports any that concerns the caller."""
        # The seeds come last, since a retired seed's address may belong to another cluster of 0.4.0.
        states = [(url, self.health.get_state(url)) for url in self._placement.node_urls]
        states.sort(key=lambda item: (item[1].has_recent_error(), -item[1].answer_time))
        states += [(url, self.health.get_state(url)) for url in self.seed_urls]
        deadline = time.monotonic() + PLACEMENT_TIMEOUT_SECONDS * (1 if self._placement.node_urls else 3)
        for url in [url for url, state in states if not state.is_unreachable][:IMMEDIATE_ATTEMPT_COUNT]:
            try:
                document = self._connections.request_json(f"{url}/v1/placement", PLACEMENT_TIMEOUT_SECONDS)
            except NodeFailure as failure:
                self.health.record_failure(url, failure)
                if time.monotonic() >= deadline:
                    return
                continue
            except EpochstoreError:
                return
            self.health.record_answer(url)
            node_urls = [node["url"] for node in document["nodes"]]
            # Behind a proxy that terminates TLS, the nodes' own URLs may have none.
            is_downgrade = url.startswith("https:") and not all(item.startswith("https:") for item in node_urls)
            if node_urls and not is_downgrade and all(map(self._connections.is_permitted, node_urls)):
                partitions = [[node_urls[index] for index in indexes] for indexes in document["partitions"]]
                self._connections.record_members(node_urls)
                self._placement = Placement(random.sample(node_urls, len(node_urls)), partitions)
            return


class Failover:
    """The attempts of one request."""

    def __init__(self, router: Router, digest: str | None, uses_seeds: bool = True) -> None:
        self._router = router
        self._health = router.health
        self._digest = digest
        self._seed_urls = router.seed_urls if uses_seeds else ()
        self._attempt_timeout = min(INITIAL_ATTEMPT_TIMEOUT_SECONDS, router.timeout)
        self._attempt_counts: collections.Counter[str] = collections.Counter()
        self._excluded_urls: set[str] = set()
        # After a timeout, a node that has answered since this time is preferred to one that may be silent too.
        self._min_answer_time = -math.inf
        self._deadline = math.inf
        self._failure_count = 0
        self._has_answer = False

    def choose_node(self) -> str:
        placement = self._router.get_placement()
        if self._digest and not self._attempt_counts and (url := self._router.find_replica(placement, self._digest)):
            return url
        replica_urls = self._list_replicas(placement)
        nearest_urls = [*replica_urls, *self._seed_urls[:PROBED_NODE_COUNT], *placement.node_urls[:PROBED_NODE_COUNT]]
        urls = [*replica_urls, *placement.node_urls, *self._seed_urls]

        def rank_node(url: str) -> tuple[object, ...]:
            state = self._health.get_state(url)
            return (
                url in self._excluded_urls,
                state.is_unreachable,
                state.answer_time < self._min_answer_time,
                self._attempt_counts[url],
                url not in replica_urls,
                state.has_recent_error(),
            )

        best_url = min(urls, key=rank_node)
        self._health.start_probes(
            url for url in nearest_urls if url != best_url and self._health.get_state(url).is_unreachable
        )
        return best_url

    def get_attempt_timeout(self) -> float:
        return min(self._attempt_timeout, max(self._deadline - time.monotonic(), MIN_ATTEMPT_TIMEOUT_SECONDS))

    def record_progress(self) -> None:
        self._deadline, self._failure_count = math.inf, 0

    def record_failure(self, url: str, failure: NodeFailure) -> None:
        """Returns when the next attempt is due, or raises UnavailableError."""
        _logger.debug("an attempt failed: %s", failure)
        self._health.record_failure(url, failure)
        self._attempt_counts[url] += 1
        self._failure_count += 1
        self._has_answer |= not failure.is_unreachable
        self._deadline = min(self._deadline, time.monotonic() + self._router.timeout)
        placement = self._router.get_placement() if time.monotonic() < self._deadline else Placement()
        if failure.is_persistent:
            self._excluded_urls.add(url)
        if time.monotonic() >= self._deadline or self._excluded_urls >= {*placement.node_urls, *self._seed_urls}:
            error = UnavailableError(f"gave up after {self._failure_count} attempts; the last: {failure}")
            error.is_unreachable = not self._has_answer
            raise error from failure
        if failure.is_timeout:
            if self._wait_for_probes(placement):
                self._attempt_timeout *= 2
        elif failure.is_overload or self._failure_count >= IMMEDIATE_ATTEMPT_COUNT:
            backoff = 1 if failure.is_overload else min(0.1 * self._failure_count, 1)
            delay = max(failure.retry_delay, backoff) * random.uniform(1, 1.5)
            sleep_unless_cancelled(min(delay, self._deadline - time.monotonic()))

    def _wait_for_probes(self, placement: Placement) -> bool:
        """Returns whether a node answers. Silent nodes thus cost one timeout together, and not one each."""
        urls = [*self._list_replicas(placement)]
        for other_urls in (self._seed_urls, placement.node_urls):
            urls += random.sample(other_urls, min(PROBED_NODE_COUNT, len(other_urls)))
        # A node that has answered within the interval gets no probe.
        self._min_answer_time = time.monotonic() - PROBE_INTERVAL_SECONDS
        self._health.start_probes(urls)
        states = [self._health.get_state(url) for url in urls]
        deadline = min(self._deadline, time.monotonic() + PROBE_WAIT_SECONDS)
        while not any(state.answer_time >= self._min_answer_time and not state.is_unreachable for state in states):
            if time.monotonic() >= deadline:
                return False
            sleep_unless_cancelled(0.01)
        return True

    def _list_replicas(self, placement: Placement) -> Sequence[str]:
        return placement.list_replicas(self._digest) if self._digest else ()
