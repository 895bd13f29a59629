"""Runs scripts of testing/reproductions/cases against this checkout. Those in expected-failures.toml must fail."""

import argparse
import dataclasses
import re
import sys
import tomllib
from collections.abc import Iterable
from pathlib import Path

from runner.job import ROOT_DIRECTORY, Counts, Job
from runner.session import add_session_options, run_session

DIRECTORY = ROOT_DIRECTORY / "testing" / "reproductions"
EXPECTED_FAILURES = tomllib.loads((DIRECTORY / "expected-failures.toml").read_text())
ENVIRONMENT = {"PYTHONPATH": str(DIRECTORY / "support"), "PYTHONUNBUFFERED": "1"}
TIMEOUT_SECONDS = 1800
# Most cases wait for timers, and use under one core on average.
MIN_CORE_COUNT = 1.25
# Builds the earlier releases, which downloads their dependencies.
RELEASES_JOB_NAME = "reproductions/earlier-releases"
# A case that matches pins its processes or saturates its CPUs, and so gets its own.
CPU_USE_PATTERN = re.compile(r"lib\.stress|cpu_contention|sched_getaffinity")
RESERVED_CPU_COUNT = 6


@dataclasses.dataclass(frozen=True)
class OpenBugJob(Job):
    """Passes if the last line of its output matches `pattern`, or if it `may_succeed` and does."""

    pattern: str = ""
    may_succeed: bool = False

    def count_results(self, exit_code: int, log: str) -> Counts:
        last_line = log.strip().rpartition("\n")[2]
        is_expected = self.may_succeed if exit_code == 0 else re.search(self.pattern, last_line)
        return Counts(passed=1) if is_expected else Counts(failed=1)

    def select_failure_lines(self, log: str) -> list[str]:
        return [*super().select_failure_lines(log), f"expected-failures.toml expects a failure with {self.pattern!r}"]


def create_jobs(names: Iterable[str], is_control: bool = False) -> list[Job]:
    jobs = [_create_job(name, is_control) for name in names]
    if any(job.prerequisite for job in jobs):
        script = "import previous_release as module; list(map(module.build_release, module.COMMITS_BY_RELEASE))"
        jobs.append(Job(RELEASES_JOB_NAME, [sys.executable, "-c", script], environment=ENVIRONMENT, needs_network=True))
    return jobs


def _create_job(name: str, is_control: bool) -> Job:
    path = DIRECTORY / "cases" / name
    source = path.read_text()
    job = Job(
        f"reproductions/{name}",
        [str(path), *["control"] * is_control],
        environment=ENVIRONMENT,
        prerequisite=RELEASES_JOB_NAME if "from previous_release import" in source else None,
        min_core_count=MIN_CORE_COUNT,
        max_utilization=1,
        reserved_cpu_count=RESERVED_CPU_COUNT if CPU_USE_PATTERN.search(source) else 0,
        timeout_seconds=TIMEOUT_SECONDS,
    )
    if is_control or name not in EXPECTED_FAILURES:
        return job
    entry = EXPECTED_FAILURES[name]
    return OpenBugJob(**vars(job), pattern=entry["pattern"], may_succeed=entry.get("race", False))


def list_quick_names() -> list[str]:
    fixed_names = [line for line in (DIRECTORY / "quick.txt").read_text().splitlines() if line and line[0] != "#"]
    return sorted({*fixed_names, *(name for name, entry in EXPECTED_FAILURES.items() if entry.get("quick"))})


def main() -> int:
    all_names = sorted(path.name for path in (DIRECTORY / "cases").iterdir())
    parser = argparse.ArgumentParser(prog="bin/reproduce", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all cases")
    parser.add_argument("--fixed", action="store_true", help="only the fixed bugs")
    parser.add_argument("--open", action="store_true", help="only the open bugs")
    parser.add_argument("--quick", action="store_true", help="only the cases that .ci/run runs")
    parser.add_argument("--control", action="store_true", help="leave the trigger out; every case must pass")
    parser.add_argument("--log-directory", type=Path, default=DIRECTORY / "target")
    add_session_options(parser)
    options = parser.parse_intermixed_args()
    if unknown_names := set(options.names) - set(all_names):
        parser.error(f"unknown names: {sorted(unknown_names)}")
    names = [
        name
        for name in dict.fromkeys(options.names or all_names)
        if not (options.fixed if name in EXPECTED_FAILURES else options.open)
        and (not options.quick or name in list_quick_names())
    ]
    return run_session(create_jobs(names, options.control), options, options.log_directory.resolve())


if __name__ == "__main__":
    sys.exit(main())
