"""Signals whose effect is complete when the call returns."""

import contextlib
import os
import signal
import time

STOP_TIMEOUT_SECONDS = 60


def send_signal(pid: int, signal_number: int) -> None:
    os.kill(pid, signal_number)
    if signal_number == signal.SIGSTOP:
        wait_until_stopped(pid)


def wait_until_stopped(pid: int) -> None:
    """SIGSTOP wakes one thread, and the others keep serving requests until that one has got a CPU.

    Once one thread has stopped, another in an uninterruptible system call (state D) stops when that returns.
    """
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    while True:
        states = set()
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    with open(f"/proc/{pid}/task/{thread_id}/stat", "rb") as file:
                        states.add(file.read().rpartition(b") ")[2][:1].decode())
        states -= {"", "Z", "X"}
        if states <= {"T", "t", "D"} and states != {"D"}:
            return
        if time.monotonic() > deadline:
            raise TimeoutError(f"pid={pid} has threads in {states=} {STOP_TIMEOUT_SECONDS} s after SIGSTOP")
        time.sleep(0.001)
