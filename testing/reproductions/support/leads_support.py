"""Functions on top of operator_cluster."""

import collections
import http.client
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import poll_until, require_setup


def count_holders(cluster, digests):
    """Returns the number of blobs for each number of holders that GET /v1/blobs/DIGEST lists."""
    with ThreadPoolExecutor(4) as pool:
        counts = pool.map(lambda digest: len(cluster.get_json(f"/v1/blobs/{digest}").get("holders", [])), digests)
        return dict(sorted(collections.Counter(counts).items()))


def fill_nodes(cluster, names):
    """Writes blobs until each node of names has no free bytes."""
    for size in (60_000, 2000):
        for _ in range(200):
            if not cluster.put_blobs(names[0], 32, size):
                break
    require_setup(
        poll_until(lambda: all(cluster.get_node(name)["free_bytes"] == 0 for name in names), 20),
        f"{names} are not full",
    )


def find_leader(cluster, member=None):
    """Returns the leader's name, as member or any running member reports it."""
    leader_names = []

    def fetch_leader():
        members = cluster.get_json("/v1/ledger/members", member).get("members", [])
        leader_names[:] = [entry["name"] for entry in members if entry["role"].lower() == "leader"]
        return leader_names

    require_setup(poll_until(fetch_leader), "the ledger has no leader")
    return leader_names[0]


def list_history(cluster, member=None):
    return cluster.get_json("/v1/history?limit=100000", member)["entries"]


def advance_epochs(cluster, member, change_count, thread_count=32):
    """Creates change_count epochs by changing maintenance_timeout at member."""

    def send_changes(thread_index):
        connection = http.client.HTTPConnection(*cluster.addresses[member], timeout=30)
        for index in range(thread_index, change_count, thread_count):
            connection.request(
                "PATCH",
                "/v1/settings",
                json.dumps({"maintenance_timeout": f"{4000 + index}s"}).encode(),
                {"Authorization": "Bearer " + cluster.token},
            )
            connection.getresponse().read()

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(send_changes, range(thread_count)))


def get_raft_port(cluster, member):
    return cluster.addresses[member][1] + 2


def set_firewall_rules(rules):
    """Replaces the output rules of the private network namespace that open_cluster has entered."""
    require_setup(os.getpid() == 1, "nft requires the private network namespace")
    commands = [
        "add table ip faults",
        "add chain ip faults output { type filter hook output priority 0; }",
        "flush chain ip faults output",
        *(f"add rule ip faults output {rule}" for rule in rules),
    ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)
