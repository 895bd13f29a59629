"""Scenarios in which a node sends heartbeats or is in the map, but lacks blobs."""

import contextlib

from blackbox.local import status
from blackbox.local.partition import SMALL_SIZES, Partition
from blackbox.scenarios.last_holder import destroy_nodes
from blackbox.workload.blobs import create_blob

FREE_BYTES = 32 << 20
FILLER_BLOB_SIZE = 2 << 20


def reports_blocked_rpc_port(injector):
    partition = Partition(injector)
    name, gateway_name, _ = partition.replica_names
    with injector.record_fault("block_rpc_port", [name]):
        with injector.cluster.block_rpc_port(name):
            partition.save_blobs(SMALL_SIZES, gateway_name)
            status.expect_true_copy_counts(injector)
            injector.wait_for_health([name], "DOWN", "FAILED")
            status.expect_valid_advice(injector, [])
        injector.wait_for_reconnection([name])


def counts_no_copy_on_full_node(injector):
    partition = Partition(injector)
    full_name, killed_name, gateway_name = partition.replica_names

    def try_fill_node():
        partition.upload_blobs([create_blob(FILLER_BLOB_SIZE >> shift) for shift in range(12)], gateway_name)
        return any(check["code"] == "NODE_FULL" for check in injector.get_fresh("/v1/cluster")["checks"])

    with injector.record_fault("fill_node", [full_name]), contextlib.ExitStack() as stack:
        # The node must count as a copy again before it fills up.
        with injector.recorder.suspend_clients():
            stack.enter_context(injector.limit_capacity(full_name, FREE_BYTES))
            injector.wait_until_ready([full_name])
            injector.wait_for_full_redundancy()
        injector.expect(f"{full_name} becomes full", try_fill_node)
        partition.save_blobs(SMALL_SIZES[:1] * 200, gateway_name)
        # The counts trail the disks, so further writes would hide an excess.
        with injector.recorder.suspend_clients():
            status.expect_true_copy_counts(injector)
            with injector.record_fault("kill_node", [killed_name]):
                injector.cluster.kill_processes([killed_name])
                injector.wait_for_health([killed_name], "DOWN", "FAILED")
                status.expect_true_copy_counts(injector)
                status.expect_valid_advice(injector, [killed_name])
                injector.cluster.start_processes([killed_name])


def counts_no_copy_of_lost_blobs(injector):
    partition = Partition(injector)
    partition.save_replicated_blobs(SMALL_SIZES[:1] * 200)
    with destroy_nodes(injector, partition.replica_names), injector.recorder.suspend_clients():
        injector.wait_for_full_redundancy()
        status.expect_true_copy_counts(injector)
