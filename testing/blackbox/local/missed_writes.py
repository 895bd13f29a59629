"""Scenarios in which replicas miss a write, which must still be saved and get its third copy."""

import random

from blackbox.events import OK
from blackbox.workload.blobs import create_blob


def miss_writes_around_maintenance(injector):
    """A blob that a peer missed must get 3 copies during the maintenance, and one that the node missed, after it."""
    with injector.take_exclusive_control():
        earlier_blob = create_blob()
        name, peer_name, _ = injector.locate_digest(earlier_blob.digest)["current"]
        later_blob = injector.expect(
            f"a new blob maps to {name} and {peer_name}", lambda: _try_create_blob(injector, {name, peer_name})
        )
        with injector.record_fault("kill_node", [name]):
            _write_without_replicas(injector, earlier_blob, [name])
            injector.wait_for_operation(injector.submit_operation("maintenance", [name]))
            injector.restart_processes([name])
        with injector.record_fault("kill_node", [peer_name]):
            _write_without_replicas(injector, later_blob, [peer_name])
            injector.restart_processes([peer_name])
        _wait_for_three_copies(injector, later_blob)
        injector.wait_for_operation(injector.submit_operation("resume", [name]))
        _wait_for_three_copies(injector, earlier_blob)


def write_without_two_replicas(injector):
    """A write must succeed on a substitute while two of its replicas stay dead."""
    with injector.take_exclusive_control():
        blob = create_blob()
        names = random.sample(injector.locate_digest(blob.digest)["current"], 2)
        with injector.record_fault("kill_holders", names):
            _write_without_replicas(injector, blob, names)
            injector.restart_processes(names)
        _wait_for_three_copies(injector, blob)


def _try_create_blob(injector, replica_names):
    """Returns a new blob if its current replicas include `replica_names`, or else None."""
    blob = create_blob()
    return blob if replica_names.issubset(injector.locate_digest(blob.digest)["current"]) else None


def _write_without_replicas(injector, blob, names):
    """Kills the nodes in `names`, and repeats the write of `blob` until it succeeds."""
    clients = [client for client in injector.list_ready_clients() if client.endpoint.name not in names]
    injector.cluster.kill_processes(names)
    injector.expect(f"a write succeeds without {names}", lambda: random.choice(clients).write_blob(blob) == OK)


def _wait_for_three_copies(injector, blob):
    injector.expect(f"{blob.digest} has 3 holders", lambda: len(injector.locate_digest(blob.digest)["holders"]) >= 3)
