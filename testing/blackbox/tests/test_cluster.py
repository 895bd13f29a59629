"""Tests on a real cluster: a short run passes, and each seeded defect breaks its promise.

`bin/blackbox test` sets EPOCHSTORE_INSTALLATION to the package under test. EPOCHSTORE_BASE_PORT selects the ports.
"""

import contextlib
import os
import pathlib
import shutil
import signal
import tempfile
import unittest
import warnings

from blackbox.checks.promises import check_record
from blackbox.checks.record import Record
from blackbox.events import EventLog, read_events
from blackbox.local import faults
from blackbox.local.cluster import SHORT_RUN_OPTION, LocalCluster
from blackbox.local.run import record_local_run
from blackbox.tests import defective_proxy
from blackbox.workload.blobs import create_blob
from blackbox.workload.recorder import Recorder

REQUEST_INTERVAL_SECONDS = 0.1
BLOB_SIZE = 1000
REVERTING_LAUNCHER = """#!/bin/sh
name=$(basename "$3" .conf)
[ "$1" != server ] || (cd "{directory}" && rm -r "cluster/$name" && cp -a "old/$name" cluster)
exec "{installation}/bin/epochstore" "$@"
"""


class ClusterTestCase(unittest.TestCase):
    """The tests of a subclass share one cluster."""

    @classmethod
    def setUpClass(cls):
        cls.directory = pathlib.Path(cls.enterClassContext(tempfile.TemporaryDirectory())).resolve()
        cls.cluster = LocalCluster(pathlib.Path(os.environ["EPOCHSTORE_INSTALLATION"]), cls.directory / "cluster")
        cls.addClassCleanup(cls.cluster.kill_all)
        cls.cluster.create(int(os.environ.get("EPOCHSTORE_BASE_PORT", 0)), "--nodes", "4", SHORT_RUN_OPTION)

    def setUp(self):
        # A thread's connection is closed by the garbage collector.
        warnings.simplefilter("ignore", ResourceWarning)
        self.record_path = self.directory / f"{self.id()}.jsonl"

    def create_report(self):
        return check_record(Record(read_events([self.record_path])))


class ShortRunTest(ClusterTestCase):
    def test_promises_hold_under_faults(self):
        selected = (faults.kill_node, faults.pause_member, faults.wipe_node, faults.restore_member, faults.kill_cluster)
        record_local_run(self.cluster, selected, self.record_path, REQUEST_INTERVAL_SECONDS)
        report = self.create_report()
        self.assertTrue(report.is_passed(), report.format_text())


class SeededDefectTest(ClusterTestCase):
    def test_acknowledgment_without_storing(self):
        self.assert_detects("durability", node_defect=defective_proxy.acknowledge_without_storing)

    def test_false_not_found(self):
        self.assert_detects("read-after-write", node_defect=defective_proxy.answer_not_found)

    def test_corrupt_content(self):
        self.assert_detects("content", node_defect=defective_proxy.corrupt_content)

    def test_false_saved(self):
        self.assert_detects("no-false-saved", node_defect=defective_proxy.report_all_as_saved)

    def test_unverified_upload(self):
        self.assert_detects("mismatch-refused", node_defect=defective_proxy.acknowledge_without_storing)

    def test_old_epoch(self):
        self.assert_detects("monotonic-epochs", node_defect=defective_proxy.replay_old_epoch)

    def test_missing_fence(self):
        self.assert_detects("fencing", node_defect=defective_proxy.ignore_epoch_stamp)

    def test_refusal_that_takes_effect(self):
        self.assert_detects("refusal-has-no-effect", member_defect=defective_proxy.refuse_but_apply)

    def test_forked_history(self):
        self.assert_detects("single-history", member_defect=defective_proxy.fork_history)

    def assert_detects(self, promise, node_defect=None, member_defect=None):
        with contextlib.ExitStack() as stack:

            def add_defect(endpoints, defect):
                if defect is None:
                    return endpoints
                return [
                    stack.enter_context(defective_proxy.DefectiveProxy(item, defect)).endpoint for item in endpoints
                ]

            log = stack.enter_context(contextlib.closing(EventLog(self.record_path, "test")))
            recorder = Recorder(log, add_defect(self.cluster.list_members(), member_defect), REQUEST_INTERVAL_SECONDS)
            stack.callback(recorder.stop_workload)
            for endpoint in add_defect(self.cluster.list_nodes(), node_defect):
                recorder.start_http_client(endpoint)
            recorder.stop_workload()
            self.send_requests(recorder)
            recorder.record_final_state()
        self.assertIn(promise, self.create_report().violations)

    def send_requests(self, recorder):
        """Sends each kind of request, so that no detection depends on the random workload."""
        for client in recorder.http_clients:
            client.write_blob(blob := create_blob(BLOB_SIZE))
            client.write_blob(create_blob(BLOB_SIZE), stamp=1)
            client.read_blob(blob)
            client.find_missing(blob)
            client.write_mismatched_blob()
        for member, operation_type in zip(recorder.admin.members, ("drain", "resume")):
            recorder.admin.submit_operation(member, operation_type, ["node-1"])


class DefectiveInstallationTest(ClusterTestCase):
    def test_restart_that_loses_recent_writes(self):
        """A copy of the installation reverts the nodes' directories at a restart, as if no write had been fsynced."""
        names = [node.name for node in self.cluster.list_nodes()]
        self.cluster.send_signal(names, signal.SIGSTOP)
        for name in names:
            shutil.copytree(self.cluster.get_data_directory(name), self.directory / "old" / name)
        self.cluster.send_signal(names, signal.SIGCONT)
        installation = shutil.copytree(self.cluster.installation, self.directory / "defective")
        script = REVERTING_LAUNCHER.format(directory=self.directory, installation=self.cluster.installation)
        (installation / "bin" / "epochstore").write_text(script)

        def write_and_restart(injector):
            for client in injector.recorder.http_clients:
                client.write_blob(create_blob(BLOB_SIZE))
            faults.kill_cluster(injector)
            # This skips the wait for a repair that cannot happen.
            injector.recorder.stop_workload()

        cluster = LocalCluster(installation, self.cluster.directory)
        self.addCleanup(cluster.kill_all)
        record_local_run(cluster, [write_and_restart], self.record_path, REQUEST_INTERVAL_SECONDS)
        self.assertIn("durability", self.create_report().violations)
