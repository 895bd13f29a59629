"""Separate TLS clients read 32 KiB blobs at half of one link's rate, then at 4 times that load for 3 s.

`control` omits the surge. These environment variables override the parameters: CLIENT_COUNT, OPS_PER_S (of each
client), BLOB_BYTES, LINK_RATE, RACK_COUNT, PARTITION_COUNT, RECOVERY_S and TRIGGER: `surge`, or `pause` (all storage
nodes, for 3 s).
"""

import os
import sys
import time

from fleet_clients import Clients
from fleet_cluster import create_fleet, fail_setup
from fleet_load import SERVER_ADDRESS, ClientLink

OPS_PER_S = int(os.environ.get("OPS_PER_S", 2))
BLOB_BYTES = int(os.environ.get("BLOB_BYTES", 32768))
TRIGGER = None if sys.argv[1:] == ["control"] else os.environ.get("TRIGGER", "surge")
WINDOW_S = 10
CHECKED_S = 30
SMALL_CLUSTER = {"rack_count": 4, "partition_count": 256, "client_count": 50, "link_rate": "50mbit"}


def check_recovery(recovery_s: int, rack_count: int, partition_count: int, client_count: int, link_rate: str) -> None:
    """Exits with 1 if an operation fails in the CHECKED_S seconds that begin recovery_s after the trigger."""
    recovery_s = int(os.environ.get("RECOVERY_S", recovery_s))
    client_count = int(os.environ.get("CLIENT_COUNT", client_count))
    link_rate = os.environ.get("LINK_RATE", link_rate)
    with create_fleet(has_tls=True, address=SERVER_ADDRESS) as fleet:
        link = ClientLink()
        fleet.java_options = {"server": "-Xms128m -XX:TieredStopAtLevel=1", "ledger": "-XX:TieredStopAtLevel=1"}
        for rack in range(1, int(os.environ.get("RACK_COUNT", rack_count)) + 1):
            fleet.define_host(f"r{rack:02}", f"rack-{rack}", 2)
        fleet.create_cluster(partition_count=int(os.environ.get("PARTITION_COUNT", partition_count)))
        clients = Clients(fleet, link, read_blob_bytes=BLOB_BYTES)
        clients.start_clients(client_count, 60, OPS_PER_S)
        time.sleep(8)
        link.limit_rate(link_rate)
        baseline = clients.measure_window("before the trigger")
        if baseline["put_failed"] + baseline["get_failed"]:
            fail_setup(f"operations fail before the trigger: {baseline}")
        if TRIGGER == "surge":
            clients.send_command(f"surge {3 * client_count * OPS_PER_S} 3")
        elif TRIGGER == "pause":
            fleet.pause_processes(3, *fleet.nodes_by_host)
        measure_windows(clients, 0, recovery_s)
        windows = measure_windows(clients, recovery_s, recovery_s + CHECKED_S)

    counts = {key: sum(window[key] for window in windows) for key in ("put_ok", "put_failed", "get_ok", "get_failed")}
    has_failures = counts["put_failed"] + counts["get_failed"] > 0
    print(
        f"{'O6 is violated' if has_failures else 'ok'}: {recovery_s} to {recovery_s + CHECKED_S} s after"
        f" trigger={TRIGGER}, {counts}; the {link_rate} link carries {windows[-1]['link_mbit']} Mbit/s, and"
        f" {baseline['link_mbit']} before"
    )
    sys.exit(1 if has_failures else 0)


def measure_windows(clients: Clients, start_s: int, end_s: int) -> list[dict]:
    bounds = [*range(start_s, end_s, WINDOW_S), end_s]
    return [clients.measure_window(f"{lower} to {upper} s", upper - lower) for lower, upper in zip(bounds, bounds[1:])]
