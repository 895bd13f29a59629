"""Black-box access to a cluster, through its documented interfaces.

Every script's cluster is a Cluster: a faults.FaultCluster if `epochstore cluster start` runs its processes, and a
configured.ConfiguredCluster if the script does.
"""

import contextlib
import hashlib
import http.client
import json
import os
import random
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from lib.namespaces import create_temporary_directory
from lib.signals import send_signal

LAUNCHER = Path("bin/epochstore").resolve()
TRANSPORT_ERROR = 0
START_TIME = time.monotonic()


class Response(NamedTuple):
    status: int
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


def require(condition: object, message: str) -> None:
    if not condition:
        sys.exit(message)


def log_event(message: object) -> None:
    print(f"[{time.monotonic() - START_TIME:5.1f} s] {message}", flush=True)


def run_tool(*arguments: object, **options: Any) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    require(result.returncode == 0, f"setup failed: {arguments} exited {result.returncode}: {result.stderr[-400:]!r}")
    return result.stdout


def open_connection(url: str, timeout_s: float, ssl_context: ssl.SSLContext | None) -> http.client.HTTPConnection:
    if ssl_context:
        return http.client.HTTPSConnection(urlsplit(url).netloc, timeout=timeout_s, context=ssl_context)
    return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)


def send_request(
    url: str,
    method: str,
    path: str,
    body: bytes | None = None,
    headers: dict[str, str] | None = None,
    timeout_s: float = 10,
    ssl_context: ssl.SSLContext | None = None,
) -> Response:
    connection = open_connection(url, timeout_s, ssl_context)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.read())
    except (OSError, http.client.HTTPException) as error:
        return Response(TRANSPORT_ERROR, repr(error).encode())
    finally:
        connection.close()


def poll_until(predicate: Callable[[], object], timeout_s: float = 60, interval_s: float = 0.2) -> bool:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    require(poll_until(predicate, timeout_s), f"timeout after {timeout_s} s: {description}")


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


class Cluster:
    def __init__(self, directory: Path, launcher: Path) -> None:
        self.directory, self.launcher = directory, launcher
        self.ssl_context: ssl.SSLContext | None = None
        self.stopped_names: set[str] = set()
        self.saved_digests: list[str] = []
        self.manifest_before_spawn: Any = None  # cluster.json lists a new node before its port is open.

    def run_command(self, *arguments: str) -> None:
        result = subprocess.run(
            [self.launcher, "cluster", *arguments, "--dir", self.directory], capture_output=True, text=True
        )
        require(result.returncode == 0, f"cluster {arguments[0]} exited {result.returncode}: {result.stderr[-150:]!r}")

    def read_manifest(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_process(self, name: str) -> Any:
        manifest = self.read_manifest()
        return next(process for process in manifest["nodes"] + manifest["ledger"] if process["name"] == name)

    def list_running(self, kind: str = "nodes") -> list[Any]:
        manifest = self.read_manifest()
        return [
            process
            for process in (self.manifest_before_spawn or manifest)[kind]
            if process["name"] not in self.stopped_names
        ]

    def get_url(self, name: str) -> str:
        process = self.get_process(name)
        return process.get("http_url") or process["admin_url"]

    def get_default_headers(self) -> dict[str, str]:
        return {}

    def send_to(
        self,
        name: str,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 60,
    ) -> Response:
        headers = self.get_default_headers() | (headers or {})
        return send_request(self.get_url(name), method, path, body, headers, timeout_s, self.ssl_context)

    def signal_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        self.stopped_names.add(name)
        send_signal(self.get_process(name)["pid"], signal_number)
        if signal_number == signal.SIGCONT:
            self.stopped_names.discard(name)

    def restart_processes(self, *names: str) -> None:
        self.run_command("restart", *names)
        self.stopped_names.difference_update(names)

    def send_admin_request(self, method: str, path: str, body: Any = None) -> Response:
        headers = {"Authorization": "Bearer " + self.read_manifest()["admin_token"], "Content-Type": "application/json"}
        name = random.choice(self.list_running("ledger"))["name"]
        return self.send_to(name, method, path, None if body is None else json.dumps(body).encode(), headers, 30)

    def get_json(self, path: str) -> Any:
        response = self.send_admin_request("GET", path)
        require(response.status == 200, f"GET {path}: {response.status} {response.body[:120]!r}")
        return response.parse_json()

    def get_node(self, name: str) -> Any:
        return next(node for node in self.get_json("/v1/nodes")["nodes"] if node["name"] == name)

    def submit_operation(self, operation_type: str, *names: str, **fields: str) -> Response:
        return self.send_admin_request("POST", "/v1/operations", {"type": operation_type, "nodes": names, **fields})

    def start_operation(self, operation_type: str, *names: str, **fields: str) -> str:
        response = self.submit_operation(operation_type, *names, **fields)
        require(response.status == 202, f"{operation_type} {names}: {response.status} {response.body[:120]!r}")
        return str(response.parse_json()["id"])

    def wait_for_operation(self, operation_id: str) -> None:
        def is_done() -> bool:
            response = self.send_admin_request("GET", f"/v1/operations/{operation_id}")
            return response.status == 200 and response.parse_json()["state"] == "done"

        wait_until(is_done, f"operation {operation_id} is done")

    def run_operation(self, operation_type: str, *names: str, **fields: str) -> None:
        self.wait_for_operation(self.start_operation(operation_type, *names, **fields))

    def spawn_nodes(self, count: int) -> list[str]:
        self.manifest_before_spawn = self.read_manifest()
        existing_names = {node["name"] for node in self.manifest_before_spawn["nodes"]}
        self.run_command("spawn", "--count", str(count))
        self.manifest_before_spawn = None
        return [node["name"] for node in self.read_manifest()["nodes"] if node["name"] not in existing_names]

    def send_data_request(
        self, method: str, digest: str, body: bytes | None = None, headers: dict[str, str] | None = None
    ) -> Response:
        """Moves to another gateway only when the connection fails, never on an HTTP error."""
        response = Response(TRANSPORT_ERROR, b"no running node")
        nodes = self.list_running()
        for node in random.sample(nodes, min(3, len(nodes))):
            response = self.send_to(node["name"], method, f"/cas/{digest}", body, headers, 10)
            if response.status != TRANSPORT_ERROR:
                break
        return response

    def put_random_blob(self) -> tuple[str, Response]:
        content = os.urandom(int(2 ** random.uniform(4, 16)))
        digest = compute_digest(content)
        response = self.send_data_request("PUT", digest, content)
        if response.status in (200, 201):
            self.saved_digests.append(digest)
        return digest, response

    def preload_blobs(self, count: int) -> None:
        for _ in range(count):
            _, response = self.put_random_blob()
            require(response.status == 201, f"preload PUT: {response.status} {response.body[:120]!r}")

    def get_read_error(self, digest: str) -> str | None:
        response = self.send_data_request("GET", digest)
        is_correct = response.status == 200 and compute_digest(response.body) == digest
        return None if is_correct else f"GET of a saved blob: {response.status} {response.body[:80]!r}"

    def verify_saved_blobs(self) -> None:
        errors = [error for digest in self.saved_digests if (error := self.get_read_error(digest))]
        require(not errors, f"{len(errors)} of {len(self.saved_digests)} saved blobs unreadable: {errors[:1]}")

    @contextlib.contextmanager
    def run_traffic(self) -> Iterator[None]:
        """Writes, reads back and watches epochs; fails on any error or on an epoch that decreases."""
        is_stopped = threading.Event()
        errors: list[str] = []
        epochs: dict[str, int] = {}

        def write_and_read() -> None:
            digest, response = self.put_random_blob()
            if response.status != 201:
                errors.append(f"PUT: {response.status} {response.body[:80]!r}")
            elif error := self.get_read_error(digest) or self.get_read_error(random.choice(self.saved_digests)):
                errors.append(error)

        def check_epochs() -> None:
            for node in self.list_running():
                response = self.send_to(node["name"], "GET", "/v1/node", timeout_s=1)
                if response.status == 200 and (epoch := response.parse_json()["epoch"]) is not None:
                    if epoch < epochs.get(node["name"], 0):
                        errors.append(f"{node['name']} reported epoch {epoch} after {epochs[node['name']]}")
                    epochs[node["name"]] = epoch

        def repeat_step(step: Callable[[], None]) -> None:
            try:
                while not is_stopped.wait(0.02):
                    step()
            except Exception as error:  # An exception in a worker must fail the check.
                errors.append(repr(error))

        threads = [threading.Thread(target=repeat_step, args=(step,)) for step in [write_and_read] * 4 + [check_epochs]]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()
        require(not errors, f"{len(errors)} errors under traffic, first: {errors[:1]}")


def require_launcher() -> None:
    require(LAUNCHER.exists(), "bin/epochstore does not exist")


@contextlib.contextmanager
def start_cluster(node_count: int = 6, rack_count: int = 3, launcher: Path = LAUNCHER) -> Iterator[Cluster]:
    require_launcher()
    with create_temporary_directory() as directory:
        cluster = Cluster(directory / "cluster", launcher)
        try:
            cluster.run_command("start", "--nodes", str(node_count), "--racks", str(rack_count), "--base-port", "12400")
            yield cluster
        finally:
            subprocess.run([launcher, "cluster", "stop", "--dir", cluster.directory], capture_output=True)
