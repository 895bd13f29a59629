"""Scenarios under a network partition."""

import contextlib
import random

from blackbox.events import OK
from blackbox.local.directories import copy_directory, create_empty_directory, restart_on_directory
from blackbox.local.partition import MIXED_SIZES, SMALL_SIZES, Partition

# Long enough for a leader to step down, or a started member to be admitted, and for the next election.
ELECTION_OBSERVATION_SECONDS = 15


def old_ledger_disk_keeps_one_history(injector):
    """A member with an old disk joins the member and the half of the nodes that have missed the newest epochs."""
    cluster = injector.cluster
    isolated_name, reverted_name = random.sample(injector.list_member_names(), 2)
    node_names = injector.list_node_names()
    side_names = [isolated_name, *random.sample(node_names, len(node_names) // 2)]
    side_members = [cluster.get_endpoint(name) for name in (isolated_name, reverted_name)]
    with injector.record_fault("old_ledger_disk", [*side_names, reverted_name]):
        old_directory = copy_directory(injector, reverted_name)
        with contextlib.ExitStack() as stack:
            with injector.isolate_minority(side_names):
                injector.wait_for_health(side_names[1:], "DOWN", "FAILED")
                for member in injector.admin.members:
                    injector.admin.observe_member(member)
                cluster.kill_processes([reverted_name])
                stack.enter_context(injector.isolate_minority([*side_names, reverted_name]))
            restart_on_directory(cluster, reverted_name, old_directory)
            injector.wait_until_listening(reverted_name)
            injector.expect_invariant(
                "the side that missed the newest epochs gives no fresh answer",
                lambda: not any(injector.admin.observe_member(member) for member in side_members),
                "fresh-answers",
                ELECTION_OBSERVATION_SECONDS,
            )
        injector.wait_for_reconnection(side_names[1:])


def even_split_serves_reads_and_recovers(injector):
    """With 2 of 4 nodes, the ledger's bare majority reaches too few to decide. Each side has a replica."""
    partition = Partition(injector)
    blobs = partition.save_replicated_blobs(MIXED_SIZES)
    node_names = injector.list_node_names()
    side_names = [random.choice(injector.list_member_names()), partition.replica_names[0], *partition.other_names]
    with injector.record_fault("even_split", side_names):
        with injector.isolate_minority(side_names):
            injector.expect_invariant(
                "every node serves the blobs",
                lambda: partition.read_blobs(blobs, node_names) == {OK},
                "minority-reads",
                ELECTION_OBSERVATION_SECONDS,
            )
        injector.wait_for_reconnection(side_names[1:])


def no_stale_miss_after_empty_replacement(injector):
    _replace_isolated_replica(injector, lambda name: create_empty_directory(injector.cluster))


def no_stale_miss_after_clone(injector):
    _replace_isolated_replica(injector, lambda name: copy_directory(injector, name))


def no_stale_miss_after_declared_loss(injector):
    partition = Partition(injector)
    names = partition.replica_names
    earlier_blobs = partition.save_replicated_blobs(SMALL_SIZES)
    with injector.record_fault("declare_running_nodes_lost", names, faulty_copy_count=3):
        with injector.isolate_minority(names):
            injector.wait_for_health(names, "DOWN", "FAILED")
            injector.record_lost_blobs(partition.other_names)
            injector.submit_operation("declare_loss", names)
            partition.expect_never_absent(partition.save_blobs(SMALL_SIZES, partition.other_names[0]), names)
        injector.wait_for_reconnection(names)
        partition.expect_readable(earlier_blobs, partition.other_names, "durability")


def minority_serves_new_client_after_member_restart(injector):
    cluster, partition = injector.cluster, Partition(injector)
    (blob,) = partition.save_replicated_blobs(SMALL_SIZES[:1])
    member, holder_name = injector.admin.members[0], partition.replica_names[0]
    output_path = cluster.directory / "download"
    command = ["get", blob.digest, "-o", output_path, "--url", member.url]
    command += ["--token-file", cluster.get_admin_token_path()]
    with injector.record_fault("restart_in_minority", [member.name, holder_name]):
        with injector.isolate_minority([member.name, holder_name]):
            cluster.kill_processes([member.name])
            cluster.start_processes([member.name])
            injector.wait_until_listening(member.name)
            injector.run_command(*command, promise="minority-reads", side_name=member.name)
            is_equal = output_path.read_bytes() == blob.generate_content()
            injector.expect("`get` writes the blob", lambda: is_equal, 0, "content")
        injector.wait_for_reconnection([holder_name])


def minority_serves_through_wiped_gateway(injector):
    _wipe_gateway_in_minority(injector, can_majority_decide=True)


def even_split_serves_through_wiped_gateway(injector):
    _wipe_gateway_in_minority(injector, can_majority_decide=False)


def _wipe_gateway_in_minority(injector, can_majority_decide):
    """The whole side restarts, so its ledger member has no map to give to the gateway."""
    cluster, partition = injector.cluster, Partition(injector)
    blobs = partition.save_replicated_blobs(MIXED_SIZES)
    holder_name, gateway_name = partition.replica_names[0], partition.other_names[0]
    member_name = injector.list_member_names()[0]
    side_names = [member_name, holder_name, gateway_name]
    with injector.record_fault("wipe_in_minority", side_names, faulty_copy_count=1):
        with injector.isolate_minority(side_names):
            if can_majority_decide:
                injector.wait_for_health(side_names[1:], "DOWN", "FAILED")
            cluster.kill_processes(side_names)
            restart_on_directory(cluster, gateway_name, create_empty_directory(cluster))
            cluster.start_processes([member_name, holder_name])
            partition.expect_readable(blobs, [gateway_name], "minority-reads")
        injector.wait_for_reconnection(side_names[1:])


def _replace_isolated_replica(injector, create_directory):
    """A second process of one name lets the majority save blobs that none of the three isolated replicas sees."""
    partition = Partition(injector)
    names = partition.replica_names
    with injector.record_fault("duplicate_node", names, faulty_copy_count=1):
        directory = create_directory(names[0])
        with injector.isolate_minority(names), injector.cluster.run_duplicate(names[0], directory) as endpoint:
            injector.expect(f"{endpoint.name} becomes ready", endpoint.is_ready)
            client, blob = partition.create_client(endpoint), partition.create_blob(SMALL_SIZES[0])
            injector.expect("a write succeeds on the majority side", lambda: client.write_blob(blob) == OK)
            partition.expect_never_absent([blob], names)
        injector.wait_for_reconnection(names)
