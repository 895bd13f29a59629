"""Functions for scenarios with disk faults, on top of lib.deployment."""

import collections
import concurrent.futures
import contextlib
import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

from lib.deployment import Deployment, run_tool
from lib.harness import LAUNCHER

IS_CONTROL = "control" in sys.argv[1:]
JAVA_OPTIONS = "-Xmx256m -Xms64m -Xmn32m -XX:TieredStopAtLevel=1"
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def limit_compilation(cluster: Deployment) -> None:
    """Makes all defined processes use only the client compiler, which needs less CPU time."""
    for name in cluster.options:
        cluster.environments[name] = {"EPOCHSTORE_JAVA_OPTIONS": JAVA_OPTIONS}


def shut_down_file_system(mount_point: Path) -> None:
    """Discards the unsynced pages and the uncommitted journal of the ext4 file system at mount_point."""
    assert mount_point.is_mount()
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def freeze_file_system(mount_point: Path):
    """Blocks every write to the file system at mount_point, as a stalled disk does."""
    assert mount_point.is_mount()
    run_tool("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_tool("fsfreeze", "--unfreeze", mount_point)


def count_holders(cluster: Deployment, digests: list[str]) -> dict[int, int]:
    """Returns the number of blobs for each number of holders that GET /v1/blobs/DIGEST lists."""
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        counts = pool.map(lambda digest: len(cluster.get_json(f"/v1/blobs/{digest}")["holders"]), digests)
        return dict(sorted(collections.Counter(counts).items()))


class MultiNodeServer:
    """One `epochstore server` whose configuration file has a section for each of several nodes."""

    def __init__(self, cluster: Deployment, names: list[str]) -> None:
        self.cluster = cluster
        self.configuration_path = cluster.directory / "server.conf"
        self.log_path = cluster.directory / "server.log"
        self.write_sections(names)
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                [LAUNCHER, "server", "--config", self.configuration_path],
                stdout=log_file,
                stderr=log_file,
                env=os.environ | {"EPOCHSTORE_JAVA_OPTIONS": "-Xmx512m -Xms64m -Xmn32m -XX:TieredStopAtLevel=1"},
            )
        for name in names:
            cluster.processes[name] = self.process

    def write_sections(self, names: list[str]) -> None:
        sections = []
        for name in names:
            lines = self.cluster.write_configuration(name).read_text().splitlines(keepends=True)
            sections.append(f"[{name}]\n" + "".join(line for line in lines if not line.startswith("name =")))
        self.configuration_path.write_text("\n".join(sections))


def log_history(cluster: Deployment) -> None:
    """Prints the ledger's decisions other than sync reports, and the table of nodes."""
    entries = next(value for value in cluster.get_json("/v1/history").values() if isinstance(value, list))
    for entry in entries:
        if entry["type"] != "sync":
            print(f"  epoch={entry['epoch']} {entry['type']} {entry['nodes']} {entry['reason']}")
    print(cluster.run_cli("node", "list").stdout, flush=True)
