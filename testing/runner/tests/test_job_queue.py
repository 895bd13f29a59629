"""Tests of the queue's decisions, without processes."""

import unittest

from runner.costs import Cost
from runner.job import Job
from runner.job_queue import JobQueue


def create_queue(core_count: int, *items: tuple[Job, Cost]) -> JobQueue:
    return JobQueue([job for job, _ in items], {job.name: cost for job, cost in items}, core_count, range(core_count))


def start_jobs(queue: JobQueue, current_time: float = 0) -> dict[str, list[int]]:
    """Returns the CPUs of each job that starts."""
    return {item.job.name: item.cpus for item in iter(lambda: queue.start_next_job(current_time), None)}


def create_background_job(name: str) -> Job:
    return Job(name, [], min_core_count=1, max_utilization=1, is_background=True)


class JobQueueTest(unittest.TestCase):
    def test_leaves_cores_for_bursts(self) -> None:
        queue = create_queue(16, *((Job(str(index), []), Cost(10, 40)) for index in range(4)))

        self.assertEqual(len(start_jobs(queue)), 3)

    def test_starts_background_jobs_beside_a_full_foreground(self) -> None:
        queue = create_queue(
            4,
            *((Job(name, []), Cost(10, 10)) for name in "abc"),
            *((create_background_job(name), Cost(99, 99)) for name in "xy"),
        )

        self.assertEqual(list(start_jobs(queue)), ["a", "b", "x"])
        queue.finish_job("a")
        self.assertEqual(list(start_jobs(queue)), ["c"])
        queue.finish_job("b")
        self.assertEqual(list(start_jobs(queue)), ["y"])

    def test_runs_background_jobs_last_on_two_cores(self) -> None:
        queue = create_queue(2, (create_background_job("background"), Cost(99, 400)), (Job("cluster", []), Cost(1, 1)))

        self.assertEqual(list(start_jobs(queue)), ["cluster"])
        queue.finish_job("cluster")
        self.assertEqual(list(start_jobs(queue)), ["background"])

    def test_keeps_cpus_free_for_a_reservation_that_waits_for_its_prerequisite(self) -> None:
        queue = create_queue(
            8,
            (Job("setup", []), Cost(30, 30)),
            (Job("timed", [], prerequisite="setup", reserved_cpu_count=4), Cost(50, 50)),
            (Job("long", []), Cost(90, 90)),
            (Job("short", []), Cost(20, 20)),
        )

        self.assertEqual(list(start_jobs(queue)), ["setup", "short"])
        queue.finish_job("short")
        self.assertEqual(start_jobs(queue, 20), {})
        queue.finish_job("setup")
        self.assertEqual(start_jobs(queue, 30), {"timed": [0, 1, 2, 3], "long": [4, 5, 6, 7]})
