"""Creates surplus copies with a drain and a resume, and measures their release."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.faults import FaultCluster
from lib.harness import require, send_request, wait_until


def count_copies(cluster: FaultCluster) -> int:
    return sum(node["blob_count"] for node in cluster.get_json("/v1/nodes")["nodes"])


def load_and_drain(cluster: FaultCluster, blob_count: int, blob_bytes: int) -> None:
    """Stores the blobs and drains node-1. After its resume, the nodes that took its partitions hold surplus copies."""
    url = cluster.get_url("node-1")

    def put_blob(_: int) -> bool:
        content = os.urandom(blob_bytes)
        return any(send_request(url, "POST", "/cas", content).status in (200, 201) for _ in range(4))

    with ThreadPoolExecutor(8) as pool:
        require(all(pool.map(put_blob, range(blob_count))), "setup: a PUT failed")
    wait_until(
        lambda: count_copies(cluster) == 3 * (blob_count + len(cluster.saved_digests)), "setup: each blob has 3 copies"
    )
    cluster.run_operation("drain", "node-1")
    cluster.wait_until_settled()


def count_read_bytes(cluster: FaultCluster) -> dict[str, int]:
    return {
        node["name"]: int(Path(f"/proc/{node['pid']}/io").read_text().split()[1]) for node in cluster.list_running()
    }


def change_settings(cluster: FaultCluster, **settings: str) -> None:
    require(
        cluster.send_admin_request("PATCH", "/v1/settings", settings).status == 200, f"setup: cannot set {settings}"
    )
