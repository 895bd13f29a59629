"""The removal of node-1 of 4 while the copies on node-2 are corrupt and unread."""

import sys

from known_support import IS_CONTROL
from lib.faults import FaultCluster, poll_until
from lib.harness import require


def check_safe_to_stop(cluster: FaultCluster, operation_type: str) -> None:
    digests = cluster.put_blobs("node-1", 100)
    cluster.wait_for_copies(digests)
    cluster.wait_until_settled()
    digests = [digest for digest in digests if cluster.list_intact_holders(digest) == ["node-1", "node-2", "node-3"]]
    require(digests, "setup: no blob is on node-1, node-2 and node-3")
    for digest in [] if IS_CONTROL else digests:
        cluster.corrupt_copy("node-2", digest)
    if cluster.submit_operation(operation_type, "node-1").status != 202 or not poll_until(
        lambda: cluster.get_node("node-1")["safe_to_stop"], 60
    ):
        require(not IS_CONTROL, "setup: node-1 is not safe to stop in the control")
        sys.exit(0)
    copy_counts = cluster.count_intact_copies(digests, ["node-2", "node-3", "node-4"])
    print(f"safe_to_stop=true; blobs by intact copies on the other nodes {copy_counts}; {cluster.describe_status()}")
    cluster.kill_processes("node-1", "node-3")
    statuses = cluster.count_read_statuses("node-4", digests)
    print(f"GET after node-1 was stopped and node-3 crashed: {statuses}")
    require(
        min(copy_counts) >= 2,
        (
            f"B5 violated: safe_to_stop=true with blobs by remaining intact copies {copy_counts}, expected 2; GET after"
            f" one crash {statuses}"
        ),
    )
