"""Tests of the scheduler on real processes, and of how jobs read their results."""

import collections
import contextlib
import dataclasses
import io
import os
import pathlib
import tempfile
import unittest

from runner.costs import Cost
from runner.job import Counts, Job
from runner.junit import JUnitJob
from runner.pytest_job import PytestJob
from runner.reproductions import OpenBugJob
from runner.scheduler import run_jobs

JUNIT_LOG = """JUnit Jupiter > DigestTest > parses() :: FAILED
\tjava.lang.AssertionError: wrong digest
\t\tat io.epochstore.core.DigestTest.parses(DigestTest.java:20)
JUnit Jupiter > DigestTest > formats() :: STARTED

Test run finished after 5 ms
[         0 containers failed     ]
[         2 tests skipped         ]
[         1 tests aborted         ]
[         7 tests successful      ]
[         1 tests failed          ]
"""


class SchedulerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.output = self.enterContext(contextlib.redirect_stdout(io.StringIO()))
        self.costs: dict[str, Cost] = collections.defaultdict(Cost)

    def create_job(self, name: str, script: str, prerequisite: str | None = None, timeout_seconds: int = 60) -> Job:
        return Job(name, ["bash", "-c", script], self.directory, {}, prerequisite, timeout_seconds=timeout_seconds)

    def run_and_count(self, core_count: int, *jobs: Job) -> dict[str, Counts]:
        results = run_jobs(list(jobs), self.costs, core_count, self.directory)
        return {name: result.counts for name, result in results.items()}

    def test_fails_jobs_that_exit_crash_hang_or_cannot_start(self) -> None:
        counts = self.run_and_count(
            8,
            self.create_job("exit", "echo last line; exit 3"),
            self.create_job("crash", "kill -KILL $$"),
            self.create_job("hang", "trap 'exit 0' TERM; sleep 600 & wait", timeout_seconds=1),
            Job("absent", ["/absent/program"]),
        )

        self.assertEqual(counts, dict.fromkeys(["exit", "crash", "hang", "absent"], Counts(failed=1)))
        self.assertIn("    last line\n    exit_code=3", self.output.getvalue())

    def test_kills_the_detached_processes_of_a_job(self) -> None:
        self.run_and_count(1, self.create_job("job", "setsid sleep 600 & echo $! >pid"))

        self.assertFalse(pathlib.Path("/proc", (self.directory / "pid").read_text().strip()).exists())

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "needs 2 CPUs")
    def test_keeps_other_jobs_off_reserved_cpus(self) -> None:
        script = "env -i nproc >{} && until test -e other; do sleep 0.1; done"
        timed_job = dataclasses.replace(self.create_job("timed", script.format("timed")), reserved_cpu_count=1)

        self.run_and_count(8, self.create_job("other", script.format("other")), timed_job)

        cpu_counts = [int((self.directory / name).read_text()) for name in ("timed", "other")]
        self.assertEqual(cpu_counts, [1, len(os.sched_getaffinity(0)) - 1])

    def test_gives_only_a_background_job_the_idle_scheduling_policy(self) -> None:
        script = "chrt --pid $$ >{}"
        background_job = dataclasses.replace(self.create_job("idle", script.format("idle")), is_background=True)

        self.run_and_count(8, background_job, self.create_job("normal", script.format("normal")))

        self.assertIn("SCHED_IDLE", (self.directory / "idle").read_text())
        self.assertNotIn("SCHED_IDLE", (self.directory / "normal").read_text())

    def test_runs_one_job_at_a_time_on_one_core_and_the_longest_first(self) -> None:
        self.costs.update(short=Cost(1, 1), long=Cost(9, 90))
        script = "echo start {0} >>order; sleep 0.3; echo end {0} >>order"

        self.run_and_count(1, *(self.create_job(name, script.format(name)) for name in ("short", "long")))

        self.assertEqual((self.directory / "order").read_text(), "start long\nend long\nstart short\nend short\n")

    def test_runs_jobs_in_parallel_after_their_prerequisite(self) -> None:
        script = "test -e ready && touch {} && until test -e {}; do sleep 0.1; done"

        counts = self.run_and_count(
            8,
            self.create_job("first", script.format("first", "second"), "setup"),
            self.create_job("second", script.format("second", "first"), "setup"),
            self.create_job("setup", "sleep 0.5; touch ready"),
        )

        self.assertEqual(list(counts.values()), [Counts(passed=1)] * 3)


class ResultTest(unittest.TestCase):
    def test_reads_the_closing_line(self) -> None:
        job = Job("job", [])
        self.assertEqual(job.count_results(0, "text\n0 passed, 0 failed, 1 skipped\n"), Counts(skipped=1))
        self.assertEqual(job.count_results(1, "3 passed, 0 failed\n"), Counts(failed=1))

    def test_reads_the_pytest_summary(self) -> None:
        job = PytestJob("job", [])
        self.assertEqual(
            job.count_results(0, "86 passed, 2 skipped, 1 warning in 95.12s (0:01:35)\n"), Counts(86, 0, 2)
        )
        self.assertEqual(job.count_results(1, "== 1 failed, 80 passed, 2 errors in 9.5s ==\n"), Counts(80, 3))
        self.assertEqual(job.count_results(2, "3 passed in 1.00s\n"), Counts(3, 1))
        self.assertEqual(job.count_results(0, "...\n"), Counts(failed=1))

    def test_reads_the_junit_summary(self) -> None:
        job = JUnitJob("job", [])
        self.assertEqual(job.count_results(1, JUNIT_LOG), Counts(7, 1, 3))
        self.assertEqual(job.select_failure_lines("noise\n" + JUNIT_LOG), JUNIT_LOG.splitlines()[:3])

    def test_fails_a_jvm_that_exits_before_the_summary(self) -> None:
        self.assertEqual(JUnitJob("job", []).count_results(0, "DigestTest :: STARTED\n"), Counts(failed=1))

    def test_open_bug_must_fail_with_its_message(self) -> None:
        job = OpenBugJob("job", [], pattern="B3 violated")
        self.assertEqual(job.count_results(1, "setup\nB3 violated\n"), Counts(passed=1))
        self.assertEqual(job.count_results(1, "B3 violated\nTraceback\n"), Counts(failed=1))
        self.assertEqual(job.count_results(0, "B3 violated\n"), Counts(failed=1))
