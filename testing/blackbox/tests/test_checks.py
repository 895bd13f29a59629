"""Each check gets a record that keeps its promise, and one that differs only in breaking it."""

import pathlib
import re
import tempfile
import unittest

from blackbox.checks.promises import PROMISES, check_promise, check_record
from blackbox.checks.record import Record
from blackbox.events import NO_RESPONSE, NOT_FOUND, OK, WRONG_CONTENT, Event, EventLog, Kind, read_events
from blackbox.local.faults import FAULTS_BY_NAME
from blackbox.scenarios.catalog import SCENARIOS

DOCUMENT_PATH = pathlib.Path(__file__).parents[3] / "docs" / "black-box-check.md"
UNAVAILABLE = "UNAVAILABLE"


def create_event(kind, start, outcome=OK, target="node-1", epoch=None, digest="a", recorder="client", **details):
    """Returns an event that lasts 1 s."""
    return Event(kind, start, start + 1, recorder, target, outcome, epoch, digest, details)


def create_fault(fault_type, *targets, **details):
    return Event(Kind.FAULT, 10, 20, details={"type": fault_type, "targets": targets, "in_force": [11, 19]} | details)


def create_history(start, *reasons, first_epoch=1, nodes=(), entry_type="drain"):
    entries = [
        {"epoch": epoch, "type": entry_type, "reason": text, "nodes": nodes}
        for epoch, text in enumerate(reasons, first_epoch)
    ]
    return create_event(Kind.FINAL_HISTORY, start, entries=entries, after_epoch=0, stale=False)


def create_decisions(*entry_types):
    """Returns a history of decisions about node-2. The reason of each is its epoch."""
    entries = [
        {"epoch": epoch, "type": entry_type, "reason": str(epoch), "nodes": ["node-2"]}
        for epoch, entry_type in enumerate(entry_types, 1)
    ]
    return create_event(Kind.FINAL_HISTORY, 5, entries=entries, after_epoch=0, stale=False)


def create_operation(start, outcome, is_unsafe=False, operation_id=1, epoch=1, **fields):
    request = {"type": "drain", "nodes": ["node-2"], "reason": "r", **fields}
    answer = {"id": operation_id, "epoch": epoch}
    return create_event(Kind.OPERATION, start, outcome, "ledger-1", request=request, is_unsafe=is_unsafe, answer=answer)


WRITE = create_event(Kind.WRITE, 0, is_duplicate=False)
PARTITION = create_fault("minority_partition", "client", "node-1", "ledger-1")


class CheckTest(unittest.TestCase):
    def assert_distinguishes(self, promise, common, kept, broken, clock_error_seconds=0):
        for events, is_broken in ((kept, False), (broken, True)):
            record = Record(sorted(common + events, key=lambda event: event.start), clock_error_seconds)
            self.assertEqual(is_broken, any(message for _, message in check_promise(record, promise)), events)

    def test_acknowledged_blob_needs_a_final_read(self):
        self.assert_distinguishes("durability", [WRITE], [create_event(Kind.FINAL_READ, 5)], [])

    def test_find_missing_acknowledges_a_blob(self):
        kept, broken = ([create_event(Kind.FIND_MISSING, 2, outcome)] for outcome in (NOT_FOUND, OK))
        self.assert_distinguishes("durability", [create_event(Kind.WRITE, 0, UNAVAILABLE)], kept, broken)

    def test_not_found_is_allowed_only_before_the_acknowledgment(self):
        kept, broken = ([create_event(Kind.READ, start, NOT_FOUND)] for start in (0.5, 1.1))
        self.assert_distinguishes("read-after-write", [WRITE], kept, broken)

    def test_clock_error_applies_only_between_recorders(self):
        kept, broken = ([create_event(Kind.READ, 1.1, NOT_FOUND, recorder=name)] for name in ("other", "client"))
        self.assert_distinguishes("read-after-write", [WRITE], kept, broken, clock_error_seconds=0.5)

    def test_declared_loss_excuses_only_later_reads(self):
        kept, broken = ([create_event(Kind.READ, start, NOT_FOUND)] for start in (6, 2))
        self.assert_distinguishes("read-after-write", [WRITE, create_event(Kind.LOSS, 5)], kept, broken)

    def test_declared_loss_excuses_only_its_blob(self):
        kept, broken = ([create_event(Kind.LOSS, 5, digest=digest)] for digest in "ab")
        self.assert_distinguishes("durability", [WRITE], kept, broken)

    def test_upload_ends_declared_loss(self):
        common = [WRITE, create_event(Kind.LOSS, 2), create_event(Kind.FINAL_READ, 8, NOT_FOUND)]
        for promise in ("read-after-write", "durability"):
            self.assert_distinguishes(promise, common, [], [create_event(Kind.WRITE, 5)])

    def test_wrong_content(self):
        kept, broken = ([create_event(Kind.READ, 2, outcome)] for outcome in (OK, WRONG_CONTENT))
        self.assert_distinguishes("content", [], kept, broken)

    def test_unwritten_blob_is_not_saved(self):
        self.assert_distinguishes("no-false-saved", [create_event(Kind.FIND_MISSING, 2)], [WRITE], [])

    def test_mismatched_upload_is_refused(self):
        kept, broken = ([create_event(Kind.MISMATCHED_WRITE, 0, outcome)] for outcome in ("DIGEST_MISMATCH", OK))
        self.assert_distinguishes("mismatch-refused", [], kept, broken)

    def test_failed_operations_of_the_load_do_not_count(self):
        counts = {"failed_ops": 1, "wrong_ops": 0, "lost_blobs": 0, "under_replicated_blobs": 0}
        for name in ("wrong_ops", "lost_blobs", "under_replicated_blobs"):
            kept, broken = ([create_event(Kind.LOAD_RESULT, 0, **(counts | {name: count}))] for count in (0, 1))
            self.assert_distinguishes("load-answers", [], kept, broken)

    def test_only_a_lost_disk_excuses_a_single_copy(self):
        common = [WRITE, create_event(Kind.LOCATE, 12, holders=["node-1"], unknown=[])]
        kept, broken = ([create_fault("restart", "node-2", faulty_copy_count=count)] for count in (1, 0))
        self.assert_distinguishes("two-copies", common, kept, broken)

    def test_stale_write_is_refused(self):
        common = [create_event(Kind.WRITE, 0, target=name, epoch=5) for name in ("node-1", "node-2")]
        kept, broken = ([create_event(Kind.WRITE, 2, stamp=stamp, is_duplicate=False)] for stamp in (5, 4))
        self.assert_distinguishes("fencing", common, kept, broken)

    def test_only_concurrent_epochs_may_be_reordered(self):
        kept, broken = ([create_event(Kind.READ, start, epoch=4)] for start in (0.5, 2))
        self.assert_distinguishes("monotonic-epochs", [create_event(Kind.READ, 0, epoch=5)], kept, broken)

    def test_fresh_answer_includes_the_epochs_of_other_processes(self):
        kept, broken = (
            [create_event(Kind.STATUS, 2, target="ledger-1", epoch=4, stale=is_stale)] for is_stale in (True, False)
        )
        self.assert_distinguishes("fresh-answers", [create_event(Kind.READ, 0, epoch=5)], kept, broken)

    def test_history_does_not_fork(self):
        kept, broken = ([create_history(2, "x", reason)] for reason in "yz")
        self.assert_distinguishes("single-history", [create_history(0, "x", "y")], kept, broken)

    def test_history_has_no_gap(self):
        kept, broken = ([create_history(2, "x", first_epoch=epoch)] for epoch in (1, 2))
        self.assert_distinguishes("single-history", [], kept, broken)

    def test_history_reaches_every_reported_epoch(self):
        common = [create_event(Kind.READ, 0, epoch=2)]
        self.assert_distinguishes("single-history", common, [create_history(2, "x", "y")], [create_history(2, "x")])

    def test_unsafe_request_is_refused(self):
        kept, broken = ([create_operation(0, outcome, is_unsafe=True)] for outcome in ("UNSAFE", OK))
        self.assert_distinguishes("unsafe-refused", [], kept, broken)

    def test_only_an_undecided_request_may_take_effect(self):
        for operation in (create_operation(0, "NO_QUORUM"), create_operation(0, OK, dry_run=True)):
            kept = [create_operation(0, NO_RESPONSE)]
            self.assert_distinguishes("refusal-has-no-effect", [create_history(5, "r")], kept, [operation])

    def test_accepted_request_takes_effect_once(self):
        for history in (create_history(5, "x"), create_history(5, "r", "r")):
            kept = [create_history(5, "r")]
            self.assert_distinguishes("accepted-in-history", [create_operation(0, OK)], kept, [history])

    def test_request_needs_no_epoch_if_its_nodes_are_in_that_state(self):
        kept, broken = ([create_history(5, "x", nodes=[name])] for name in ("node-2", "node-3"))
        self.assert_distinguishes("accepted-in-history", [create_operation(0, OK)], kept, broken)

    def test_only_a_cancelled_removal_leaves_a_resume_nothing_to_change(self):
        kept, broken = ([create_decisions(entry_type, "cancel")] for entry_type in ("drain", "resume"))
        self.assert_distinguishes(
            "accepted-in-history", [create_operation(0, OK, epoch=2, type="resume")], kept, broken
        )

    def test_second_operation_outlasts_a_cancel(self):
        common = [create_decisions("drain", "cancel"), create_operation(0, OK, reason="1")]
        common.append(create_operation(2, OK, epoch=2))
        self.assert_distinguishes("accepted-in-history", common, [create_operation(1, OK, reason="repeat")], [])

    def test_request_without_an_epoch_is_judged_at_a_current_epoch(self):
        common = [create_decisions("drain", "resume"), create_operation(2, OK)]
        kept, broken = ([create_event(Kind.READ, 0, epoch=epoch)] for epoch in (1, 2))
        self.assert_distinguishes("accepted-in-history", common, kept, broken)

    def test_request_applies_only_at_its_expected_epoch(self):
        kept, broken = ([create_operation(0, OK, epoch=epoch, expected_epoch=4)] for epoch in (5, 6))
        self.assert_distinguishes("expected-epoch", [], kept, broken)

    def test_repeat_returns_the_first_operation(self):
        kept, broken = ([create_operation(2, OK, operation_id=operation_id)] for operation_id in (1, 2))
        self.assert_distinguishes("idempotency", [create_operation(0, OK)], kept, broken)

    def test_single_fault_excuses_no_failure_on_another_node(self):
        for promise, kind in (("read-availability", Kind.READ), ("write-availability", Kind.WRITE)):
            common, broken = [WRITE, create_event(kind, 12, UNAVAILABLE)], [create_fault("kill_node", "node-2")]
            self.assert_distinguishes(promise, common, [create_fault("kill_node", "node-1")], broken)
            self.assert_distinguishes(promise, common, [create_fault("kill_several", "node-2", "node-3")], broken)

    def test_only_a_recent_second_fault_excuses_a_failed_miss(self):
        common = [create_fault("kill_node", "node-2")]
        common.append(Event(Kind.FAULT, 21, 60, details={"type": "kill_node", "targets": ["node-3"]}))
        kept, broken = ([create_event(Kind.READ, start, UNAVAILABLE)] for start in (25, 40))
        self.assert_distinguishes("miss-availability", common, kept, broken)

    def test_full_disk_excuses_only_no_space(self):
        kept, broken = ([create_event(Kind.WRITE, 12, outcome)] for outcome in ("NO_SPACE", UNAVAILABLE))
        self.assert_distinguishes("write-availability", [create_fault("full_disk")], kept, broken)

    def test_minority_refuses_duplicate_writes(self):
        kept, broken = ([create_event(Kind.WRITE, 12, outcome, is_duplicate=True)] for outcome in ("NO_QUORUM", OK))
        self.assert_distinguishes("minority-refuses", [PARTITION], kept, broken)

    def test_only_a_retired_node_may_stay_down(self):
        common = [WRITE, create_event(Kind.READ, 2, NO_RESPONSE)]
        entry_types = ("retire_done", "retire")
        kept, broken = ([create_history(5, "r", nodes=["node-1"], entry_type=name)] for name in entry_types)
        self.assert_distinguishes("read-availability", common, kept, broken)

    def test_retiring_node_serves_until_it_is_retired(self):
        history = create_history(9, "r", first_epoch=2, nodes=["node-1"], entry_type="retire_done")
        common = [WRITE, history, create_event(Kind.STATUS, 5, target="ledger-1", epoch=1, stale=False)]
        kept, broken = ([create_event(Kind.READ, start, NO_RESPONSE)] for start in (6, 2))
        self.assert_distinguishes("read-availability", common, kept, broken)

    def test_minority_refuses_writes(self):
        kept, broken = ([create_event(Kind.WRITE, start)] for start in (18.5, 12))
        self.assert_distinguishes("minority-refuses", [PARTITION], kept, broken)

    def test_recorder_that_reaches_both_sides_checks_only_the_minority(self):
        partition = create_fault("minority_partition", "node-1", "ledger-1")
        partition.details["reaches_both_sides"] = True
        kept, broken = ([create_event(Kind.WRITE, 12, target=name)] for name in ("node-2", "node-1"))
        self.assert_distinguishes("minority-refuses", [partition], kept, broken)

    def test_minority_refuses_changes(self):
        kept, broken = ([create_operation(12, outcome)] for outcome in ("NO_QUORUM", OK))
        self.assert_distinguishes("minority-refuses", [PARTITION], kept, broken)

    def test_minority_serves_the_blobs_that_it_holds(self):
        common = [PARTITION, WRITE, create_event(Kind.READ, 12, UNAVAILABLE)]
        kept, broken = ([create_event(Kind.LOCATE, 2, holders=[name], current=[name])] for name in ("node-2", "node-1"))
        self.assert_distinguishes("minority-reads", common, kept, broken)

    def test_failed_assertion(self):
        kept, broken = ([create_event(Kind.ASSERTION, 0, outcome, expectation="x")] for outcome in (OK, "TIMEOUT"))
        self.assert_distinguishes("recovery", [], kept, broken)

    def test_assertion_counts_for_its_promise(self):
        kept, broken = (
            [create_event(Kind.ASSERTION, 0, "TIMEOUT", expectation="x", promise=name)]
            for name in ("recovery", "true-status")
        )
        self.assert_distinguishes("true-status", [], kept, broken)

    def test_empty_record_does_not_pass(self):
        self.assertFalse(check_record(Record([])).is_passed())

    def test_document_lists_every_promise(self):
        text = DOCUMENT_PATH.read_text(encoding="utf-8")
        section = text.split("## Promises")[1].split("\n## ")[0]
        self.assertEqual(list(PROMISES), re.findall(r"^\| `([a-z-]+)` \|", section, re.MULTILINE))

    def test_document_lists_every_scenario_and_fault(self):
        text = DOCUMENT_PATH.read_text(encoding="utf-8")
        self.assertEqual([], [name for name in (*SCENARIOS, *FAULTS_BY_NAME) if f"`{name}`" not in text])


class EventLogTest(unittest.TestCase):
    def setUp(self):
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_merges_files_by_start_time(self):
        events = []
        for name, start in (("first", 2), ("second", 1)):
            log = EventLog(self.directory / name, name)
            events.append(log.append(Kind.READ, start, epoch=3, details={"method": "GET"}))
            log.close()
        self.assertEqual(events[::-1], read_events(sorted(self.directory.iterdir())))

    def test_refuses_another_format_version(self):
        path = self.directory / "record"
        path.write_text('{"format_version": 2}\n')
        with self.assertRaisesRegex(ValueError, "format_version 1"):
            read_events([path])
