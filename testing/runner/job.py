"""A unit of the queue, and how its result is read."""

import dataclasses
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
LOG_EXCERPT_LINE_COUNT = 50


@dataclasses.dataclass(frozen=True)
class Counts:
    passed: int = 0
    failed: int = 0
    skipped: int = 0

    def __add__(self, other: "Counts") -> "Counts":
        return Counts(self.passed + other.passed, self.failed + other.failed, self.skipped + other.skipped)

    def __str__(self) -> str:
        return f"{self.passed} passed, {self.failed} failed" + (f", {self.skipped} skipped" if self.skipped else "")


@dataclasses.dataclass(frozen=True)
class Job:
    """A command that passes if it exits with 0. A subclass may read its results from its log."""

    name: str
    command: Sequence[str | Path]
    directory: Path = ROOT_DIRECTORY
    environment: Mapping[str, str] = dataclasses.field(default_factory=dict)
    # The name of a job that must end first, if it is in the run.
    prerequisite: str | None = None
    # Otherwise the job has its own loopback interface and no other, where the user may create namespaces.
    needs_network: bool = False
    # The tests with clusters are written to pass on 2 cores.
    min_core_count: float = 2
    # The job's mean load, as a fraction of the cores that it counts as. The rest is for the clusters' bursts, without
    # which requests time out; see journal/test-runner.md.
    max_utilization: float = 0.88
    # For a job that only computes, and has no timeouts in real time: it runs only on CPUs that the others leave idle.
    is_background: bool = False
    # For a job that measures speed: the number of CPUs that it has to itself.
    reserved_cpu_count: int = 0
    timeout_seconds: float = 1800

    def count_results(self, exit_code: int, log: str) -> Counts:
        if exit_code != 0:
            return Counts(failed=1)
        summary = re.search(r"^(\d+) passed, (\d+) failed(?:, (\d+) skipped)?\s*\Z", log, re.MULTILINE)
        return Counts(*map(int, summary.groups("0"))) if summary else Counts(passed=1)

    def select_failure_lines(self, log: str) -> list[str]:
        return log.splitlines()[-LOG_EXCERPT_LINE_COUNT:]
