"""A namespace that has reached its quota, and repeated writes and checks of its blobs."""
import collections
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from quota_health import is_healthy
from record_cluster import RecordCluster, compute_digest, log_event, poll_until, require

IS_CONTROL = "control" in sys.argv[1:]
NAMESPACE = "show"
PREFIX = f"/ns/{NAMESPACE}"


def submit_change(cluster: RecordCluster, **body: object) -> dict:
    response = cluster.send_request("ledger-1", "POST", "/v1/operations", body)
    require(response.status == 202, f"{body}: {response.status} {response.body[:300]}")
    return response.parse_json()


def send_puts(cluster: RecordCluster, gateway: str, blobs: list[bytes]) -> collections.Counter:
    """Returns the number of answers by status and error code."""

    def send_put(blob: bytes) -> str:
        response = cluster.send_request(gateway, "PUT", f"{PREFIX}/cas/{compute_digest(blob)}", blob, timeout_s=30)
        return f"{response.status} {response.parse_json()['code']}" if response.status >= 400 else str(response.status)

    with ThreadPoolExecutor(64) as pool:
        return collections.Counter(pool.map(send_put, blobs))


def find_missing(cluster: RecordCluster, gateway: str, blobs: list[bytes]) -> dict:
    body = {"digests": list(map(compute_digest, blobs))}
    response = cluster.send_request(gateway, "POST", f"{PREFIX}/v1/find-missing", body, timeout_s=90)
    require(response.status == 200, f"find-missing: {response.status} {response.body[:300]}")
    return response.parse_json()


def fill_namespace(
    cluster: RecordCluster, blob_count: int, blob_size: int, has_quota: bool, **fields: str
) -> list[bytes]:
    """Saves blobs. With has_quota, then sets a quota below their size and waits until new blobs are refused."""
    submit_change(cluster, type="create_namespace", namespace=NAMESPACE, **fields)
    blobs = [os.urandom(blob_size) for _ in range(blob_count)]
    require(poll_until(lambda: set(send_puts(cluster, "node-1", blobs)) <= {"200", "201"}, 60), "the preload failed")
    if has_quota:
        submit_change(
            cluster, type="update_namespace", namespace=NAMESPACE, quota=f"{blob_count * blob_size // 2048}KiB"
        )
        is_refused = poll_until(lambda: "507 QUOTA_EXCEEDED" in send_puts(cluster, "node-1", [os.urandom(100)]), 30)
        require(is_refused, "the namespace is not over its quota")
    require(poll_until(lambda: is_healthy(cluster), 60), "the cluster is not healthy")
    answers = send_puts(cluster, "node-1", blobs[:64])
    require(set(answers) <= {"200", "201"}, f"duplicates in a healthy cluster got {dict(answers)}")
    log_event(f"saved blob_count={blob_count}, has_quota={has_quota}")
    return blobs
