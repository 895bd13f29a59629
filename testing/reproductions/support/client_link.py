"""A cluster of 6 nodes, and a workstation that reaches it through a router with a rate limit. Each has a network
namespace.
"""

import contextlib
import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from lib.deployment import run_scenario, run_tool
from lib.harness import LAUNCHER, wait_until

CLUSTER_ADDRESS = "10.77.1.2"
QUEUE_LATENCY = "20ms"


class Transfer(NamedTuple):
    exit_code: int
    duration_s: float
    link_bytes: int
    stdout: str
    message: str

    def __str__(self) -> str:
        return f"exit_code={self.exit_code} duration_s={self.duration_s:.1f} link_mb={self.link_bytes / 1e6:.0f} {self.message}"


def create_namespace() -> tuple[int, list[str]]:
    """Returns the PID that holds a new network namespace, and the command prefix that enters it."""
    holder = subprocess.Popen(["unshare", "-n", "sleep", "900"])  # It ends with the PID namespace of run_scenario.
    wait_until(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "the namespace exists"
    )
    return holder.pid, ["nsenter", "-n", "-t", str(holder.pid)]


class Workstation:
    def __init__(self, cluster) -> None:
        self.cluster = cluster
        router_pid, self.router_prefix = create_namespace()
        workstation_pid, self.prefix = create_namespace()
        for subnet, prefix, pid in ((1, [], os.getpid()), (2, self.prefix, workstation_pid)):
            run_tool(
                *self.router_prefix,
                "ip",
                "link",
                "add",
                f"port{subnet}",
                "type",
                "veth",
                "peer",
                "name",
                "eth0",
                "netns",
                pid,
            )
            for side_prefix, device, host in ((self.router_prefix, f"port{subnet}", 1), (prefix, "eth0", 2)):
                run_tool(*side_prefix, "ip", "address", "add", f"10.77.{subnet}.{host}/24", "dev", device)
                run_tool(*side_prefix, "ip", "link", "set", device, "gso_max_segs", "4", "up")
            run_tool(*prefix, "ip", "route", "add", "10.77.0.0/16", "via", f"10.77.{subnet}.1")
        run_tool(
            *self.router_prefix, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"
        )  # Only in the router's namespace.

    def set_link_rate(self, rate_mbit: int) -> None:
        for device in ("port1", "port2"):
            run_tool(
                *self.router_prefix,
                "tc",
                "qdisc",
                "replace",
                "dev",
                device,
                "root",
                "handle",
                "1:",
                "tbf",
                "rate",
                f"{rate_mbit}mbit",
                "burst",
                1000 * rate_mbit,
                "latency",
                QUEUE_LATENCY,
            )

    def count_link_bytes(self) -> int:
        qdiscs = json.loads(run_tool(*self.router_prefix, "tc", "-s", "-j", "qdisc", "show"))
        return sum(qdisc["bytes"] for qdisc in qdiscs if qdisc["kind"] == "tbf")

    def run_program(self, *command) -> Transfer:
        start_bytes, start_s = self.count_link_bytes(), time.monotonic()
        result = subprocess.run([*self.prefix, *map(str, command)], capture_output=True, text=True, timeout=200)
        return Transfer(
            result.returncode,
            time.monotonic() - start_s,
            self.count_link_bytes() - start_bytes,
            result.stdout,
            "".join(result.stderr.splitlines()[-1:])[:140],
        )

    def run_cli(self, command: str, *arguments) -> Transfer:
        return self.run_program(
            LAUNCHER, command, "--seed", f"{CLUSTER_ADDRESS}:{self.cluster.get_port('node-1') + 1}", *arguments
        )

    def create_source(self, file_count: int, file_bytes: int) -> Path:
        directory = self.cluster.directory / "source"
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        for index in range(file_count):
            (directory / f"frame-{index}").write_bytes(os.urandom(file_bytes))
        return directory


@contextlib.contextmanager
def start_workstation():
    with run_scenario() as cluster:
        workstation = Workstation(cluster)
        cluster.define_nodes(6, listen=CLUSTER_ADDRESS, advertise=CLUSTER_ADDRESS, insecure="true")
        cluster.create_cluster(partition_count=64)
        yield workstation
