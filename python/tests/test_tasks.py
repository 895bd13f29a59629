"""The cancellation of calls and of worker processes."""

import os
import signal
import subprocess
import sys

import pytest
from support import TIMEOUT_SECONDS, list_thread_states, wait_until

from epochstore import _workers

# Raises KeyboardInterrupt before the caller's first bytecode, then before its second, and so on, as a signal may.
INTERRUPT_SCRIPT = """
import itertools, sys
from epochstore._tasks import map_in_parallel

def interrupt_call(frame, event, argument):
    frame.f_trace_opcodes = True
    if event == "opcode" and next(opcode_indexes) == interrupt_index:
        raise KeyboardInterrupt()
    return interrupt_call

for interrupt_index in itertools.count():
    opcode_indexes = itertools.count()
    try:
        sys.settrace(interrupt_call)
        results = map_in_parallel(abs, range(0, -8, -1), 4)
    except KeyboardInterrupt:
        continue
    finally:
        sys.settrace(None)
    print(interrupt_index > 50, results)
    break
"""


def test_interrupt_at_any_bytecode_ends_a_parallel_call() -> None:
    output = subprocess.check_output([sys.executable, "-c", INTERRUPT_SCRIPT], text=True, timeout=TIMEOUT_SECONDS)
    assert output == f"True {list(range(8))}\n"


def test_stopped_worker_is_killed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_workers, "START_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(_workers, "EXIT_TIMEOUT_SECONDS", 0.1)
    worker = _workers.Worker()
    assert worker.start_process()
    worker._has_task = True
    os.kill(worker._process.pid, signal.SIGSTOP)
    wait_until(lambda: list_thread_states(worker._process.pid) == {"T"}, "the worker to stop")

    worker.close()

    assert worker._process.returncode == -signal.SIGKILL
