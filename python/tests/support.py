"""A local cluster with TLS, and helpers for directories."""

import contextlib
import hashlib
import json
import os
import random
import signal
import stat
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from epochstore import Client
from epochstore._responses import NodeFailure
from epochstore._router import Placement

LAUNCHER = os.environ.get("EPOCHSTORE_LAUNCHER") or str(Path(__file__).resolve().parents[2] / "bin/epochstore")
TIMEOUT_SECONDS = 300


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(self, *arguments: object) -> str:
        environment = {**os.environ, "EPOCHSTORE_DIR": str(self.directory), "LC_ALL": "C.UTF-8"}
        return subprocess.check_output(
            [LAUNCHER, *map(str, arguments)], env=environment, text=True, timeout=TIMEOUT_SECONDS
        )

    def list_nodes(self) -> list[dict[str, Any]]:
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    def get_options(self, role: str = "write") -> dict[str, Any]:
        manifest = json.loads((self.directory / "cluster.json").read_text())
        token_file = next(self.directory.glob(f"credentials/**/{role}.token"))
        return {"urls": manifest["nodes"][0]["http_url"], "ca_file": manifest["ca_file"], "token_file": str(token_file)}

    def create_client(self, role: str = "write", **options: Any) -> Client:
        return Client(**self.get_options(role) | options)

    def list_replicas(self, digest: str) -> list[dict[str, Any]]:
        """In the order in which a client tries them."""
        nodes_by_url = {node["http_url"]: node for node in self.list_nodes()}
        return [nodes_by_url[url] for url in wait_for_placement(self.create_client()).list_replicas(digest)]

    def wait_until_settled(self) -> None:
        """Waits until all nodes are up, no replica is changing, and each node's placement has the ledger's epoch."""
        connections = self.create_client()._connections

        def is_settled() -> bool:
            try:
                status = json.loads(self.run_command("status", "--json"))
                urls = [node["http_url"] for node in self.list_nodes()]
                epochs = {connections.request_json(f"{url}/v1/placement", 10)["epoch"] for url in urls}
            except (subprocess.CalledProcessError, NodeFailure):
                return False
            return (
                not status["stale"]
                and not status["operations"]
                and not status["unsettled_partitions"]
                and status["min_live_copies"] >= 3
                and status["nodes_by_health"].get("UP") == status["nodes_by_state"].get("ACTIVE") == len(urls)
                and epochs == {status["epoch"]}
            )

        wait_until(is_settled, "the cluster to settle", 0.5)


@contextlib.contextmanager
def start_cluster(directory: Path, *options: str) -> Iterator[Cluster]:
    cluster = Cluster(directory)
    try:
        cluster.run_command("cluster", "start", "--tls", "--base-port=0", *options)
        yield cluster
    finally:
        cluster.run_command("cluster", "stop")


@contextlib.contextmanager
def pause_nodes(nodes: list[dict[str, Any]]) -> Iterator[None]:
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        # The signal wakes one thread, and the others keep serving requests until that one has got a CPU.
        wait_until(lambda: all(list_thread_states(node["pid"]) == {"T"} for node in nodes), "the nodes to stop")
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def list_thread_states(pid: int) -> set[str]:
    states = set()
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.add(Path(f"/proc/{pid}/task/{thread_id}/stat").read_text().rpartition(") ")[2][:1])
    return states - {"", "Z", "X"}


def wait_until(condition: Callable[[], object], description: str, interval_seconds: float = 0.01) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_SECONDS} s of waiting for {description}"
        time.sleep(interval_seconds)


def wait_for_placement(client: Client) -> Placement:
    """On busy CPUs the first request for it may time out, and the client then uses its seeds."""
    router = client._router

    def has_placement() -> bool:
        router.health.start_probes(url for url in router.seed_urls if router.health.get_state(url).is_unreachable)
        return bool(router.get_placement().node_urls)

    wait_until(has_placement, "a placement")
    return router.get_placement()


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def write_files(directory: Path, contents: dict[str, bytes]) -> Path:
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return directory


def write_random_files(directory: Path, small_count: int, large_count: int = 0) -> Path:
    sizes = [random.randrange(1, 20_000) for _ in range(small_count)] + [5_000_000] * large_count
    return write_files(directory, {f"d{index % 7}/f{index}": os.urandom(size) for index, size in enumerate(sizes)})


def describe_directory(directory: Path) -> dict[str, object]:
    """Returns all that a tree keeps."""
    description: dict[str, object] = {}
    for parent, directory_names, file_names in os.walk(directory):
        for path in (Path(parent, name) for name in directory_names + file_names):
            if path.is_symlink():
                value: object = ("link", os.readlink(path))
            elif path.is_dir():
                value = "directory"
            else:
                value = (compute_digest(path.read_bytes()), bool(path.stat().st_mode & stat.S_IXUSR))
            description[str(path.relative_to(directory))] = value
    return description
