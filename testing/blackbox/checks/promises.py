"""The promises by name, and the report on a record. docs/black-box-check.md has the wording of each."""

import collections
import dataclasses

from blackbox.checks import blobs, faults, ledger
from blackbox.events import OK, Kind

CHECKS = {
    "durability": blobs.check_durability,
    "read-after-write": blobs.check_read_after_write,
    "content": blobs.check_content,
    "no-false-saved": blobs.check_no_false_saved,
    "mismatch-refused": blobs.check_mismatched_writes,
    "load-answers": blobs.check_load_answers,
    "two-copies": blobs.check_two_copies,
    "fencing": blobs.check_fencing,
    "monotonic-epochs": ledger.check_monotonic_epochs,
    "fresh-answers": ledger.check_fresh_answers,
    "single-history": ledger.check_single_history,
    "unsafe-refused": ledger.check_unsafe_requests,
    "refusal-has-no-effect": ledger.check_refusals,
    "accepted-in-history": ledger.check_accepted_requests,
    "expected-epoch": ledger.check_expected_epochs,
    "idempotency": ledger.check_idempotency,
    "read-availability": faults.check_read_availability,
    "write-availability": faults.check_write_availability,
    "miss-availability": faults.check_miss_availability,
    "minority-refuses": faults.check_minority_refusals,
    "minority-reads": faults.check_minority_reads,
}
# The last four need the disks or the state of a scenario, so only recorded assertions check them.
PROMISES = (*CHECKS, "intact-copies", "true-status", "valid-advice", "recovery")
# A record that has nothing for one of these is incomplete, and does not pass.
REQUIRED_PROMISES = ("durability", "read-after-write", "monotonic-epochs", "single-history")
MAX_EXAMPLE_COUNT = 3
MAX_EXAMPLE_LENGTH = 600


@dataclasses.dataclass
class Report:
    checked_counts: dict
    violations: dict
    fault_counts: collections.Counter

    def list_unchecked_promises(self):
        return [name for name in REQUIRED_PROMISES if not self.checked_counts[name]]

    def is_passed(self):
        return not self.violations and not self.list_unchecked_promises()

    def format_text(self):
        lines = [f"{'PROMISE':24}{'CHECKED':>9}{'BROKEN':>8}"]
        for name, checked_count in self.checked_counts.items():
            lines.append(f"{name:24}{checked_count:9}{len(self.violations.get(name, ())):8}")
        counts = ", ".join(f"{name} {count}" for name, count in sorted(self.fault_counts.items()))
        lines.append(f"{self.fault_counts.total()} faults: {counts}")
        for name, violations in self.violations.items():
            for event, message in violations[:MAX_EXAMPLE_COUNT]:
                lines.append(f"{name}: {message}: {event.to_json()[:MAX_EXAMPLE_LENGTH]}")
        lines.extend(f"{name}: the record has no event to check" for name in self.list_unchecked_promises())
        return "\n".join([*lines, "PASSED" if self.is_passed() else "FAILED"])


def check_promise(record, name):
    """Yields the results of the check of the promise `name`, and of the assertions that name it."""
    for event in record.select(Kind.ASSERTION):
        if event.details.get("promise", "recovery") == name:
            yield event, None if event.outcome == OK else f"expected that {event.details['expectation']}"
    if name in CHECKS:
        yield from CHECKS[name](record)


def check_record(record):
    report = Report({}, {}, collections.Counter(fault.details["type"] for fault in record.select(Kind.FAULT)))
    for name in PROMISES:
        results = list(check_promise(record, name))
        report.checked_counts[name] = len(results)
        if violations := [(event, message) for event, message in results if message]:
            report.violations[name] = violations
    return report
