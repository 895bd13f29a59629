"""Random faults that overlap on the members of one replica set, while its partition is written and moved.

A component is a context manager of (injector, name), which applies a fault to one process and does not wait for its
recovery. A combination makes at most one member's copies faulty, and so stays within the failure model.
"""

import concurrent.futures
import contextlib
import random
import shutil
import signal
import time

from blackbox.events import OK
from blackbox.local import disks, status
from blackbox.local.directories import copy_directory, create_empty_directory, restart_on_directory
from blackbox.local.partition import Partition
from blackbox.polling import wait_until
from blackbox.workload.blobs import create_blob
from blackbox.workload.http_client import HttpClient

# On both sides of the time in which a set settles, of the epoch lease, and of down_timeout.
STEP_SECONDS = (0, 0.3, 1, 2.5, 4)
MIN_OVERLAP_SECONDS = 1
WRITE_INTERVAL_SECONDS = 0.1
BLOB_SIZE = 500
FREE_BYTES = 1 << 20
MAX_CONCURRENT_REQUEST_COUNT = 64
CORRUPTED_COPY_FRACTION = 0.1
# Another component can prevent the state that one waits for, so this timeout is no failure.
SETUP_TIMEOUT_SECONDS = 10


@contextlib.contextmanager
def _kill_process(injector, name):
    injector.cluster.kill_processes([name])
    yield
    injector.cluster.start_processes([name])


@contextlib.contextmanager
def _restart_process(injector, name):
    injector.cluster.kill_processes([name])
    injector.cluster.start_processes([name])
    yield


@contextlib.contextmanager
def _pause_process(injector, name):
    injector.cluster.send_signal([name], signal.SIGSTOP)
    try:
        yield
    finally:
        injector.cluster.send_signal([name], signal.SIGCONT)


def _isolate_process(injector, name):
    return injector.isolate_minority([name])


@contextlib.contextmanager
def _block_rpc_port(injector, name):
    def is_reported():
        checks = injector.get_fresh("/v1/cluster")["checks"]
        return any(name in check["nodes"] for check in checks) or injector.get_state(name) != "ACTIVE"

    with injector.cluster.block_rpc_port(name):
        if random.random() < 0.7:
            injector.expect(f"a health check names {name}", is_reported, promise="true-status")
        yield


@contextlib.contextmanager
def _fill_disk(injector, name):
    with injector.limit_capacity(name, FREE_BYTES):
        wait_until(lambda: injector.get_node(name).get("full"), SETUP_TIMEOUT_SECONDS)
        yield


def _switch_build(injector, name):
    injector.cluster.switch_installation(name)
    return _restart_process(injector, name)


@contextlib.contextmanager
def _revert_disk(injector, name):
    replacement_directory = _create_old_or_empty_directory(injector, name)
    yield
    restart_on_directory(injector.cluster, name, replacement_directory)


@contextlib.contextmanager
def _corrupt_copies(injector, name):
    for copy in disks.list_intact_copies(injector.cluster.get_data_directory(name)):
        if random.random() < CORRUPTED_COPY_FRACTION:
            # The node may have released the copy since the scan.
            with contextlib.suppress(FileNotFoundError):
                random.choice((copy.corrupt_content, copy.corrupt_header))()
    with _restart_process(injector, name) if random.random() < 0.5 else contextlib.nullcontext():
        yield


def _make_files_unreadable(injector, name):
    return disks.make_files_unreadable(injector.cluster.get_data_directory(name))


@contextlib.contextmanager
def _run_duplicate(injector, name):
    directory = _create_old_or_empty_directory(injector, name)
    with injector.isolate_minority([name]), injector.cluster.run_duplicate(name, directory) as endpoint:
        wait_until(endpoint.is_ready, SETUP_TIMEOUT_SECONDS)
        HttpClient(endpoint, injector.recorder.log, injector.recorder.pool).write_blob(create_blob())
        yield
    shutil.rmtree(directory)


@contextlib.contextmanager
def _declare_loss(injector, name):
    def try_declare():
        member = random.choice(injector.admin.members)
        return injector.admin.submit_operation(member, "declare_loss", [name]).outcome == OK

    with injector.isolate_minority([name]):
        wait_until(try_declare, SETUP_TIMEOUT_SECONDS)
        yield


# Their node sends heartbeats and keeps its data, so no advice may declare it lost.
LOSSLESS_COMPONENTS = (_restart_process, _block_rpc_port, _fill_disk, _switch_build)


def overlap_outages(injector):
    _combine_faults(injector, "overlap_outages", _kill_process)


def block_rpc_port(injector):
    _combine_faults(injector, "block_rpc_port", _block_rpc_port)


def fill_node(injector):
    _combine_faults(injector, "fill_node", _fill_disk)


def switch_node_build(injector):
    _combine_faults(injector, "switch_node_build", _switch_build)


def revert_node_disk(injector):
    _combine_faults(injector, "revert_node_disk", _revert_disk, faulty_copy_count=1)


def corrupt_copies(injector):
    _combine_faults(injector, "corrupt_copies", _corrupt_copies, faulty_copy_count=1, has_undetected_damage=True)


def make_files_unreadable(injector):
    _combine_faults(
        injector, "make_files_unreadable", _make_files_unreadable, faulty_copy_count=1, has_undetected_damage=True
    )


def duplicate_node(injector):
    _combine_faults(injector, "duplicate_node", _run_duplicate, faulty_copy_count=1)


def declare_running_node_lost(injector):
    _combine_faults(injector, "declare_running_node_lost", _declare_loss, faulty_copy_count=1)


def _combine_faults(injector, fault_type, component, faulty_copy_count=0, has_undetected_damage=False):
    """Applies `component` to one replica, and outages to up to two more and a ledger member, in any order."""
    partition = Partition(injector)
    name, *peer_names = partition.replica_names
    outages = [_kill_process, _restart_process, _pause_process] + [_isolate_process] * bool(injector.cluster.firewall)
    outage_names = peer_names[: random.choice((0, 1, 2, 2))]
    outage_names += random.sample(injector.list_member_names(), random.choice((0, 0, 1)))
    components = {name: component} | {outage_name: random.choice(outages) for outage_name in outage_names}
    names = list(components)
    with injector.record_fault(fault_type, names, faulty_copy_count) as details, contextlib.ExitStack() as stack:
        details["components"] = {name: component.__name__ for name, component in components.items()}
        if has_undetected_damage:
            stack.enter_context(injector.change_settings(scrub_rate="0"))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(MAX_CONCURRENT_REQUEST_COUNT))
        if operation_type := random.choice((None, "drain", "maintenance")):
            moved_names = [random.choice(partition.replica_names)]
            injector.admin.submit_operation(random.choice(injector.admin.members), operation_type, moved_names)
        component_stacks = [stack.enter_context(contextlib.ExitStack()) for _ in names]
        for component_stack, name in zip(component_stacks, random.sample(names, len(names))):
            component_stack.enter_context(components[name](injector, name))
            _load_partition(injector, partition, executor, random.choice(STEP_SECONDS))
        _load_partition(injector, partition, executor, MIN_OVERLAP_SECONDS)
        if not has_undetected_damage:
            status.expect_true_copy_counts(injector)
        status.expect_valid_advice(injector, [name for name in names if components[name] not in LOSSLESS_COMPONENTS])
        for component_stack in random.sample(component_stacks, len(names)):
            component_stack.close()
            _load_partition(injector, partition, executor, random.choice(STEP_SECONDS))


def _load_partition(injector, partition, executor, duration_seconds):
    """Starts requests at a fixed rate, so that those which a fault blocks do not delay the others."""
    clients, pool = injector.recorder.http_clients, injector.recorder.pool
    for _ in range(round(duration_seconds / WRITE_INTERVAL_SECONDS)):
        executor.submit(random.choice(clients).write_blob, partition.create_blob(BLOB_SIZE))
        executor.submit(random.choice(clients).read_blob, pool.choose_saved() or create_blob())
        time.sleep(WRITE_INTERVAL_SECONDS)


def _create_old_or_empty_directory(injector, name):
    return copy_directory(injector, name) if random.random() < 0.7 else create_empty_directory(injector.cluster)
