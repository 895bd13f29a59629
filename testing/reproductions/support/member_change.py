"""Replaces a ledger member while another is cut off."""
from concurrent.futures import ThreadPoolExecutor

from record_cluster import RecordCluster, poll_until, require


def list_members(cluster: RecordCluster, name: str) -> dict[str, str]:
    """Returns each member's role, as `name` knows it."""
    response = cluster.send_request(name, "GET", "/v1/ledger/members")
    members = response.parse_json()["members"] if response.status == 200 else []
    return {member["name"]: member["role"] for member in members}


def find_leader(cluster: RecordCluster, name: str) -> str | None:
    return next((member for member, role in list_members(cluster, name).items() if role == "leader"), None)


def change_setting(cluster: RecordCluster, name: str) -> int:
    return cluster.send_request(name, "PATCH", "/v1/settings", {"repair_delay": "11m"}).status


def request_replacement(cluster: RecordCluster, isolates_leader: bool) -> tuple[str, str, str]:
    """Starts a cluster, and has ledger-4 replace a member. Returns the isolated, the kept and the removed one."""
    cluster.define_nodes(4, 4, 4)
    cluster.create_cluster(partition_count=16)
    leader = find_leader(cluster, "ledger-1")
    followers = [name for name in cluster.members if name != leader]
    isolated, kept, removed = (leader, *followers) if isolates_leader else (followers[0], leader, followers[1])
    cluster.launch_processes("ledger-4")
    require(poll_until(lambda: "is listening" in cluster.read_log("ledger-4"), 60), "ledger-4 does not start")

    others = [kept, removed, "ledger-4", *cluster.racks]
    cluster.block_links(([isolated], others), (others, [isolated]))
    with ThreadPoolExecutor() as pool:
        pool.submit(change_setting, cluster, isolated)  # A leader appends a barrier, which cannot commit.
        require(poll_until(lambda: change_setting(cluster, kept) == 200, 60), "the majority accepts no change")
    body = {"add": [cluster.format_member("ledger-4")], "remove": [removed]}
    response = cluster.send_request(kept, "POST", "/v1/ledger/members", body, timeout_s=70)
    require(response.status in (200, 504), f"the change of members got {response.status} {response.body}")
    return isolated, kept, removed
