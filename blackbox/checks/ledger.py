"""Promises about epochs, the history and operator requests."""

import collections

from blackbox.checks.record import EpochTimeline, find_last_decisions
from blackbox.events import NO_RESPONSE, OK, Kind

UNDECIDED_OUTCOMES = (NO_RESPONSE, "OUTCOME_UNKNOWN")
IN_SERVICE_DECISIONS = ("add", "resume", "cancel")
# By request type, the last decisions about a node after which the request has nothing to change.
SATISFYING_DECISIONS = {
    "add": IN_SERVICE_DECISIONS,
    "resume": IN_SERVICE_DECISIONS,
    "maintenance": ("maintenance",),
    "drain": ("drain", "retire"),
    "retire": ("retire",),
}


def check_monotonic_epochs(record):
    for reports in record.epoch_reports.values():
        yield from _compare_epochs(record, reports, EpochTimeline(reports))


def check_fresh_answers(record):
    fresh = [event for event in record.select(Kind.STATUS) if event.details["stale"] is False]
    yield from _compare_epochs(record, fresh, record.cluster_timeline)


def check_single_history(record):
    entries_by_epoch = {}
    for event in record.select(Kind.HISTORY, Kind.FINAL_HISTORY):
        violation = None
        for expected_epoch, entry in enumerate(event.details["entries"], event.details["after_epoch"] + 1):
            if entry["epoch"] != expected_epoch:
                violation = f"the history has epoch {entry['epoch']} instead of {expected_epoch}"
            elif entries_by_epoch.setdefault(expected_epoch, entry) != entry:
                violation = f"epoch {expected_epoch} is both {entry} and {entries_by_epoch[expected_epoch]}"
        if event.kind == Kind.FINAL_HISTORY and not event.details["stale"]:
            reported_epoch = record.cluster_timeline.get_max_epoch(event.start - record.clock_error_seconds)
            if len(event.details["entries"]) < reported_epoch:
                violation = f"the history ends before the reported epoch {reported_epoch}"
        yield event, violation


def check_unsafe_requests(record):
    for event in record.select(Kind.OPERATION):
        if event.details["is_unsafe"] and event.outcome in (OK, "UNSAFE"):
            yield event, "an unsafe request was accepted" if event.outcome == OK else None


def check_refusals(record):
    applied_reasons = {entry["reason"] for entry in record.get_final_history()}
    for reason, attempts in _group_attempts(record).items():
        is_dry_run = attempts[0].details["request"].get("dry_run")
        if is_dry_run or not any(event.outcome in (OK, *UNDECIDED_OUTCOMES) for event in attempts):
            yield attempts[0], "a refused request or dry run is in the history" if reason in applied_reasons else None


def check_accepted_requests(record):
    """A request is in the history once, unless earlier decisions had already put all its nodes in that state."""
    history = record.get_final_history()
    for reason, attempts in _group_attempts(record).items():
        event = next((event for event in attempts if event.outcome == OK), None)
        if event is None or event.details["request"].get("dry_run"):
            continue
        request, epoch = event.details["request"], event.details["answer"]["epoch"]
        epochs = [entry["epoch"] for entry in history if (entry["reason"], entry["type"]) == (reason, request["type"])]
        is_kept = epochs == [epoch] or (not epochs and _is_in_effect(request, history[:epoch]))
        yield event, None if is_kept else f"the history has the accepted request at the epochs {epochs}"


def check_idempotency(record):
    for attempts in _group_attempts(record).values():
        ids = [event.details["answer"]["id"] for event in attempts if event.details["answer"]["id"] is not None]
        if len(ids) > 1:
            yield attempts[-1], None if len(set(ids)) == 1 else f"one key created the operations {ids}"


def _compare_epochs(record, events, timeline):
    for event in events:
        earlier_epoch = timeline.get_max_epoch(event.start - record.clock_error_seconds)
        is_kept = event.epoch is not None and event.epoch >= earlier_epoch
        yield event, None if is_kept else f"epoch {event.epoch} was reported after epoch {earlier_epoch}"


def _group_attempts(record):
    attempts_by_reason = collections.defaultdict(list)
    for event in record.select(Kind.OPERATION):
        attempts_by_reason[event.details["request"]["reason"]].append(event)
    return attempts_by_reason


def _is_in_effect(request, history):
    last_types = {name: entry["type"] for name, entry in find_last_decisions(history).items()}
    return all(last_types.get(name) in SATISFYING_DECISIONS[request["type"]] for name in request["nodes"])
