"""Commands, backup directories and disks, for the cases about `renew`, `mirror` and the clients."""

import contextlib
import ctypes
import importlib
import os
import select
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lib.harness import LAUNCHER, Response, compute_digest, run_tool
from operator_cluster import OperatorCluster, log_event, open_cluster, require_setup

IS_CONTROL = "control" in sys.argv[1:]
SHORT_PERIODS = ["retention_tick=500ms", "undo_period=1s"]
MIB = 1 << 20
IN_OPEN = 0x20


@contextlib.contextmanager
def open_small_cluster() -> Iterator[OperatorCluster]:
    """Yields a cluster with one ledger member, which is defined but not started."""
    with open_cluster() as cluster:
        cluster.define_member(1)
        try:
            yield cluster
        finally:
            # The deletion of the directory does not detect the bind mount of attach_disk.
            subprocess.run(["umount", cluster.directory / "backup"], capture_output=True)


def create_namespace(cluster: OperatorCluster, name: str, **limits: str) -> None:
    request = {"type": "create_namespace", "namespace": name, **limits}
    status, operation = cluster.send_change("POST", "/v1/operations", request)
    require_setup(status in (200, 202), f"{request}: {status} {operation}")
    cluster.wait_for_operation(operation["id"])


def run_command(cluster: OperatorCluster, *arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    """Runs the command line with separate stdout and stderr."""
    result = subprocess.run(
        [cluster.launcher, *map(str, arguments)],
        input=stdin,
        capture_output=True,
        text=True,
        env=cluster.get_cli_environment(),
        timeout=150,
    )
    command = " ".join(map(str, arguments))
    log_event(f"$ epochstore {command[:120]} -> exit {result.returncode}: {result.stderr.strip()[-300:]}")
    return result


def list_namespace(cluster: OperatorCluster, namespace: str) -> set[str]:
    result = run_command(cluster, "namespace", "blobs", namespace)
    require_setup(result.returncode == 0, f"the listing of namespace={namespace} failed")
    return {line.split()[0] for line in result.stdout.splitlines()}


def get_blob_path(directory: Path, digest: str) -> Path:
    return directory / digest[:2] / digest


def write_backup(directory: Path, count: int, size: int) -> list[str]:
    """Adds random blobs to a directory in the format of docs/mirror.md, and returns their sorted digests."""
    directory.mkdir(exist_ok=True)
    (directory / "epochstore-mirror-1").touch()
    digests = []
    for _ in range(count):
        content = os.urandom(size)
        digests.append(digest := compute_digest(content))
        get_blob_path(directory, digest).parent.mkdir(exist_ok=True)
        get_blob_path(directory, digest).write_bytes(content)
    return sorted(digests)


def list_backup(directory: Path) -> set[str]:
    return {path.name for path in directory.glob("??/[0-9a-f]*")}


def attach_disk(disk: Path, mount_point: Path) -> None:
    """The directory disk stands for a file system, whose files outlast the mount."""
    mount_point.mkdir(exist_ok=True)
    run_tool("mount", "--bind", disk, mount_point)


def watch_directory(directory: Path) -> int:
    """Returns a descriptor for wait_for_open."""
    libc = ctypes.CDLL(None)
    descriptor = libc.inotify_init()
    require_setup(libc.inotify_add_watch(descriptor, bytes(directory), IN_OPEN) >= 0, f"cannot watch {directory}")
    return descriptor


def wait_for_open(descriptor: int, timeout_s: float = 60) -> None:
    require_setup(select.select([descriptor], [], [], timeout_s)[0], "no process opened the watched directory")


def create_tenant_cluster(cluster: OperatorCluster, quota: str = "1TiB", **node_options: object) -> str:
    """Starts 3 nodes with TLS and the namespaces team-a and team-b. Returns a token that is limited to team-a."""
    cluster.define_nodes(3, **node_options)
    cluster.enable_tls()
    cluster.require_cli("credentials", "token", "create", cluster.secrets, "team-a", "--namespace", "team-a")
    for directory in (cluster.secrets / "machines").iterdir():
        shutil.copytree(directory, cluster.options[directory.name]["credentials"], dirs_exist_ok=True)
    cluster.create_cluster(0, partition_count=16)
    create_namespace(cluster, "team-a", quota=quota)
    create_namespace(cluster, "team-b")
    return cluster.read_token("tokens/team-a")


def get_rpc_port(cluster: OperatorCluster, name: str) -> int:
    return cluster.get_address(name)[1] + 1


def put_content(
    cluster: OperatorCluster, namespace: str, content: bytes, token: str | None = None, gateway: str = "node-3"
) -> Response:
    headers = {"Authorization": f"Bearer {token}"} if token else None
    return cluster.send_to(gateway, "PUT", f"/ns/{namespace}/cas/{compute_digest(content)}", content, headers)


def run_java(cluster: OperatorCluster, root_directory: Path, source_name: str, *arguments: object) -> str:
    """Runs a source file of support/java with the jars of the checkout in root_directory, and returns its output."""
    lib_directory = max(root_directory.glob(".build/lib-*"), key=os.path.getmtime)
    return run_tool(
        os.readlink(f"/proc/{cluster.processes['node-1'].pid}/exe"),
        *("--enable-native-access=ALL-UNNAMED", "-Xmx384m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
        *("-cp", f"{lib_directory}/*", Path(__file__).parent / "java" / source_name, *arguments),
    )


def import_python_client() -> Any:
    sys.dont_write_bytecode = True
    sys.path.insert(0, str(LAUNCHER.parents[1] / "python/src"))
    return importlib.import_module("epochstore")
