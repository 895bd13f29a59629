"""Builds a partition in which a full holder lacks the blobs of a settled replica set."""

import sys
import time
from typing import NamedTuple

from lib.faults import FaultCluster
from lib.harness import require, wait_until

IS_CONTROL = "control" in sys.argv[1:]


class Roles(NamedTuple):
    drained_name: str  # A DRAINED former holder of all digests.
    peer_name: str  # Holds all digests, and has no link to the ledger.
    stale_name: str  # Is isolated, lacks all digests, and still has a synced epoch.
    successor_name: str  # Has replaced drained_name, and holds all digests.
    substitute_name: str  # Has replaced stale_name, and holds all digests.
    digests: list[str]


def list_current_replicas(cluster: FaultCluster) -> list[str]:
    return cluster.get_json(f"/v1/blobs/{'0' * 64}")["current"]


def set_repair_rate(cluster: FaultCluster, rate: str) -> None:
    response = cluster.send_admin_request("PATCH", "/v1/settings", {"repair_node_rate": rate})
    require(response.status == 200, f"setup: PATCH of repair_node_rate={rate} got {response.status}")


def list_isolation_links(cluster: FaultCluster, name: str) -> list[tuple[list[str], list[str]]]:
    other_names = [other for other in cluster.list_names() + cluster.list_names("ledger") if other != name]
    return [([name], other_names), (other_names, [name])]


def create_stale_holder(cluster: FaultCluster) -> Roles:
    """Drains a replica of partition 0 while another is isolated. Requires 6 nodes and partition_count=2.

    The final repair_node_rate of 32KiB gives the catch-up the duration that it has for a partition of real size.
    """
    drained_name, peer_name, stale_name = list_current_replicas(cluster)
    isolation_links = list_isolation_links(cluster, stale_name)
    cluster.block_links(*isolation_links)
    digests = [digest for digest in cluster.put_blobs(peer_name, 300, 60_000) if digest < "8"]
    drain_id = cluster.start_operation("drain", drained_name)
    wait_until(lambda: drained_name not in list_current_replicas(cluster), "setup: the drain has moved partition 0")
    cluster.wait_for_copies(digests)
    time.sleep(2)
    require(cluster.get_node(stale_name)["health"] == "UP", f"setup: {stale_name} was DOWN too early")
    # peer_name sends no further sync report, so the set of drained_name settles, and the later set of stale_name does
    # not.
    cluster.block_links(*isolation_links, ([peer_name], cluster.list_names("ledger")))
    cluster.wait_for_operation(drain_id)
    successor_name, _, substitute_name = list_current_replicas(cluster)
    require(
        stale_name in cluster.get_json(f"/v1/blobs/{'0' * 64}")["previous"],
        f"setup: the set of {stale_name} has settled",
    )
    set_repair_rate(cluster, "32KiB")
    return Roles(drained_name, peer_name, stale_name, successor_name, substitute_name, digests)


def reconnect_stale_holder(cluster: FaultCluster, roles: Roles) -> None:
    """Returns once stale_name is a current replica. Its link from peer_name, the gateway, stays blocked against
    retransmissions.
    """
    cluster.block_links(([roles.peer_name], [*cluster.list_names("ledger"), roles.stale_name]))
    wait_until(
        lambda: roles.stale_name in list_current_replicas(cluster), f"setup: {roles.stale_name} is a current replica"
    )
