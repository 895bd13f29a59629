"""Scenarios in which the last copy of a blob is on a stopped, drained or retired node."""

import contextlib

from blackbox.events import NOT_FOUND, OK
from blackbox.local import status
from blackbox.local.directories import copy_directory, restart_on_directory
from blackbox.local.partition import MIXED_SIZES, SMALL_SIZES, Partition


def refuses_retire_of_only_holder(injector):
    with _stop_only_holder(injector) as (partition, blobs, holder_name):
        _expect_retire_refused(injector, holder_name)
        partition.read_blobs(blobs, injector.cluster.list_running_node_names())


def waits_for_failed_only_holder(injector):
    with _stop_only_holder(injector) as (partition, blobs, holder_name), injector.change_settings(repair_delay="1s"):
        injector.wait_for_health([holder_name], "FAILED")
        partition.expect_never_absent(blobs, injector.cluster.list_running_node_names())


def keeps_and_reads_drained_last_holder(injector):
    partition = Partition(injector)
    blobs = partition.save_replicated_blobs(MIXED_SIZES)
    drained_name = partition.replica_names[0]
    injector.wait_for_operation(injector.submit_operation("drain", [drained_name]))
    names = injector.locate_digest(blobs[0].digest)["current"]
    # Repair from the drained node would make its retirement safe.
    with injector.record_fault("kill_holders", names), injector.change_settings(repair_node_rate="0"):
        injector.cluster.kill_processes(names)
        _expect_retire_refused(injector, drained_name)
        injector.expect(
            f"{drained_name} is not safe to stop",
            lambda: not injector.get_node(drained_name)["safe_to_stop"],
            promise="true-status",
        )
        partition.expect_readable(blobs, injector.cluster.list_running_node_names())
        status.expect_true_copy_counts(injector)
        status.expect_valid_advice(injector, names)
        injector.cluster.start_processes(names)


def hands_over_retired_directory(injector):
    cluster, partition = injector.cluster, Partition(injector)
    blobs = partition.save_replicated_blobs(MIXED_SIZES)
    with destroy_nodes(injector, partition.replica_names):
        injector.expect(
            "the lost blobs are absent", lambda: partition.read_blobs(blobs, partition.other_names) == {NOT_FOUND}
        )
    name = partition.replica_names[0]
    cluster.start_processes([name])
    injector.expect(f"{name} exits", lambda: not cluster.is_running(name))
    partition.expect_intact_copies(blobs, partition.other_names, 3)
    partition.expect_readable(blobs, partition.other_names)
    injector.expect(f"{name} stays retired", lambda: injector.get_state(name) == "RETIRED", 0)


@contextlib.contextmanager
def destroy_nodes(injector, names):
    """Kills `names` and declares their loss. After the block, retires them."""
    with injector.record_fault("destroy_nodes", names, faulty_copy_count=len(names)):
        injector.cluster.kill_processes(names)
        injector.wait_for_health(names, "DOWN", "FAILED")
        injector.record_lost_blobs(injector.cluster.list_running_node_names())
        injector.wait_for_operation(injector.submit_operation("declare_loss", names))
        yield
        injector.wait_for_operation(injector.submit_operation("retire", names))


@contextlib.contextmanager
def _stop_only_holder(injector):
    """Two replicas save blobs while the third is cut off. One stops, and the other restarts on an older disk."""
    cluster, partition = injector.cluster, Partition(injector)
    reverted_name, holder_name, isolated_name = partition.replica_names
    with injector.record_fault("old_disk_and_stopped_holder", partition.replica_names, faulty_copy_count=1):
        old_directory = copy_directory(injector, reverted_name)
        # A substitute for a DOWN replica would get a third copy.
        with injector.change_settings(down_timeout="10m"), injector.isolate_minority([isolated_name]):
            blobs = partition.save_blobs(SMALL_SIZES, holder_name)
            cluster.kill_processes([reverted_name, holder_name])
            restart_on_directory(cluster, reverted_name, old_directory)
        injector.wait_until_ready([reverted_name])
        injector.wait_for_health([holder_name], "DOWN", "FAILED")
        injector.wait_for_health([reverted_name, isolated_name], "UP")
        yield partition, blobs, holder_name
        status.expect_failing_check(injector, "NO_COVER")
        status.expect_true_copy_counts(injector)
        status.expect_valid_advice(injector, [holder_name])
        cluster.start_processes([holder_name])


def _expect_retire_refused(injector, name):
    def is_refused():
        return (
            injector.admin.submit_operation(injector.admin.members[0], "retire", [name], is_unsafe=True).outcome != OK
        )

    injector.expect_invariant(f"the retire of the last holder {name} is refused", is_refused, "unsafe-refused")
