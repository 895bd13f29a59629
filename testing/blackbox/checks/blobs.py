"""Promises about the content and the copies of blobs."""

from blackbox.checks.record import EpochTimeline
from blackbox.events import NOT_FOUND, OK, WRONG_CONTENT, Kind

MIN_COPY_COUNT = 2
LOAD_VIOLATION_FIELDS = ("wrong_ops", "lost_blobs", "under_replicated_blobs")


def check_durability(record):
    readable = {event.digest for event in record.select(Kind.FINAL_READ) if event.outcome == OK}
    for digest, acknowledgment in record.acknowledgments.items():
        yield acknowledgment, None if digest in readable else "the blob was not readable at the end of the run"


def check_read_after_write(record):
    for event in record.select(Kind.READ, Kind.FINAL_READ, Kind.FIND_MISSING):
        if event.outcome in (OK, NOT_FOUND) and record.is_saved_before(event):
            yield event, "a saved blob was reported as absent" if event.outcome == NOT_FOUND else None


def check_content(record):
    for event in record.select(Kind.WRITE, Kind.READ, Kind.FINAL_READ):
        if event.outcome in (OK, WRONG_CONTENT):
            yield event, "the response does not match the blob" if event.outcome == WRONG_CONTENT else None


def check_no_false_saved(record):
    written = {event.digest for event in record.select(Kind.WRITE)}
    for event in record.select(Kind.FIND_MISSING):
        if event.digest not in written:
            yield event, "a blob that was never written was reported as saved" if event.outcome == OK else None


def check_mismatched_writes(record):
    """A read that returns the mismatched body breaks `content`."""
    for event in record.select(Kind.MISMATCHED_WRITE):
        yield event, "a body that does not match its digest was acknowledged" if event.outcome == OK else None


def check_two_copies(record):
    for event in record.select(Kind.LOCATE):
        lost_count = sum(fault.details.get("faulty_copy_count", 0) for fault in record.find_faults(event))
        copy_count = len({*event.details["holders"], *event.details["unknown"]})
        if record.is_saved_before(event):
            is_kept = copy_count + lost_count >= MIN_COPY_COUNT
            yield event, None if is_kept else f"at most {copy_count} nodes hold the saved blob"


def check_load_answers(record):
    """The load generator's failed operations do not count, since it does not know of the faults."""
    for event in record.select(Kind.LOAD_RESULT):
        counts = {name: event.details[name] for name in LOAD_VIOLATION_FIELDS if event.details[name]}
        yield event, f"the load generator reported {counts}" if counts else None


def check_fencing(record):
    """A write needs 2 replicas at its epoch, so it must fail once fewer than 2 nodes can still be there."""
    writes = record.select(Kind.WRITE)
    node_names = {event.target for event in writes} & record.epoch_reports.keys()
    timelines = [EpochTimeline(record.epoch_reports[name]) for name in node_names]
    for event in writes:
        stamp = event.details.get("stamp")
        if stamp is None or event.details["is_duplicate"]:
            continue
        time = event.start - record.clock_error_seconds
        if sum(timeline.get_max_epoch(time) <= stamp for timeline in timelines) < MIN_COPY_COUNT:
            yield event, f"a write with the stale epoch {stamp} was acknowledged" if event.outcome == OK else None
