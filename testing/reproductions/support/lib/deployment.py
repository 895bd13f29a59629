"""Runs `epochstore server` and `epochstore ledger` directly, in private network, mount and PID namespaces. Needs root.
"""

import concurrent.futures
import contextlib
import http.client
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path
from urllib.parse import urlsplit

from . import harness
from .harness import LAUNCHER, TRANSPORT_ERROR, Cluster, Response, compute_digest, require, wait_until

MIB = 1 << 20
BASE_PORT = 11000
START_TIME = time.monotonic()
failures: list[str] = []


def log_event(message: object) -> None:
    print(f"[{time.monotonic() - START_TIME:5.0f} s] {message}", flush=True)


def check_condition(condition: object, message: str) -> bool:
    """Records a failure and continues, so that the final verification still runs."""
    log_event(("ok: " if condition else "FAILED: ") + message)
    if not condition:
        failures.append(message)
    return bool(condition)


def poll_until(predicate, timeout_s: float = 90) -> bool:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def run_tool(*arguments: object, **options) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    require(result.returncode == 0, f"{arguments} exited {result.returncode}: {result.stderr[-300:]!r}")
    return result.stdout


def format_host(host: str) -> str:
    return f"[{host}]" if ":" in host and not host.startswith("[") else host


class Deployment(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory, LAUNCHER)
        self.options: dict[str, dict[str, object]] = {}
        self.environments: dict[str, dict[str, str]] = {}
        self.group_ids: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.common_options: dict[str, object] = {"cluster-id": uuid.uuid4()}
        self.ledger_hosts = {f"ledger-{number}": "127.0.0.1" for number in (1, 2, 3)}
        self.scheme, self.token = "http", uuid.uuid4().hex * 2
        (directory / "admin.token").write_text(self.token)
        for name in self.ledger_hosts:
            self.options[name] = {"data-dir": directory / name, "admin-token-file": directory / "admin.token"}

    def enable_tls(self, hosts: str, *issue_options: str) -> Path:
        """Creates credentials for the defined processes, and makes harness.send_request use HTTPS with the admin token."""
        secrets = self.directory / "secrets"
        run_tool(LAUNCHER, "credentials", "create", secrets)
        self.scheme, self.token = "https", (secrets / "admin.token").read_text().strip()
        for name, options in self.options.items():
            options["credentials"] = secrets / "machines" / name
            options.pop("admin-token-file", None)
            run_tool(
                LAUNCHER,
                "credentials",
                "issue",
                secrets,
                "--host",
                f"{name},{hosts}",
                "--ledger" if name in self.ledger_hosts else "--node",
                name,
                *issue_options,
            )
        context = ssl.create_default_context(cafile=secrets / "ca.pem")

        def send_https_request(url, method, path, body=None, headers=None, timeout_s=10) -> Response:
            connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=timeout_s, context=context)
            try:
                connection.request(method, path, body, {"Authorization": "Bearer " + self.token, **(headers or {})})
                response = connection.getresponse()
                return Response(response.status, response.read())
            except (OSError, http.client.HTTPException) as error:
                return Response(TRANSPORT_ERROR, repr(error).encode())
            finally:
                connection.close()

        harness.send_request = send_https_request
        return secrets

    def get_port(self, name: str) -> int:
        return BASE_PORT + 3 * int(name[-1]) if name in self.ledger_hosts else self.options[name]["http-port"]

    def get_url(self, name: str) -> str:
        host = self.ledger_hosts.get(name) or self.options[name].get("advertise", "127.0.0.1")
        return f"{self.scheme}://{format_host(host)}:{self.get_port(name)}"

    def read_manifest(self):
        entries = [
            {
                "name": name,
                "pid": process.pid,
                "data_dir": self.options[name]["data-dir"],
                "admin_url": self.get_url(name),
                "http_url": self.get_url(name),
            }
            for name, process in list(self.processes.items())
        ]
        return {
            "admin_token": self.token,
            "ledger": [entry for entry in entries if entry["name"] in self.ledger_hosts],
            "nodes": [entry for entry in entries if entry["name"] not in self.ledger_hosts],
        }

    def define_nodes(self, count: int, rack_count: int = 3, **options: object) -> list[str]:
        first_index = len(self.options) - len(self.ledger_hosts)
        names = []
        for index in range(first_index, first_index + count):
            names.append(name := f"node-{index + 1}")
            self.options[name] = {
                "data-dir": self.directory / name,
                "rack": f"rack-{index % rack_count + 1}",
                "host": name,
                "http-port": BASE_PORT + 20 + 2 * index,
                **options,
            }
        return names

    def write_configuration(self, name: str) -> Path:
        members = ", ".join(
            f"{member}={format_host(host)}:{self.get_port(member)}" for member, host in self.ledger_hosts.items()
        )
        options = {"name": name, "ledger": members, **self.common_options, **self.options[name]}
        path = self.directory / f"{name}.conf"
        path.write_text("".join(f"{key} = {value}\n" for key, value in options.items()))
        return path

    def launch_processes(self, *names: str) -> None:
        for name in names:
            self.stopped_names.add(name)
            environment = {
                **os.environ,
                "EPOCHSTORE_JAVA_OPTIONS": "-Xmx256m -Xms64m -Xmn32m",
                **self.environments.get(name, {}),
            }
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [
                        LAUNCHER,
                        "ledger" if name in self.ledger_hosts else "server",
                        "--config",
                        self.write_configuration(name),
                    ],
                    stdout=log_file,
                    stderr=log_file,
                    env=environment,
                    group=self.group_ids.get(name),
                )

    def send_to(self, name: str, method: str, path: str, body=None, headers=None, timeout_s: float = 60) -> Response:
        return harness.send_request(self.get_url(name), method, path, body, headers, timeout_s)

    def is_ready(self, name: str) -> bool:
        return self.send_to(name, "GET", "/readyz", timeout_s=5).status == 200

    def start_processes(self, *names: str) -> None:
        self.launch_processes(*names)
        for name in names:
            poll_until(lambda: self.processes[name].poll() is not None or self.is_ready(name), 120)
            require(poll_until(lambda: self.is_ready(name), 5), f"{name} is not ready: {self.read_log(name)[-600:]}")
            self.stopped_names.discard(name)

    def stop_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        for name in names:
            self.stopped_names.add(name)
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait()

    def create_cluster(self, *settings: str, partition_count: int = 256, expected_checks=frozenset()) -> None:
        for name in self.ledger_hosts:
            run_tool(
                LAUNCHER,
                "ledger",
                "init",
                "--config",
                self.write_configuration(name),
                "--partitions",
                partition_count,
                *(f"--set={setting}" for setting in settings),
            )
        self.start_processes(*self.options)
        self.run_operation("add", *(name for name in self.options if name not in self.ledger_hosts))
        wait_until(
            lambda: self.is_healthy(expected_checks) if expected_checks else self.is_healthy(),
            "the new cluster is healthy",
        )
        wait_until(lambda: self.put_random_blob()[1].status == 201, "the new cluster takes writes")
        log_event("cluster started")

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def get_cli_environment(self) -> dict[str, str]:
        environment = {
            **os.environ,
            "EPOCHSTORE_TOKEN": self.token,
            "EPOCHSTORE_URL": ",".join(map(self.get_url, self.ledger_hosts)),
        }
        if self.scheme == "https":
            environment["EPOCHSTORE_CA_FILE"] = str(self.directory / "secrets/ca.pem")
        return environment

    def run_cli(self, *arguments: object) -> subprocess.CompletedProcess:
        return subprocess.run(
            [LAUNCHER, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=self.get_cli_environment(),
        )

    def get_status(self):
        return self.get_json("/v1/cluster")

    def list_check_codes(self) -> list[str]:
        return [check["code"] for check in self.get_status()["checks"]]

    def is_healthy(self, expected_checks=frozenset()) -> bool:
        response = self.send_admin_request("GET", "/v1/cluster")
        status = response.parse_json() if response.status == 200 else {}
        return (
            bool(status)
            and {check["code"] for check in status["checks"]} == expected_checks
            and not (status["stale"] or status["unsettled_partitions"] or status["operations"])
        )

    def check_healthy(self, context: str, timeout_s: float = 120) -> bool:
        if not (is_healthy := poll_until(self.is_healthy, timeout_s)):
            log_event(self.run_cli("status").stdout + self.run_cli("node", "list").stdout)
        return check_condition(is_healthy, f"health is OK {context}")

    def get_operation(self, operation_id: str):
        response = self.send_admin_request("GET", f"/v1/operations/{operation_id}")
        return response.parse_json() if response.status == 200 else {"state": None}

    def check_operation_done(self, operation_id: str, timeout_s: float = 120) -> bool:
        is_done = poll_until(lambda: self.get_operation(operation_id)["state"] == "done", timeout_s)
        operation = self.get_operation(operation_id)
        if not is_done:
            log_event(self.run_cli("status").stdout + self.run_cli("node", "list").stdout)
        return check_condition(is_done, f"{operation.get('type')} is done" + ("" if is_done else f": {operation}"))

    def put_blob(self, content: bytes, name: str | None = None) -> Response:
        digest = compute_digest(content)
        response = (
            self.send_to(name, "PUT", f"/cas/{digest}", content)
            if name
            else self.send_data_request("PUT", digest, content)
        )
        if response.status in (200, 201):
            self.saved_digests.append(digest)
        return response

    def put_blobs(self, count: int, size: int) -> list[int]:
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            return list(pool.map(lambda _: self.put_blob(os.urandom(size)).status, range(count)))

    def list_holders(self, sample_count: int = 150) -> list[list[str]]:
        step = max(1, len(self.saved_digests) // sample_count)
        return [self.get_json(f"/v1/blobs/{digest}")["holders"] for digest in self.saved_digests[::step]]

    def mount_disk(self, name: str, size_mib: int) -> Path:
        """Mounts a sparse ext4 image as the data directory of `name`."""
        image, mount_point = self.directory / f"{name}.img", self.options[name]["data-dir"]
        if not image.exists():
            run_tool("truncate", "-s", f"{size_mib}M", image)
            run_tool("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image)
            mount_point.mkdir()
        run_tool("mount", "-o", "loop,errors=remount-ro", image, mount_point)
        return mount_point

    def fill_disk(self, name: str, remaining_bytes: int = 0) -> Path:
        path = self.options[name]["data-dir"] / "lost+found/filler"
        with open(path, "ab") as filler, contextlib.suppress(OSError):
            while (excess_bytes := shutil.disk_usage(path).free - remaining_bytes) > 0:
                os.posix_fallocate(filler.fileno(), path.stat().st_size, min(excess_bytes, 16 * MIB))
        return path

    @contextlib.contextmanager
    def check_traffic(self, context: str):
        try:
            with self.run_traffic():
                yield
        except SystemExit as error:
            if "errors under traffic" not in str(error):
                raise
            check_condition(False, f"no client error {context}: {error}")
        else:
            check_condition(True, f"no client error {context}")


@contextlib.contextmanager
def run_scenario():
    """Yields an empty Deployment. Afterwards verifies every acknowledged blob, and exits 1 if a check failed."""
    harness.require_launcher()
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                *sys.argv,
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    run_tool("ip", "link", "set", "lo", "up")
    cluster = Deployment(Path(tempfile.mkdtemp(prefix="report-")))
    try:
        try:
            yield cluster
        except SystemExit as error:
            check_condition(False, f"scenario aborted: {error}")
        cluster.saved_digests = list(dict.fromkeys(cluster.saved_digests))
        cluster.verify_saved_blobs()
        log_event(f"{len(cluster.saved_digests)} acknowledged blobs verified")
    finally:
        cluster.stop_processes(*cluster.processes)
        if log_directory := os.environ.get("SERVER_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in cluster.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        for path in cluster.directory.iterdir():
            if path.is_mount():
                subprocess.run(["umount", path])
        shutil.rmtree(cluster.directory, ignore_errors=True)
    require(not failures, f"{len(failures)} checks failed, first: {failures[:1]}")
