"""Runs the tests of a compiled checkout. A job is named GROUP/NAME, as in acceptance/CrashTest or store/store.disk."""

import argparse
import fnmatch
import sys

from blackbox.suite import list_test_names
from runner.installation import (
    CACHE_ENVIRONMENT,
    CACHE_JOB_NAME,
    INSTALLATION_DIRECTORY,
    RUN_DIRECTORY,
    create_cache_job,
    install_checkout,
)
from runner.job import ROOT_DIRECTORY, Job
from runner.junit import list_junit_jobs
from runner.pytest_job import PytestJob
from runner.reproductions import create_jobs, list_quick_names
from runner.session import add_session_options, run_session


def list_jobs(options: argparse.Namespace) -> list[Job]:
    jobs = [create_cache_job(), *list_junit_jobs(options.exclude_tag)]
    jobs.append(
        Job("runner/tests", [sys.executable, "-m", "unittest", "discover", "-t.", "runner"], ROOT_DIRECTORY / "testing")
    )
    environment = {**CACHE_ENVIRONMENT, "EPOCHSTORE_LAUNCHER": str(INSTALLATION_DIRECTORY / "bin/epochstore")}
    jobs.append(
        PytestJob("python/tests", ["python/tests/run", "-q"], environment=environment, prerequisite=CACHE_JOB_NAME)
    )
    for name in list_test_names():
        command = ["bin/blackbox", "test", f"--installation={INSTALLATION_DIRECTORY}", name]
        jobs.append(Job(f"blackbox/{name}", command, environment=CACHE_ENVIRONMENT, prerequisite=CACHE_JOB_NAME))
    if options.lint:
        for name in ("java", "scripts"):
            jobs.append(Job(f"lint/{name}", ["bin/lint", name], needs_network=True, is_background=True))
    if options.reproductions:
        jobs += create_jobs(list_quick_names())
    return jobs


def is_match(job: Job, pattern: str) -> bool:
    """A name also matches without its @SUFFIX, which tells the executions or shards of the same tests apart."""
    full_names = (job.name, job.name.partition("@")[0])
    return any(fnmatch.fnmatch(name, pattern) for item in full_names for name in (item, *item.split("/")))


def main() -> int:
    parser = argparse.ArgumentParser(prog="bin/test", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="PATTERN", help="a GROUP, a NAME or both, with wildcards")
    parser.add_argument("--lint", action="store_true", help="add the jobs of bin/lint")
    parser.add_argument("--reproductions", action="store_true", help="add the cases of bin/reproduce --quick")
    parser.add_argument("--exclude-tag", action="append", default=[], help="skip the JUnit tests with this tag")
    add_session_options(parser)
    options = parser.parse_intermixed_args()
    install_checkout()
    jobs = list_jobs(options)
    if unmatched_patterns := [item for item in options.patterns if not any(is_match(job, item) for job in jobs)]:
        parser.error(f"no job matches {unmatched_patterns}; --list prints their names")
    jobs = [job for job in jobs if any(is_match(job, pattern) for pattern in options.patterns or ["*"])]
    return run_session(jobs, options, RUN_DIRECTORY / "logs")


if __name__ == "__main__":
    sys.exit(main())
