"""Remembers which nodes answer."""

import _thread
import contextlib
import dataclasses
import math
import time
from collections.abc import Iterable

from epochstore._connections import Connections
from epochstore._responses import NodeFailure

# How long a node that has answered with an error is the last of a blob's replicas.
AVOIDANCE_SECONDS = 15.0
PROBE_INTERVAL_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 10.0


@dataclasses.dataclass(slots=True)
class NodeState:
    # Stays set until the node answers again, for which probes are sent in place of requests.
    is_unreachable: bool = False
    answer_time: float = -math.inf
    error_time: float = -math.inf
    next_probe_time: float = -math.inf

    def has_recent_error(self) -> bool:
        return time.monotonic() - self.error_time < AVOIDANCE_SECONDS


class NodeHealth:
    """Thread-safe without a lock, so it also works in a forked process."""

    def __init__(self, connections: Connections, states: dict[str, NodeState] | None = None) -> None:
        self._connections = connections
        self._states = states or {}
        self.last_failure_time = -math.inf

    def __reduce__(self) -> tuple[object, ...]:
        return NodeHealth, (self._connections, self._states.copy())

    def get_state(self, url: str) -> NodeState:
        return self._states.get(url) or self._states.setdefault(url, NodeState())

    def record_answer(self, url: str) -> None:
        state = self.get_state(url)
        state.is_unreachable, state.answer_time = False, time.monotonic()

    def record_failure(self, url: str, failure: NodeFailure) -> None:
        self.last_failure_time = time.monotonic()
        if failure.is_unreachable:
            self.get_state(url).is_unreachable = True
        else:
            self.record_answer(url)
        # A node that answers a probe may still fail requests.
        self.get_state(url).error_time = self.last_failure_time

    def start_probes(self, urls: Iterable[str]) -> None:
        """Does not wait. Each node has at most one probe at a time."""
        for url in urls:
            state = self.get_state(url)
            if time.monotonic() >= state.next_probe_time:
                state.next_probe_time = time.monotonic() + PROBE_TIMEOUT_SECONDS + PROBE_INTERVAL_SECONDS
                with contextlib.suppress(RuntimeError):
                    _thread.start_new_thread(self._probe_node, (url, state))

    def _probe_node(self, url: str, state: NodeState) -> None:
        start_time = time.monotonic()
        try:
            self._connections.probe_node(url, PROBE_TIMEOUT_SECONDS)
            self.record_answer(url)
        except (NodeFailure, OSError):
            state.is_unreachable = state.is_unreachable or state.answer_time < start_time
        finally:
            state.next_probe_time = time.monotonic() + PROBE_INTERVAL_SECONDS
