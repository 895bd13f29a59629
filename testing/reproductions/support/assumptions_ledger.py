"""Functions for scripts that test the ledger's members, on top of lib.deployment."""

import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from lib.deployment import Deployment
from lib.harness import Response, require, wait_until

JAVA_OPTIONS = "-Xmx256m -Xms64m -Xmn32m -XX:TieredStopAtLevel=1"


def create_small_cluster(cluster: Deployment, node_count: int = 3, partition_count: int = 256) -> list[str]:
    node_names = cluster.define_nodes(node_count)
    for name in cluster.options:
        cluster.environments.setdefault(name, {}).setdefault("EPOCHSTORE_JAVA_OPTIONS", JAVA_OPTIONS)
    cluster.create_cluster(partition_count=partition_count)
    return node_names


def get_admin_headers(cluster: Deployment) -> dict[str, str]:
    return {"Authorization": "Bearer " + cluster.token, "Content-Type": "application/json"}


def call_member(
    cluster: Deployment, name: str, method: str, path: str, body: object = None, timeout_s: float = 30
) -> Response:
    return cluster.send_to(
        name, method, path, None if body is None else json.dumps(body).encode(), get_admin_headers(cluster), timeout_s
    )


def list_members(cluster: Deployment, name: str) -> list[dict]:
    response = call_member(cluster, name, "GET", "/v1/ledger/members")
    return response.parse_json()["members"] if response.status == 200 else []


def find_leader(cluster: Deployment, name: str = "ledger-1") -> str:
    def list_leaders() -> list[str]:
        return [member["name"] for member in list_members(cluster, name) if member["role"].lower() == "leader"]

    wait_until(list_leaders, "setup: the ledger has a leader")
    return list_leaders()[0]


def send_requests(cluster: Deployment, name: str, requests: list[tuple[str, str, object]], thread_count: int) -> None:
    """Sends each (method, path, body) to the member, over thread_count persistent connections."""

    def send_share(thread_index: int) -> None:
        connection = http.client.HTTPConnection(urlsplit(cluster.get_url(name)).netloc, timeout=30)
        for method, path, body in requests[thread_index::thread_count]:
            connection.request(
                method, path, None if body is None else json.dumps(body).encode(), get_admin_headers(cluster)
            )
            connection.getresponse().read()
        connection.close()

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(send_share, range(thread_count)))


def get_group_directory(cluster: Deployment, name: str) -> Path:
    return cluster.options[name]["data-dir"] / "raft" / str(cluster.common_options["cluster-id"])


def get_first_log_index(cluster: Deployment, name: str) -> int:
    names = [path.name for path in (get_group_directory(cluster, name) / "current").glob("log_*")]
    return min(int(name.removeprefix("log_").removeprefix("inprogress_").split("-")[0]) for name in names)


def advance_until_purged(cluster: Deployment, leader: str, min_first_index: int = 500) -> None:
    """Changes a setting until the leader has taken a snapshot and purged its log below min_first_index."""
    for batch_index in range(40):
        if get_first_log_index(cluster, leader) >= min_first_index:
            return
        changes = [
            ("PATCH", "/v1/settings?reason=" + "x" * 200, {"repair_delay": f"{1000 + 400 * batch_index + index}s"})
            for index in range(400)
        ]
        send_requests(cluster, leader, changes, 16)
    require(False, f"setup: {leader} has not purged its log after 16000 changes")
