"""Runs work on threads."""

import _thread
import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


class Cancellation:
    """A flag without a lock, which an exception from a signal handler could leave held."""

    is_set = False


class _ThreadState(threading.local):
    # Those of the enclosing calls.
    cancellations: tuple[Cancellation, ...] = ()


_thread_state = _ThreadState()


def map_in_parallel(function: Callable[[Item], Result], items: Sequence[Item], thread_count: int) -> list[Result]:
    """Returns the results in order. An exception, or Ctrl-C, cancels the other calls and is raised once they end.

    KeyboardInterrupt may be raised between any two bytecodes of the caller. So the caller uses only primitives that are
    implemented in C, and neither Thread, Event nor an executor, whose locks would stay held.
    """
    if len(items) <= 1:
        return [function(item) for item in items]
    cancellation = Cancellation()
    cancellations = (*_thread_state.cancellations, cancellation)
    remaining_indexes = iter(range(len(items)))
    results: list[Any] = [None] * len(items)
    outcomes: queue.SimpleQueue[BaseException | None] = queue.SimpleQueue()

    def run_items(activity_lock: _thread.LockType) -> None:
        _thread_state.cancellations = cancellations
        try:
            with activity_lock:
                for index in remaining_indexes:
                    check_cancellation()
                    results[index] = function(items[index])
            outcomes.put(None)
        except BaseException as error:
            outcomes.put(error)

    activity_locks = [_thread.allocate_lock() for _ in range(min(thread_count, len(items)))]
    try:
        for activity_lock in activity_locks:
            _thread.start_new_thread(run_items, (activity_lock,))
        for _ in activity_locks:
            if (error := outcomes.get()) is not None:
                raise error
        return results
    finally:
        cancellation.is_set = True
        for activity_lock in activity_locks:
            with activity_lock:
                pass


def create_thread_cancellation() -> Cancellation:
    """Returns a flag that cancels the work of the current thread, and of its calls of `map_in_parallel`."""
    cancellation = Cancellation()
    _thread_state.cancellations += (cancellation,)
    return cancellation


def check_cancellation() -> None:
    """Raises CancelledError if the result of the current thread's work is no longer needed."""
    for cancellation in _thread_state.cancellations:
        if cancellation.is_set:
            raise CancelledError()


def sleep_unless_cancelled(seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        check_cancellation()
        time.sleep(min(remaining_seconds, 0.1))


def split_into_batches(
    items: Iterable[Item], get_size: Callable[[Item], int], max_count: int, max_bytes: int
) -> Iterator[list[Item]]:
    """An item above `max_bytes` is a batch of its own."""
    batch: list[Item] = []
    batch_bytes = 0
    for item in items:
        size = get_size(item)
        if batch and (len(batch) == max_count or batch_bytes + size > max_bytes):
            yield batch
            batch, batch_bytes = [], 0
        batch.append(item)
        batch_bytes += size
    if batch:
        yield batch
