"""Promises about what works, and what must not work, during a fault."""

from blackbox.events import JAVA_CLIENT, NOT_FOUND, OK, Kind

MINORITY_PARTITION = "minority_partition"
CLOCK_SKEW = "clock_skew"
FULL_DISK = "full_disk"
STOP_SAFE_NODE = "stop_safe_node"
# A set can lack a cover if a member fails before its restarted peer has synced, which takes this long.
SYNC_SECONDS = 12


def check_read_availability(record):
    reads = [event for event in record.select(Kind.READ) if record.is_saved_before(event)]
    for event in _select_with_single_fault(record, reads):
        yield event, None if event.outcome == OK else "a read failed with at most one faulty process"


def check_write_availability(record):
    writes = [event for event in record.select(Kind.WRITE) if event.details.get("stamp") is None]
    for event in _select_with_single_fault(record, writes):
        has_full_disk = any(fault.details["type"] == FULL_DISK for fault in record.find_faults(event))
        if not (has_full_disk and event.outcome == "NO_SPACE"):
            yield event, None if event.outcome == OK else "a write failed with at most one faulty process"


def check_miss_availability(record):
    written = {event.digest for event in record.select(Kind.WRITE)}
    misses = [event for event in record.select(Kind.READ) if event.digest not in written]
    for event in _select_with_single_fault(record, misses, SYNC_SECONDS):
        yield event, None if event.outcome == NOT_FOUND else "a miss failed with at most one faulty process"


def check_minority_refusals(record):
    """Repeated operations are exempt, since their answer may be that of a request from before the partition."""
    first_attempts = {}
    for event in record.select(Kind.OPERATION):
        first_attempts.setdefault(event.details["request"]["reason"], event)
    changes = [event for event in first_attempts.values() if not event.details["request"].get("dry_run")]
    writes = record.select(Kind.WRITE)
    for partition in _select_partitions(record):
        for event in _select_on_minority_side(record, partition, writes + changes):
            yield event, "the minority side accepted the request" if event.outcome == OK else None


def check_minority_reads(record):
    """Applies to the blobs that are known to have a copy on the minority side, while that side has no other fault."""
    for partition in _select_partitions(record):
        reads = _select_on_minority_side(record, partition, record.exclude_retired_targets(record.select(Kind.READ)))
        present = {event.digest for event in reads if event.outcome == OK} | _find_located_digests(record, partition)
        for event in reads:
            faulty = _collect_targets(fault for fault in record.find_faults(event) if fault is not partition)
            if event.digest in present and faulty.isdisjoint(partition.details["targets"]):
                yield event, None if event.outcome == OK else "the minority side did not serve a blob that it holds"


def _select_with_single_fault(record, events, lookback_seconds=0):
    for event in record.exclude_retired_targets(events):
        faults = record.find_faults(event, lookback_seconds)
        outages = [fault for fault in faults if fault.details["type"] not in (CLOCK_SKEW, FULL_DISK)]
        is_reachable = _collect_targets(outages).isdisjoint((event.target, event.recorder))
        faulty = _collect_targets(fault for fault in outages if fault.details["type"] != STOP_SAFE_NODE)
        if is_reachable and len(faulty) <= 1:
            yield event


def _collect_targets(faults):
    return {name for fault in faults for name in fault.details["targets"]}


def _select_partitions(record):
    return [fault for fault in record.select(Kind.FAULT) if fault.details["type"] == MINORITY_PARTITION]


def _select_on_minority_side(record, partition, events):
    """`details["in_force"]` is the interval in which the partition is certain to have dropped all traffic."""
    start, end = partition.details["in_force"]
    side = set(partition.details["targets"])

    def is_on_side(event):
        if event.recorder in side:
            return event.target in side or event.target == JAVA_CLIENT
        return event.target in side and partition.details.get("reaches_both_sides", False)

    return [
        event
        for event in events
        if start + record.clock_error_seconds < event.start
        and event.end < end - record.clock_error_seconds
        and is_on_side(event)
    ]


def _find_located_digests(record, partition):
    """Returns the blobs that a current replica on the minority side held in the epoch in which the partition began."""
    epoch = record.cluster_timeline.get_max_epoch(partition.details["in_force"][0])
    return {
        event.digest
        for event in record.select(Kind.LOCATE)
        if event.end < partition.start
        and record.cluster_timeline.get_max_epoch(event.start - record.clock_error_seconds) == epoch
        and set(partition.details["targets"]).intersection(event.details["holders"], event.details["current"])
    }
