"""Runs the command in the arguments, and then kills and reaps every process that it has left, such as detached servers.
With --background as the first argument, the command gets only the CPU time that other processes leave.

A PID namespace would do the same, but JVMs in two of them share files in /tmp that are named after their PIDs.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
# The time in which the command may delete its clusters after the process group has received SIGTERM.
KILL_DELAY_SECONDS = 20


def kill_children() -> None:
    for path in Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if b"\nPPid:\t%d\n" % os.getpid() in path.read_bytes():
                os.kill(int(path.parent.name), signal.SIGKILL)


def lower_priority() -> None:
    """The kernel's autogroups give each session an equal share, whatever the priority of its threads."""
    os.nice(19)
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            # Without root, the kernel accepts one such write in 0.1 s.
            with contextlib.suppress(BlockingIOError):
                Path("/proc/self/autogroup").write_text("19")
                return
            time.sleep(0.1)


def main() -> int:
    command = sys.argv[1:]
    if command[0] == "--background":
        del command[0]
        lower_priority()
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.signal(signal.SIGTERM, lambda *_: signal.alarm(KILL_DELAY_SECONDS))
    signal.signal(signal.SIGALRM, lambda *_: kill_children())
    process = subprocess.Popen(command)
    pid = status = 0
    while pid != process.pid:
        pid, status = os.wait()
    with contextlib.suppress(ChildProcessError):
        while True:
            kill_children()
            os.wait()
    exit_code = os.waitstatus_to_exitcode(status)
    return exit_code if exit_code >= 0 else 128 - exit_code


if __name__ == "__main__":
    sys.exit(main())
