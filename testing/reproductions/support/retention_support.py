"""Clusters, blobs and measurements that the campaigns about retention share."""

import contextlib
import json
import os
import re
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from lib.harness import compute_digest, log_event, poll_until
from operator_cluster import OperatorCluster, open_cluster, report_violation, require_setup

MIB = 1 << 20
SETTINGS = ["retention_tick=500ms", "undo_period=1s"]
Blobs = list[bytes]


def create_blobs(count: int) -> Blobs:
    return [os.urandom(2_200_000 if index % 50 == 0 else 9000) for index in range(count)]


def list_digests(blobs: Iterable[bytes]) -> list[str]:
    return [compute_digest(blob) for blob in blobs]


def check_promise(holds: object, message: str) -> None:
    if not holds:
        report_violation(message)


def send_puts(cluster: OperatorCluster, prefix: str, blobs: Blobs) -> set[int]:
    def send_put(blob: bytes) -> int:
        return cluster.send_to("node-1", "PUT", f"{prefix}/cas/{compute_digest(blob)}", blob).status

    with ThreadPoolExecutor(8) as pool:
        return set(pool.map(send_put, blobs))


def save_blobs(cluster: OperatorCluster, prefix: str, blobs: Blobs) -> None:
    require_setup(poll_until(lambda: send_puts(cluster, prefix, blobs) <= {200, 201}), f"writes to {prefix!r} failed")


def find_missing(cluster: OperatorCluster, prefix: str, blobs: Blobs) -> Any:
    body = json.dumps({"digests": list_digests(blobs)}).encode()
    return cluster.send_to("node-1", "POST", f"{prefix}/v1/find-missing", body).parse_json()


def create_tls_cluster(
    cluster: OperatorCluster, node_count: int, *settings: str, partition_count: int = 16, capacity: str = "10GiB"
) -> None:
    """Starts a cluster with short ticks, and with a rack for each node, so that any node can be drained."""
    for number in (1, 2, 3):
        cluster.define_member(number)
    for name in cluster.define_nodes(node_count, capacity=capacity):
        cluster.options[name]["rack"] = name
    cluster.enable_tls()
    cluster.create_cluster(0, *SETTINGS, *settings, partition_count=partition_count)


def format_seed(cluster: OperatorCluster, name: str) -> str:
    host, http_port = cluster.get_address(name)
    return f"{host}:{http_port + 1}"


def read_metric(cluster: OperatorCluster, name: str, metric: str) -> float:
    """Returns the sum of the series of epochstore_node_METRIC, or 0 if the node does not answer."""
    text = cluster.send_to(name, "GET", "/metrics").body.decode()
    return sum(map(float, re.findall(rf"^epochstore_node_{metric}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))


def list_files(cluster: OperatorCluster, name: str) -> list[Path]:
    return [Path(parent, file) for parent, _, files in os.walk(cluster.directory / name) for file in files]


def measure_disk_bytes(cluster: OperatorCluster, *names: str) -> int:
    """Returns the space that the file system has allocated to these nodes, or to all."""
    byte_count = 0
    for name in names or cluster.node_names:
        for path in list_files(cluster, name):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
    return byte_count


def run_scenarios(*scenarios: Callable[[OperatorCluster], None]) -> None:
    """Runs those that the command line names, or all, each with a new cluster."""
    names = [scenario.__name__ for scenario in scenarios]
    require_setup(set(sys.argv[1:]) <= set(names), f"unknown scenario in {sys.argv[1:]}, expected any of {names}")
    for scenario in scenarios:
        if scenario.__name__ in (sys.argv[1:] or names):
            with open_cluster() as cluster:
                scenario(cluster)
            log_event(f"ok: {scenario.__name__}")
