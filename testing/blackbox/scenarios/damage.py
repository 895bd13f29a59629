"""Scenarios with damaged copies. Where the damage must stay undetected, the scrub is off."""

import contextlib

from blackbox.events import NOT_FOUND
from blackbox.local import status
from blackbox.local.disks import Copy
from blackbox.local.partition import LARGE_SIZES, MIXED_SIZES, SMALL_SIZES, Partition


def upload_replaces_two_corrupt_copies(injector):
    _upload_over_damage(injector, MIXED_SIZES, 2, Copy.corrupt_content)


def upload_replaces_three_corrupt_copies(injector):
    _upload_over_damage(injector, MIXED_SIZES, 3, Copy.corrupt_content)


def upload_replaces_deleted_files(injector):
    _upload_over_damage(injector, LARGE_SIZES, 3, Copy.delete_file)


def retire_preserves_last_intact_copy(injector):
    """The node is drained first, so that no backfill reads the corrupt copies."""
    with _drain_replica(injector) as (partition, blobs, drained_name, current_names):
        partition.damage_copies(blobs, current_names)
        injector.wait_for_operation(injector.submit_operation("retire", [drained_name]))
        partition.expect_intact_copies(blobs, current_names, 3)


def retire_repairs_corrupt_peers(injector):
    partition = Partition(injector)
    retired_name, *peer_names = partition.replica_names
    with injector.record_fault("damage_copies", [], faulty_copy_count=2), injector.change_settings(scrub_rate="0"):
        blobs = partition.save_replicated_blobs(MIXED_SIZES)
        partition.damage_copies(blobs, peer_names)
        injector.wait_for_operation(injector.submit_operation("retire", [retired_name]))
        partition.expect_intact_copies(blobs, injector.list_node_names(), 3)


def release_preserves_last_intact_copy(injector):
    """After a resume, the target of the drain releases the only copy that is not corrupt."""
    with _drain_replica(injector) as (partition, blobs, drained_name, current_names):
        (target_name,) = set(current_names) - set(partition.replica_names)
        partition.damage_copies(blobs, partition.replica_names)
        injector.wait_for_operation(injector.submit_operation("resume", [drained_name]))
        injector.expect(
            f"{target_name} releases the partition",
            lambda: target_name not in injector.locate_digest(blobs[0].digest)["holders"],
        )
        partition.expect_intact_copies(blobs, partition.replica_names, 3)


def reports_corrupt_record_of_two_holders(injector):
    with _restart_with_damage(injector, SMALL_SIZES, 2, Copy.corrupt_content) as (partition, blobs, holder_names):
        partition.upload_blobs(blobs, holder_names[0])


def reports_corrupt_header_of_three_holders(injector):
    _declare_dropped_records(injector, SMALL_SIZES, 3, Copy.corrupt_header)


def reports_deleted_file_of_two_holders(injector):
    _declare_dropped_records(injector, LARGE_SIZES, 2, Copy.delete_file)


def reports_deleted_file_of_three_holders(injector):
    _declare_dropped_records(injector, LARGE_SIZES, 3, Copy.delete_file)


def upload_ends_declared_loss_of_digest(injector):
    partition = Partition(injector)
    intact_name, *damaged_names = names = partition.replica_names
    with injector.record_fault("damage_copies", names, faulty_copy_count=3):
        (blob,) = blobs = partition.save_replicated_blobs(SMALL_SIZES[-1:])
        partition.damage_copies(blobs, names)
        partition.read_blobs(blobs, names)
        injector.record_lost_blobs(names)
        injector.wait_for_operation(injector.submit_operation("declare_loss", [], digests=[blob.digest]))
        injector.expect("the lost blob is absent", lambda: partition.read_blobs(blobs, names) == {NOT_FOUND})
        partition.upload_blobs(blobs, intact_name)
        injector.wait_for_intact_copies(blobs)
        injector.cluster.kill_processes([intact_name])
        partition.damage_copies(blobs, damaged_names)
        partition.expect_never_absent(blobs, damaged_names)
        injector.cluster.start_processes([intact_name])
        injector.wait_for_intact_copies(blobs)


def _upload_over_damage(injector, sizes, damaged_copy_count, damage_copy):
    partition = Partition(injector)
    names = partition.replica_names
    with injector.record_fault("damage_copies", [], damaged_copy_count), injector.change_settings(scrub_rate="0"):
        blobs = partition.save_replicated_blobs(sizes)
        partition.damage_copies(blobs, names[:damaged_copy_count], damage_copy)
        partition.upload_blobs(blobs, names[0])
        partition.expect_intact_copies(blobs, names, 2)
        with injector.record_fault("kill_node", names[-1:]):
            injector.cluster.kill_processes(names[-1:])
            partition.expect_readable(blobs, names[:-1])
            injector.cluster.start_processes(names[-1:])


@contextlib.contextmanager
def _drain_replica(injector):
    """Yields a partition, blobs with 4 copies for the block to corrupt, the drained node and the current replicas."""
    partition = Partition(injector)
    drained_name = partition.replica_names[0]
    with injector.record_fault("damage_copies", [], faulty_copy_count=3), injector.change_settings(scrub_rate="0"):
        blobs = partition.save_replicated_blobs(MIXED_SIZES)
        injector.wait_for_operation(injector.submit_operation("drain", [drained_name]))
        yield partition, blobs, drained_name, injector.locate_digest(blobs[0].digest)["current"]


def _declare_dropped_records(injector, sizes, holder_count, damage_copy):
    """The holders cannot tell which blobs they have lost, so only the advised declaration restores the cover."""
    with _restart_with_damage(injector, sizes, holder_count, damage_copy) as (partition, _, holder_names):
        injector.record_lost_blobs(partition.replica_names)
        status.follow_advice(injector, "declare-loss", holder_names)


@contextlib.contextmanager
def _restart_with_damage(injector, sizes, holder_count, damage_copy):
    """Saves blobs on `holder_count` replicas, and damages every copy while all replicas are stopped."""
    cluster, partition = injector.cluster, Partition(injector)
    names = partition.replica_names
    holder_names = names[:holder_count]
    with injector.record_fault("restart_with_damage", names, faulty_copy_count=holder_count):
        cluster.kill_processes(names[holder_count:])
        blobs = partition.save_blobs(sizes, holder_names[0])
        if holder_names == names:
            injector.wait_for_intact_copies(blobs)
        cluster.kill_processes(holder_names)
        partition.damage_copies(blobs, holder_names, damage_copy)
        injector.restart_processes(names)
        partition.expect_never_absent(blobs, names)
        status.expect_failing_check(injector, "NO_COVER", "BLOBS_UNAVAILABLE")
        status.expect_true_copy_counts(injector)
        status.expect_valid_advice(injector, holder_names)
        yield partition, blobs, holder_names
