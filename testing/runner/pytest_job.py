"""The job of the Python package's tests."""

import collections
import re

from runner.job import Counts, Job

SUMMARY_PATTERN = re.compile(r"^(?:=+ )?((?:\d+ [a-z]+(?:, )?)+) in [\d.]+s", re.MULTILINE)


class PytestJob(Job):
    def count_results(self, exit_code: int, log: str) -> Counts:
        summaries = SUMMARY_PATTERN.findall(log)
        if not summaries:
            return Counts(failed=1)
        counts = collections.Counter({name: int(count) for count, name in map(str.split, summaries[-1].split(", "))})
        failed_count = max(counts["failed"] + counts["error"] + counts["errors"], int(exit_code != 0))
        return Counts(counts["passed"], failed_count, counts["skipped"] + counts["xfailed"])
