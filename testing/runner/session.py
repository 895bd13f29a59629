"""The options and the summary that bin/test and bin/reproduce share."""

import argparse
import os
import time
from pathlib import Path

from runner.costs import read_costs, write_costs
from runner.job import Counts, Job
from runner.scheduler import run_jobs


def add_session_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="default: all that it may use")
    parser.add_argument("--record-costs", action="store_true", help="write the times of the passed jobs to costs.tsv")
    parser.add_argument("--list", action="store_true", help="print the names of the jobs, and run none")


def run_session(jobs: list[Job], options: argparse.Namespace, log_directory: Path) -> int:
    """Returns the exit code."""
    if options.list:
        print(*(job.name for job in jobs), sep="\n")
        return 0
    start_time = time.monotonic()
    results = run_jobs(jobs, read_costs(), max(1, options.cores), log_directory)
    if options.record_costs:
        write_costs(read_costs() | {name: item.cost for name, item in results.items() if not item.counts.failed})
    cpu_seconds = sum(result.cost.cpu_seconds for result in results.values())
    print(f"\n{len(jobs)} jobs took {time.monotonic() - start_time:.0f} s and {cpu_seconds:.0f} CPU s")
    print(f"The logs are in {log_directory}")
    for name, result in results.items():
        if result.counts.failed:
            print(f"FAILED {name}")
    total = sum((result.counts for result in results.values()), Counts())
    print(total)
    return 1 if total.failed else 0
