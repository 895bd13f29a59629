"""The faults and scenarios of a local run. Each stays within the documented failure model, and ends recovered."""

import concurrent.futures
import contextlib
import random
import signal
import time

from blackbox.events import OK
from blackbox.local import overlap
from blackbox.local.damage import damage_all_copies, damage_two_copies
from blackbox.local.directories import copy_directory, create_empty_directory, restart_on_directory
from blackbox.local.members import replace_member
from blackbox.local.missed_writes import miss_writes_around_maintenance, write_without_two_replicas
from blackbox.scenarios.partitions import old_ledger_disk_keeps_one_history
from blackbox.workload.blobs import create_blob
from blackbox.workload.operators import select_names

# On both sides of the cluster's down_timeout of 3 s.
OUTAGE_SECONDS = (0.2, 1, 3, 5)
# Above the cluster's repair_delay of 15 s.
LONG_OUTAGE_SECONDS = 20
# Longer than a request's deadline of 5 s, so that refusals arrive during the partition.
PARTITION_SECONDS = 14
BACKUP_AGE_SECONDS = 3
SLOW_REPAIR_RATE = "64KiB"
PAUSED_REPAIR_RATE = "0"
FILLER_BLOB_SIZE = 2 << 20
SHORT_PAUSE_SECONDS = 3
# Above the 5 s over which a node measures its load.
IDLE_SECONDS = 7
SAMPLE_BLOB_COUNT = 200
PARTITION_BLOB_COUNT = 60


def kill_node(injector):
    _kill(injector, "kill_node", [_choose_node(injector)])


def kill_member(injector):
    _kill(injector, "kill_member", [_choose_member(injector)])


def kill_several(injector):
    names = random.sample(injector.list_node_names(), 2) + random.sample(injector.list_member_names(), 2)
    _kill(injector, "kill_several", names)


def kill_cluster(injector):
    with injector.recorder.suspend_operators():
        names = select_names(injector.list_nodes(), "PENDING") + injector.list_node_names()
        _kill(injector, "kill_cluster", injector.list_member_names() + names)


def restart_process(injector):
    names = [random.choice((_choose_node, _choose_member))(injector)]
    with injector.record_fault("restart_process", names):
        injector.restart_processes(names)


def pause_node(injector):
    _pause(injector, "pause_node", _choose_node(injector), random.choice(OUTAGE_SECONDS))


def pause_member(injector):
    _pause(injector, "pause_member", _choose_member(injector), random.choice(OUTAGE_SECONDS))


def silence_node(injector):
    """One replica answers nothing and closes no connection, for longer than repair_delay."""
    _pause(injector, "silence_node", _choose_node(injector), LONG_OUTAGE_SECONDS)


def partition_minority(injector):
    """Cuts off a member and some nodes. Their HTTP ports stay open, and the Java client is with the majority."""
    recorder = injector.recorder
    with contextlib.ExitStack() as stack:
        # `minority-reads` needs blobs that were located in the epoch in which the partition begins.
        with recorder.suspend_operators():
            names = [_choose_member(injector), *random.sample(injector.list_node_names(), random.randint(1, 3))]
            blobs = [
                blob for blob in _sample_saved_blobs(recorder, PARTITION_BLOB_COUNT) if _is_held(injector, blob, names)
            ]
            stack.enter_context(injector.isolate_minority(names))
        end_time = time.monotonic() + PARTITION_SECONDS
        clients = [client for client in recorder.http_clients if client.endpoint.name in names]

        def read_and_write(blob):
            random.choice(clients).read_blob(blob)
            random.choice(clients).write_blob(create_blob())

        with concurrent.futures.ThreadPoolExecutor(PARTITION_BLOB_COUNT) as executor:
            list(executor.map(read_and_write, blobs))
        time.sleep(max(0, end_time - time.monotonic()))
    with injector.record_fault("reconnection", names):
        injector.wait_for_reconnection(names[1:])


def switch_member_build(injector):
    name = _choose_member(injector)
    injector.cluster.switch_installation(name)
    with injector.record_fault("switch_member_build", [name]):
        injector.restart_processes([name])


def wipe_node(injector):
    _replace_directory(injector, "wipe_node", _choose_node(injector), create_empty_directory(injector.cluster))


def wipe_member(injector):
    _replace_directory(injector, "wipe_member", _choose_member(injector), create_empty_directory(injector.cluster))


def restore_node(injector):
    _restore_old_copy(injector, "restore_node", _choose_node(injector))


def restore_member(injector):
    _restore_old_copy(injector, "restore_member", _choose_member(injector))


def spawn_node(injector):
    """Supplies a node for the random operators to add, which lets them retire one."""
    if (
        len(select_names(injector.list_nodes(), "PENDING") + injector.list_node_names())
        <= injector.recorder.min_node_count
    ):
        _start_node(injector)


def replace_node(injector):
    """Adds a node and retires a running one to the end, which the random operators mostly prevent by a cancel."""
    with injector.take_exclusive_control():
        name = _choose_node(injector)
        _add_and_retire(injector, _start_node(injector), name)


def replace_dead_node(injector):
    with injector.take_exclusive_control():
        name = _choose_node(injector)
        new_name = _start_node(injector)
        with injector.record_fault("kill_and_retire", [name]):
            injector.cluster.kill_processes([name])
            _add_and_retire(injector, new_name, name)


def interrupt_drain(injector):
    """Kills the source, a target and the leader in turn, while a drain is cancelled and restarted."""
    with injector.take_exclusive_control():
        nodes = [node for node in injector.list_nodes() if node["state"] == "ACTIVE"]
        source = random.choice(nodes)
        others = [node for node in nodes if node is not source]
        target = next((node for node in others if node["rack"] == source["rack"]), others[0])
        with injector.change_settings(repair_node_rate=SLOW_REPAIR_RATE):
            for get_victim in (lambda: source["name"], lambda: target["name"], injector.get_leader):
                operation_id = injector.submit_operation("drain", [source["name"]])
                _kill_and_cancel(injector, get_victim(), operation_id)
        injector.wait_for_operation(injector.submit_operation("drain", [source["name"]]))
        _kill_with_safe_node(injector, source["name"])


def remove_last_copies(injector):
    """With repair paused, asks to remove holders of a blob that has 3, then 2 and then 1 live copies."""
    with injector.take_exclusive_control():
        blob = create_blob()
        clients = injector.recorder.http_clients
        injector.expect("a write succeeds", lambda: random.choice(clients).write_blob(blob) == OK)
        first, second, third = injector.locate_digest(blob.digest)["current"]

        def submit_unsafe(operation_type, *names):
            member = random.choice(injector.admin.members)
            injector.admin.submit_operation(member, operation_type, list(names), is_unsafe=True)

        with injector.record_fault("kill_holders", [first, second]):
            with injector.change_settings(repair_node_rate=PAUSED_REPAIR_RATE):
                submit_unsafe("maintenance", first, second)
                injector.cluster.kill_processes([first])
                submit_unsafe("maintenance", second)
                injector.cluster.kill_processes([second])
                for operation_type in ("drain", "retire", "maintenance"):
                    submit_unsafe(operation_type, third)
            injector.restart_processes([first, second])


def restart_ledger_in_maintenance(injector):
    with injector.take_exclusive_control():
        name = _choose_node(injector)
        injector.wait_for_operation(injector.submit_operation("maintenance", [name]))
        _kill(injector, "kill_ledger_in_maintenance", injector.list_member_names())
        injector.expect(f"{name} is still in maintenance", lambda: injector.get_state(name) == "MAINTENANCE", 0)
        _kill_with_safe_node(injector, name)


def drain_idle_cluster(injector):
    """Drains in the largest waves, and reads the blobs without the drained node and one more."""
    recorder = injector.recorder
    with injector.take_exclusive_control():
        name, other_name = random.sample(injector.list_node_names(), 2)
        with recorder.suspend_clients():
            time.sleep(IDLE_SECONDS)
            injector.wait_for_operation(injector.submit_operation("drain", [name]))
        clients = [client for client in injector.list_ready_clients() if client.endpoint.name not in (name, other_name)]
        with injector.record_fault("stop_safe_node", [name]), injector.record_fault("kill_node", [other_name]):
            injector.cluster.kill_processes([name, other_name])
            for blob in _sample_saved_blobs(recorder, SAMPLE_BLOB_COUNT):
                random.choice(clients).read_blob(blob)
            injector.restart_processes([name, other_name])


def pause_without_migration(injector):
    with injector.take_exclusive_control():
        epoch = injector.get_fresh("/v1/cluster")["epoch"]
        _pause(injector, "pause_node", _choose_node(injector), SHORT_PAUSE_SECONDS)
        injector.wait_for_full_redundancy()
        entries = injector.get_fresh(f"/v1/history?after_epoch={epoch}")["entries"]
        migrations = [entry for entry in entries if entry["type"] == "failed" or "evacuate" in (entry["reason"] or "")]
        injector.expect(f"a short pause starts no migration, found {migrations}", lambda: not migrations, 0)


def kill_peer_of_safe_node(injector):
    """A node in maintenance is no longer safe to stop once another full copy of one of its partitions is gone."""
    with injector.take_exclusive_control():
        name, peer_name, _ = injector.locate_digest(create_blob().digest)["current"]
        injector.wait_for_operation(injector.submit_operation("maintenance", [name]))

        def is_withdrawn():
            return not next(node for node in injector.list_nodes() if node["name"] == name)["safe_to_stop"]

        with injector.record_fault("kill_node", [peer_name]), injector.change_settings(
            repair_node_rate=PAUSED_REPAIR_RATE
        ):
            injector.cluster.kill_processes([peer_name])
            injector.expect(f"safe_to_stop of {name} is withdrawn", is_withdrawn)
            injector.restart_processes([peer_name])


def fill_drain_target(injector):
    """Fills the nodes before a drain can copy. Needs a small node capacity, and ends the workload."""
    with injector.record_fault("full_disk", []):
        with injector.take_exclusive_control():
            name = _choose_node(injector)
            with injector.change_settings(repair_node_rate=PAUSED_REPAIR_RATE):
                injector.submit_operation("drain", [name])
                injector.expect("a write fails with NO_SPACE", lambda: _write_filler_blobs(injector))
            injector.admin.submit_operation(injector.admin.members[0], "retire", [name])
        _pause(injector, "silence_node", name, LONG_OUTAGE_SECONDS)
        injector.recorder.stop_workload()


def _write_filler_blobs(injector):
    """Returns whether a write failed with NO_SPACE."""
    clients = injector.recorder.http_clients
    return "NO_SPACE" in [client.write_blob(create_blob(FILLER_BLOB_SIZE)) for client in clients]


def _start_node(injector):
    """Returns the name of a new PENDING node."""
    injector.cluster.spawn_process()
    endpoint = injector.cluster.list_nodes()[-1]
    injector.expect(f"{endpoint.name} becomes ready", endpoint.is_ready)
    injector.recorder.start_http_client(endpoint)
    return endpoint.name


def _add_and_retire(injector, added_name, retired_name):
    operation_ids = [
        injector.submit_operation("add", [added_name]),
        injector.submit_operation("retire", [retired_name]),
    ]
    for operation_id in operation_ids:
        injector.wait_for_operation(operation_id)


def _sample_saved_blobs(recorder, max_count):
    return random.sample(recorder.pool.saved, min(max_count, len(recorder.pool.saved)))


def _is_held(injector, blob, names):
    location = injector.admin.locate_blob(random.choice(injector.admin.members), blob)
    return location and not set(names).isdisjoint(location["holders"])


def _choose_node(injector):
    return random.choice(injector.list_node_names())


def _choose_member(injector):
    return random.choice([injector.get_leader(), *injector.list_member_names()])


def _kill(injector, fault_type, names):
    with injector.record_fault(fault_type, names):
        injector.cluster.kill_processes(names)
        time.sleep(random.choice(OUTAGE_SECONDS))
        injector.restart_processes(names)


def _kill_and_cancel(injector, name, operation_id):
    with injector.record_fault("kill_during_drain", [name]):
        injector.cluster.kill_processes([name])
        survivor = next(member for member in injector.admin.members if member.name != name)
        injector.admin.cancel_operation(survivor, operation_id)
        injector.restart_processes([name])


def _kill_with_safe_node(injector, safe_name):
    """With a node stopped that is safe to stop, the cluster must still tolerate one crash."""
    other_name = random.choice([name for name in injector.list_node_names() if name != safe_name])
    with injector.record_fault("stop_safe_node", [safe_name]):
        injector.cluster.kill_processes([safe_name])
        _kill(injector, "kill_node", [other_name])
        injector.restart_processes([safe_name])


def _pause(injector, fault_type, name, duration_seconds):
    with injector.record_fault(fault_type, [name]):
        injector.cluster.send_signal([name], signal.SIGSTOP)
        time.sleep(duration_seconds)
        injector.cluster.send_signal([name], signal.SIGCONT)


def _restore_old_copy(injector, fault_type, name):
    backup_directory = copy_directory(injector, name)
    time.sleep(BACKUP_AGE_SECONDS)
    _replace_directory(injector, fault_type, name, backup_directory)


def _replace_directory(injector, fault_type, name, replacement_directory):
    with injector.record_fault(fault_type, [name], faulty_copy_count=int(name not in injector.list_member_names())):
        restart_on_directory(injector.cluster, name, replacement_directory)


# The weights of a random run.
FAULT_WEIGHTS = {
    kill_node: 8,
    kill_member: 5,
    kill_several: 2,
    kill_cluster: 1,
    restart_process: 2,
    pause_node: 10,
    pause_member: 8,
    silence_node: 1,
    wipe_node: 2,
    wipe_member: 2,
    restore_node: 2,
    restore_member: 2,
    spawn_node: 2,
    replace_node: 1,
    replace_dead_node: 1,
    replace_member: 2,
    interrupt_drain: 1,
    remove_last_copies: 1,
    restart_ledger_in_maintenance: 1,
    drain_idle_cluster: 1,
    pause_without_migration: 1,
    kill_peer_of_safe_node: 1,
    damage_two_copies: 2,
    damage_all_copies: 1,
    overlap.overlap_outages: 6,
    overlap.fill_node: 6,
    overlap.revert_node_disk: 10,
    overlap.corrupt_copies: 6,
    overlap.make_files_unreadable: 6,
}
NETWORK_FAULT_WEIGHTS = {
    partition_minority: 4,
    old_ledger_disk_keeps_one_history: 4,
    overlap.block_rpc_port: 6,
    overlap.duplicate_node: 6,
    overlap.declare_running_node_lost: 6,
}
SECOND_BUILD_FAULT_WEIGHTS = {overlap.switch_node_build: 8, switch_member_build: 8}
UNWEIGHTED_FAULTS = (fill_drain_target, miss_writes_around_maintenance, write_without_two_replicas)
FAULTS_BY_NAME = {
    fault.__name__: fault
    for fault in (*FAULT_WEIGHTS, *NETWORK_FAULT_WEIGHTS, *SECOND_BUILD_FAULT_WEIGHTS, *UNWEIGHTED_FAULTS)
}


def draw_faults(cluster, seed, count):
    """Returns `count` random faults among those that `cluster` supports."""
    weights = FAULT_WEIGHTS | (NETWORK_FAULT_WEIGHTS if cluster.firewall else {})
    weights |= SECOND_BUILD_FAULT_WEIGHTS if cluster.second_installation else {}
    return random.Random(seed).choices(list(weights), list(weights.values()), k=count)
