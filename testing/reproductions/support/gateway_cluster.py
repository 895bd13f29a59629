"""Starts a lib.faults cluster with additional `cluster start` options, and provides a keep-alive HTTP client."""

import contextlib
import http.client
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from lib.faults import BASE_PORT, FaultCluster, enter_network_namespace
from lib.harness import LAUNCHER, TRANSPORT_ERROR, Response, require_launcher


@contextlib.contextmanager
def start_cluster(
    node_count: int, *options: str, heap: str = "256m", partition_count: int = 16
) -> Iterator[FaultCluster]:
    require_launcher()
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    directory = Path(tempfile.mkdtemp(prefix="gateway-"))
    cluster = FaultCluster(directory / "cluster", LAUNCHER)
    try:
        cluster.run_command(
            "start",
            "--nodes",
            str(node_count),
            "--base-port",
            str(BASE_PORT),
            "--partitions",
            str(partition_count),
            "--heap",
            heap,
            "--partitionable",
            "--jvm-option=-XX:TieredStopAtLevel=1",
            *options,
        )
        yield cluster
    finally:
        for process in cluster.extra_processes:
            process.kill()
            process.wait()
        if (cluster.directory / "cluster.json").exists():
            cluster.kill_processes(
                *(name for name in cluster.list_names() + cluster.list_names("ledger") if cluster.is_running(name))
            )
            if log_directory := os.environ.get("LOG_DIRECTORY"):
                shutil.copytree(cluster.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(directory, ignore_errors=True)


class HttpClient:
    """Keeps one connection per URL. Not thread-safe."""

    def __init__(self, timeout_s: float = 20) -> None:
        self.timeout_s = timeout_s
        self.connections: dict[str, http.client.HTTPConnection] = {}
        self.last_epoch: str | None = None

    def send_request(self, url: str, method: str, path: str, body: bytes | None = None) -> Response:
        if url not in self.connections:
            self.connections[url] = http.client.HTTPConnection(urlsplit(url).netloc, timeout=self.timeout_s)
        try:
            self.connections[url].request(method, path, body)
            response = self.connections[url].getresponse()
            self.last_epoch = response.getheader("Epochstore-Epoch")
            return Response(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            self.connections.pop(url).close()
            return Response(TRANSPORT_ERROR, repr(error).encode())
