"""Ordinary work, which must finish with no further command, and the one power loss that needs an operator."""

import concurrent.futures
import shlex

from blackbox.local import status
from blackbox.local.partition import MIXED_SIZES, Partition


def restart_needs_no_operator(injector):
    for name in (injector.list_node_names()[0], injector.get_leader()):
        with injector.record_fault("restart_process", [name]):
            injector.restart_processes([name])
        injector.wait_for_full_redundancy()


def rolling_patch_needs_no_operator(injector):
    """The patch's command only requests each restart, so that the record has the interval of every outage."""
    request_directory = injector.cluster.directory / "restart-requests"
    request_directory.mkdir()
    command = f'touch {shlex.quote(str(request_directory))}/"$EPOCHSTORE_NODES"'
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        patch = executor.submit(injector.run_command, "node", "patch", "--no-reboot", "--command", command)
        for _ in injector.list_node_names():
            path = injector.expect("the patch reaches another node", lambda: next(request_directory.iterdir(), None))
            path.unlink()
            with injector.record_fault("stop_safe_node", [path.name]):
                injector.restart_processes([path.name])
        patch.result()
    injector.expect("all nodes are active", lambda: {node["state"] for node in injector.list_nodes()} == {"ACTIVE"}, 0)


def retire_of_dead_node_needs_no_declaration(injector):
    name = Partition(injector).replica_names[0]
    with injector.record_fault("kill_and_retire", [name], faulty_copy_count=1):
        injector.cluster.kill_processes([name])
        status.follow_advice(injector, "retire", [])


def restart_of_all_processes_needs_no_operator(injector):
    Partition(injector).save_replicated_blobs(MIXED_SIZES)
    names = injector.list_member_names() + injector.list_node_names()
    with injector.record_fault("kill_cluster", names):
        injector.cluster.kill_processes(names)
        injector.cluster.start_processes(names)


def advises_declaration_after_crash_destroys_node(injector):
    """All processes die, and one node never returns. Reads and writes continue before the declaration."""
    partition = Partition(injector)
    dead_name, *peer_names = partition.replica_names
    blobs = partition.save_blobs(MIXED_SIZES, dead_name)
    names = injector.list_member_names() + injector.list_node_names()
    with injector.record_fault("kill_cluster", names, faulty_copy_count=1):
        injector.cluster.kill_processes(names)
        injector.restart_processes([name for name in names if name != dead_name])
        blobs += partition.save_blobs(MIXED_SIZES, peer_names[0])
        partition.expect_readable(blobs, peer_names)
        for subcommand in ("declare-loss", "retire"):
            status.follow_advice(injector, subcommand, [dead_name])
