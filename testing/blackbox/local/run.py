"""One local run: injects faults into a cluster under load, and writes the record."""

import contextlib
import sys
import time

from blackbox.events import NOT_FOUND, EventLog
from blackbox.local import status
from blackbox.local.injector import RECOVERY_TIMEOUT_SECONDS, REPLICA_COUNT, AssertionTimeout, Injector
from blackbox.workload.blobs import create_blob
from blackbox.workload.operators import MAINTENANCE_STATES
from blackbox.workload.recorder import Recorder

SECONDS_BETWEEN_FAULTS = 1
ABSENT_BLOB_COUNT = 20


def record_local_run(
    cluster,
    faults,
    record_path,
    request_interval_seconds,
    load=None,
    has_operators=True,
    timeout_seconds=RECOVERY_TIMEOUT_SECONDS,
):
    """Applies each function in `faults` to the running `cluster`, but none after the end of the optional `load`."""
    with contextlib.closing(EventLog(record_path, "local")) as log:
        recorder = Recorder(log, cluster.list_members(), request_interval_seconds)
        injector = Injector(cluster, recorder, timeout_seconds)
        must_recover = False
        try:
            recorder.start_java_client(cluster.installation, cluster.list_seeds())
            for endpoint in cluster.list_nodes():
                recorder.start_http_client(endpoint)
            if load:
                load.wait_for_start()
            if has_operators:
                recorder.start_operators()
            _inject_faults(injector, faults, load)
            # A fault that ends the workload leaves the nodes full.
            must_recover = not recorder.is_stopped()
        except AssertionTimeout as error:
            # With every disk online, the final reads tell a lost blob from an unreachable one.
            names = injector.list_member_names() + [node.name for node in cluster.list_nodes()]
            with injector.record_interval("abort", names, error.event.end):
                cluster.start_processes([name for name in names if not cluster.is_running(name)])
                recorder.stop_workload()
        finally:
            recorder.stop_workload()
        if load:
            # The load requires 3 copies, and a node in maintenance fetches the blobs that it missed only when resumed.
            with contextlib.suppress(AssertionTimeout):
                injector.resume_nodes(MAINTENANCE_STATES)
            load.record_result(log)
        if must_recover:
            with contextlib.suppress(AssertionTimeout):
                _expect_full_recovery(injector)
        recorder.record_final_state(timeout_seconds)


def _inject_faults(injector, faults, load):
    for number, fault in enumerate(faults, 1):
        time.sleep(SECONDS_BETWEEN_FAULTS)
        if load and load.has_ended():
            break
        print(f"{number} {fault.__name__}", file=sys.stderr)
        fault(injector)


def _expect_full_recovery(injector):
    def is_healthy():
        """The machine's free space is not under test. Copies may share a rack only if too few racks are in service."""
        codes = {check["code"] for check in injector.get_fresh("/v1/cluster")["checks"]} - {"NODE_NEARLY_FULL"}
        nodes = injector.list_nodes()
        racks = {node["rack"] for node in nodes if node["state"] == "ACTIVE" and node["health"] == "UP"}
        return not codes or (codes == {"SHARED_RACK"} and len(racks) < REPLICA_COUNT)

    def are_misses_answered():
        clients = injector.list_ready_clients() * ABSENT_BLOB_COUNT
        return all(client.read_blob(create_blob()) == NOT_FOUND for client in clients)

    injector.wait_for_repair()
    injector.expect("no health check fails", is_healthy)
    injector.expect("reads of absent blobs answer not-found", are_misses_answered)
    status.expect_true_copy_counts(injector)
