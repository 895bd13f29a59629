"""The merged events of a run, indexed for the checks."""

import bisect
import collections
import itertools
import math

from blackbox.events import OK, Kind

DECISION_TYPES = ("add", "resume", "cancel", "maintenance", "drain", "retire")


class EpochTimeline:
    """The highest epoch that a set of events had reported by each time."""

    def __init__(self, events):
        ordered = sorted(events, key=lambda event: event.end)
        self._end_times = [event.end for event in ordered]
        self._max_epochs = list(itertools.accumulate((event.epoch for event in ordered), max))

    def get_max_epoch(self, time):
        index = bisect.bisect_left(self._end_times, time)
        return self._max_epochs[index - 1] if index else 0


class Record:
    """`clock_error_seconds` bounds the difference between the clocks of any two recorders."""

    def __init__(self, events, clock_error_seconds=0.0):
        self.clock_error_seconds = clock_error_seconds
        self._events_by_kind = collections.defaultdict(list)
        self.epoch_reports = collections.defaultdict(list)
        for event in events:
            self._events_by_kind[event.kind].append(event)
            if event.epoch is not None:
                self.epoch_reports[event.target].append(event)
        self.cluster_timeline = EpochTimeline(itertools.chain(*self.epoch_reports.values()))
        self._loss_times = {event.digest: event.start for event in self.select(Kind.LOSS)}
        # By digest, the first acknowledgment that no declared loss follows, and the first that one does.
        self.acknowledgments = {}
        self._revoked_acknowledgments = {}
        for event in sorted(self.select(Kind.WRITE, Kind.FIND_MISSING), key=lambda event: event.end):
            if event.outcome == OK:
                self._get_acknowledgments(event.digest, event.start).setdefault(event.digest, event)

    def select(self, *kinds):
        return [event for kind in kinds for event in self._events_by_kind[kind]]

    def is_saved_before(self, event):
        """Returns whether the blob of `event` was acknowledged before `event` began, and not lost since."""
        acknowledgment = self._get_acknowledgments(event.digest, event.end).get(event.digest)
        if acknowledgment is None:
            return False
        margin = 0 if acknowledgment.recorder == event.recorder else self.clock_error_seconds
        return acknowledgment.end + margin < event.start

    def find_faults(self, event, lookback_seconds=0):
        """Returns the faults that may overlap `event` or the `lookback_seconds` before it."""
        start, end = event.start - self.clock_error_seconds - lookback_seconds, event.end + self.clock_error_seconds
        return [fault for fault in self._events_by_kind[Kind.FAULT] if fault.start <= end and start <= fault.end]

    def exclude_retired_targets(self, events):
        """Drops the requests to a node that end after its retirement may have been committed, since it then exits."""
        fresh = [event for event in self.select(Kind.STATUS) if event.details["stale"] is False]
        retire_times = {}
        for entry in self.get_final_history():
            if entry["type"] == "retire_done":
                last_time = max((event.start for event in fresh if event.epoch < entry["epoch"]), default=-math.inf)
                retire_times.update(dict.fromkeys(entry["nodes"], last_time - self.clock_error_seconds))
        return [event for event in events if event.end < retire_times.get(event.target, math.inf)]

    def get_final_history(self):
        return max((event.details["entries"] for event in self.select(Kind.FINAL_HISTORY)), key=len, default=[])

    def _get_acknowledgments(self, digest, time):
        is_before_loss = time < self._loss_times.get(digest, -math.inf)
        return self._revoked_acknowledgments if is_before_loss else self.acknowledgments
