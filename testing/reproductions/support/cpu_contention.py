"""Slows a process down as other programs on its machine do."""

import contextlib
import os
import subprocess
from collections.abc import Iterator


@contextlib.contextmanager
def contend_for_cpu(pid: int, competitor_count: int) -> Iterator[None]:
    """Makes all threads of the process pid share one CPU with competitor_count busy loops."""
    cpus = sorted(os.sched_getaffinity(0))
    loop_command = ["taskset", "-c", str(cpus[-1]), "sh", "-c", "while :; do :; done"]
    # The scheduler may divide a CPU among sessions before it does among threads.
    competitors = [subprocess.Popen(loop_command, start_new_session=True) for _ in range(competitor_count)]
    try:
        set_affinity(pid, cpus[-1:])
        yield
    finally:
        for competitor in competitors:
            competitor.kill()
            competitor.wait()
        set_affinity(pid, cpus)


def set_affinity(pid: int, cpus: list[int]) -> None:
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cpus)
