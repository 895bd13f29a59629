"""Promises about epochs, the history and operator requests."""

import collections

from blackbox.checks.record import DECISION_TYPES, EpochTimeline
from blackbox.events import NO_RESPONSE, OK, Kind

UNDECIDED_OUTCOMES = (NO_RESPONSE, "OUTCOME_UNKNOWN")
IN_SERVICE_DECISIONS = ("add", "resume")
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
    accepted = _find_accepted_requests(record)
    for reason, attempts in _group_attempts(record).items():
        if (event := accepted.get(reason)) is None:
            continue
        request, epoch = event.details["request"], event.details["answer"]["epoch"]
        epochs = [entry["epoch"] for entry in history if (entry["reason"], entry["type"]) == (reason, request["type"])]
        if epochs:
            is_kept = epochs == [epoch]
        else:
            reported_epoch = record.cluster_timeline.get_max_epoch(attempts[0].start - record.clock_error_seconds)
            is_kept = epoch >= reported_epoch and all(
                _is_in_effect(request["type"], name, history[:epoch], accepted.values()) for name in request["nodes"]
            )
        yield event, None if is_kept else f"the history has the accepted request at the epochs {epochs}"


def check_expected_epochs(record):
    """An accepted request makes the next epoch, or none if it has nothing to change."""
    for event in _find_accepted_requests(record).values():
        expected_epoch, epoch = event.details["request"].get("expected_epoch"), event.details["answer"]["epoch"]
        if expected_epoch is not None:
            is_kept = epoch in (expected_epoch, expected_epoch + 1)
            yield event, None if is_kept else f"a request with expected_epoch={expected_epoch} made epoch {epoch}"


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


def _find_accepted_requests(record):
    """Returns by reason the first successful attempt of each request that is not a dry run."""
    accepted = {}
    for event in record.select(Kind.OPERATION):
        if event.outcome == OK and not event.details["request"].get("dry_run"):
            accepted.setdefault(event.details["request"]["reason"], event)
    return accepted


def _is_in_effect(request_type, name, history, accepted_events):
    """A cancelled removal puts its node in service, whereas a cancelled add or resume has work left."""
    decisions = [entry for entry in history if entry["type"] in DECISION_TYPES and name in entry["nodes"]]
    requests = [entry for entry in decisions if entry["type"] != "cancel"]
    if not requests:
        return False
    satisfying_types = SATISFYING_DECISIONS[request_type]
    is_satisfied = requests[-1]["type"] in satisfying_types
    if decisions[-1]["type"] != "cancel":
        return is_satisfied
    if not is_satisfied:
        return request_type in IN_SERVICE_DECISIONS
    # The cancel changes nothing if a second operation with the same aim has the node.
    first_epoch = max((entry["epoch"] for entry in requests if entry["type"] not in satisfying_types), default=0)
    operation_count = sum(
        event.details["request"]["type"] in satisfying_types
        and name in event.details["request"]["nodes"]
        and first_epoch <= event.details["answer"]["epoch"] < decisions[-1]["epoch"]
        for event in accepted_events
    )
    return operation_count > 1
