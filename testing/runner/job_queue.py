"""Decides when each job starts, and on which CPUs: the longest first, and as many at a time as the cores allow."""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from runner.costs import Cost
from runner.job import Job

# While foreground jobs are pending, background jobs start for this fraction of the cores.
BACKGROUND_CORE_FRACTION = 0.25


class Assignment(NamedTuple):
    job: Job
    core_count: float
    cpus: list[int]
    expected_end_time: float


class JobQueue:
    def __init__(self, jobs: list[Job], costs: Mapping[str, Cost], core_count: int, cpus: Collection[int]) -> None:
        self._costs = costs
        self._core_count = core_count
        self._cpus = set(cpus)
        prerequisites = {job.prerequisite for job in jobs}
        # The jobs that reserve CPUs start first, since a running job keeps the CPUs that it was given.
        self._pending = sorted(
            jobs, key=lambda job: (not job.reserved_cpu_count, job.name not in prerequisites, -costs[job.name].seconds)
        )
        self._unfinished_names = {job.name for job in jobs}
        self._running: dict[str, Assignment] = {}

    def start_next_job(self, current_time: float) -> Assignment | None:
        """Returns None if no job may start now. Times are in seconds."""
        job = self._find_foreground_job(current_time) or self._find_background_job()
        if job is None:
            return None
        # A background job yields at once, so it may use reserved CPUs too.
        cpus = sorted(self._cpus) if job.is_background else self._list_free_cpus()[: job.reserved_cpu_count or None]
        self._pending.remove(job)
        end_time = current_time + self._costs[job.name].seconds
        self._running[job.name] = Assignment(job, self._compute_core_count(job), cpus, end_time)
        return self._running[job.name]

    def finish_job(self, name: str) -> None:
        del self._running[name]
        self._unfinished_names.remove(name)

    def _find_foreground_job(self, current_time: float) -> Job | None:
        """While a job that reserves CPUs waits for its prerequisite, only jobs that should end before that may pass."""
        max_seconds = math.inf
        for job in self._pending:
            if job.reserved_cpu_count and job.prerequisite in self._running:
                max_seconds = min(max_seconds, self._running[job.prerequisite].expected_end_time - current_time)
            if not job.is_background and self._is_ready(job) and self._costs[job.name].seconds <= max_seconds:
                running = (item for item in self._running.values() if not item.job.is_background)
                return job if self._list_free_cpus() and self._has_cores(job, running, self._core_count) else None
        return None

    def _find_background_job(self) -> Job | None:
        job = next((job for job in self._pending if job.is_background and self._is_ready(job)), None)
        if job is None:
            return None
        running = (item for item in self._running.values() if item.job.is_background)
        if self._has_cores(job, running, self._core_count * BACKGROUND_CORE_FRACTION):
            return job
        is_last_phase = all(job.is_background for job in self._pending)
        return job if is_last_phase and self._has_cores(job, self._running.values(), self._core_count) else None

    def _is_ready(self, job: Job) -> bool:
        return job.prerequisite not in self._unfinished_names

    def _has_cores(self, job: Job, running: Iterable[Assignment], max_core_count: float) -> bool:
        return sum(item.core_count for item in running) + self._compute_core_count(job) <= max_core_count

    def _compute_core_count(self, job: Job) -> float:
        core_count = max(job.min_core_count, self._costs[job.name].compute_mean_core_count() / job.max_utilization)
        return min(job.reserved_cpu_count or core_count, self._core_count)

    def _list_free_cpus(self) -> list[int]:
        reserved_cpus = (item.cpus for item in self._running.values() if item.job.reserved_cpu_count)
        return sorted(self._cpus.difference(*reserved_cpus))
