"""Runs jobs as processes, when the queue starts them."""

import dataclasses
import os
import signal
import subprocess
import sys
import time
from collections.abc import Mapping
from pathlib import Path

from runner.costs import Cost
from runner.job import Counts, Job
from runner.job_queue import JobQueue

POLL_INTERVAL_SECONDS = 0.05
MAX_LINE_LENGTH = 1000
SUPERVISOR_COMMAND = [sys.executable, "-I", str(Path(__file__).with_name("supervise.py"))]
NAMESPACE_COMMAND = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclasses.dataclass(frozen=True)
class Result:
    counts: Counts
    cost: Cost


class RunningJob:
    def __init__(self, job: Job, cpus: list[int], log_directory: Path, has_namespaces: bool) -> None:
        self.job = job
        self._log_path = log_directory / f"{job.name}.log"
        self._log_path.parent.mkdir(parents=True, exist_ok=True)
        self._start_time = time.monotonic()
        self._is_terminated = False
        prefix = NAMESPACE_COMMAND if has_namespaces and not job.needs_network else []
        supervisor = [*SUPERVISOR_COMMAND, *["--background"] * job.is_background]
        with self._log_path.open("w") as log:
            self._process = subprocess.Popen(
                [*supervisor, "taskset", "-c", ",".join(map(str, cpus)), *prefix, *job.command],
                cwd=job.directory,
                env={**os.environ, **job.environment},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def terminate(self) -> None:
        if not self._is_terminated:
            self._is_terminated = True
            os.killpg(self._process.pid, signal.SIGTERM)

    def poll_result(self) -> Result | None:
        """Prints and returns the result if the job has ended."""
        seconds = time.monotonic() - self._start_time
        pid, status, usage = os.wait4(self._process.pid, os.WNOHANG)
        if pid == 0:
            if seconds > self.job.timeout_seconds:
                self.terminate()
            return None
        self._process.returncode = exit_code = os.waitstatus_to_exitcode(status)
        log = self._log_path.read_text(errors="replace")
        counts = Counts(failed=1) if self._is_terminated else self.job.count_results(exit_code, log)
        cost = Cost(seconds, usage.ru_utime + usage.ru_stime)
        verdict = "FAILED" if counts.failed else "passed" if counts.passed else "skipped"
        print(f"{verdict:7} {seconds:4.0f} s {cost.cpu_seconds:4.0f} CPU s  {self.job.name}", flush=True)
        if counts.failed:
            cause = "terminated after a timeout or an interrupt" if self._is_terminated else f"exit_code={exit_code}"
            lines = [*self.job.select_failure_lines(log), f"{cause}; the log is {self._log_path}"]
            print("".join(f"    {line[:MAX_LINE_LENGTH]}\n" for line in lines), flush=True)
        return Result(counts, cost)


def run_jobs(jobs: list[Job], costs: Mapping[str, Cost], core_count: int, log_directory: Path) -> dict[str, Result]:
    """Returns the result of each job by name. `costs` has an entry for each job."""
    has_namespaces = subprocess.run(["env", *NAMESPACE_COMMAND, "true"], capture_output=True).returncode == 0
    queue = JobQueue(jobs, costs, core_count, os.sched_getaffinity(0))
    running: list[RunningJob] = []
    results: dict[str, Result] = {}
    signal_numbers: list[int] = []
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: signal_numbers.append(number))
    while running or (len(results) < len(jobs) and not signal_numbers):
        if signal_numbers:
            for running_job in running:
                running_job.terminate()
        elif assignment := queue.start_next_job(time.monotonic()):
            running.append(RunningJob(assignment.job, assignment.cpus, log_directory, has_namespaces))
        time.sleep(POLL_INTERVAL_SECONDS)
        for running_job in list(running):
            if result := running_job.poll_result():
                running.remove(running_job)
                queue.finish_job(running_job.job.name)
                results[running_job.job.name] = result
    if signal_numbers:
        sys.exit(128 + signal_numbers[0])
    return results
