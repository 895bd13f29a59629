"""Waiting for a condition."""

import time

POLL_INTERVAL_SECONDS = 0.2


def wait_until(get_result, timeout_seconds):
    """Returns the first truthy result of `get_result`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
    return result
