"""A small cluster of separate processes with the default JVM options, in private namespaces. Needs root."""

import contextlib
import http.client
import os
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from urllib.parse import urlsplit

from lib import harness
from lib.deployment import Deployment, poll_until, run_tool
from lib.harness import LAUNCHER, TRANSPORT_ERROR, Response, require

IS_CONTROL = "control" in sys.argv[1:]


class GuardedCluster(Deployment):
    def __init__(self, directory: Path, member_count: int) -> None:
        super().__init__(directory)
        for name in list(self.ledger_hosts)[member_count:]:
            del self.ledger_hosts[name], self.options[name]
        self.command_prefixes: dict[str, list[str]] = {}
        self.secrets = directory / "secrets"
        self.ssl_context: ssl.SSLContext | None = None

    def run_credentials_command(self, command: str, *arguments: object) -> str:
        return run_tool(LAUNCHER, "credentials", command, self.secrets, *arguments)

    def create_credentials(self) -> None:
        """Gives each defined process its own machine directory. Requests then use HTTPS and the admin token."""
        self.run_credentials_command("create")
        for name, options in self.options.items():
            if name in self.ledger_hosts:
                self.run_credentials_command("issue", "--host", "127.0.0.1", "--ledger", name)
                del options["admin-token-file"]
            else:
                self.run_credentials_command("issue", "--host", f"{name},127.0.0.1", "--node", name)
            options["credentials"] = self.directory / "credentials" / name
        self.update_machines()
        self.scheme, self.token = "https", self.read_token("admin")
        self.load_authorities()
        harness.send_request = self.send_https_request

    def update_machines(self, *names: str) -> None:
        """Copies each machine's directory as rsync does: one atomic rename for each changed file."""
        for name in names or os.listdir(self.secrets / "machines"):
            target = self.directory / "credentials" / name
            target.mkdir(parents=True, exist_ok=True)
            for path in sorted((self.secrets / "machines" / name).iterdir()):
                shutil.copy(path, target / ".new")
                os.replace(target / ".new", target / path.name)

    def load_authorities(self) -> None:
        self.ssl_context = ssl.create_default_context(cafile=self.secrets / "ca.pem")

    def read_token(self, role: str) -> str:
        return (self.secrets / f"{role}.token").read_text().strip()

    def send_https_request(self, url, method, path, body=None, headers=None, timeout_s=10) -> Response:
        connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=timeout_s, context=self.ssl_context)
        try:
            connection.request(method, path, body, {"Authorization": "Bearer " + self.token, **(headers or {})})
            response = connection.getresponse()
            return Response(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Response(TRANSPORT_ERROR, repr(error).encode())
        finally:
            connection.close()

    def open_socket(self, name: str, timeout_s: float = 10) -> socket.socket:
        """Connects to the HTTP port of `name`, with TLS if the cluster has credentials."""
        connection = socket.create_connection(("127.0.0.1", self.get_port(name)), timeout_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.ssl_context.wrap_socket(connection, server_hostname="127.0.0.1") if self.ssl_context else connection

    def launch_processes(self, *names: str) -> None:
        for name in names:
            self.stopped_names.add(name)
            command = [
                LAUNCHER,
                "ledger" if name in self.ledger_hosts else "server",
                "--config",
                self.write_configuration(name),
            ]
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*self.command_prefixes.get(name, []), *command],
                    stdout=log_file,
                    stderr=log_file,
                    env={**os.environ, **self.environments.get(name, {})},
                )

    def is_healthy(self) -> bool:
        """Ignores warnings, since a ledger with one member always has one."""
        response = self.send_admin_request("GET", "/v1/cluster")
        status = response.parse_json() if response.status == 200 else {}
        return status.get("health") in ("OK", "WARNING") and not (
            status["unsettled_partitions"] or status["operations"]
        )

    def describe_exits(self) -> list[str]:
        """Returns one line for each process that has exited without being stopped."""
        return [
            f"{name} exited with code {process.returncode}: {self.read_log(name).strip().splitlines()[-1][:300]}"
            for name, process in self.processes.items()
            if name not in self.stopped_names and process.poll() is not None
        ]

    def read_resident_mib(self, name: str) -> int:
        with contextlib.suppress(OSError):
            return int(Path(f"/proc/{self.processes[name].pid}/statm").read_text().split()[1]) // 256
        return 0


@contextlib.contextmanager
def define_cluster(node_count: int = 3, member_count: int = 1):
    """Yields a cluster whose processes are defined, but not started."""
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
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = GuardedCluster(Path(tempfile.mkdtemp(prefix="guards-")), member_count)
    cluster.define_nodes(node_count)
    try:
        yield cluster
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


def start_java_client(cluster: GuardedCluster, class_name: str, ca_file: Path, *arguments: str) -> subprocess.Popen:
    """Runs java/CLASS_NAME.java with ca_file, the write token's file, a seed and arguments."""
    lib_directory = max([*Path().glob("lib"), *Path().glob(".build/lib-*")], key=os.path.getmtime)
    java = os.readlink(f"/proc/{cluster.processes['node-2'].pid}/exe")
    return subprocess.Popen(
        [
            java,
            "--enable-native-access=ALL-UNNAMED",
            "-Xmx384m",
            "-XX:+UseSerialGC",
            "-cp",
            f"{lib_directory}/*",
            Path(__file__).parent / f"java/{class_name}.java",
            ca_file,
            cluster.secrets / "write.token",
            f"127.0.0.1:{cluster.get_port('node-2') + 1}",
            *arguments,
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )


def start_java_traffic(cluster: GuardedCluster, ca_file: Path) -> tuple[subprocess.Popen, list[str]]:
    """Runs java/SteadyTraffic.java. Returns its process, and a list that receives each line of its output."""
    process = start_java_client(cluster, "SteadyTraffic", ca_file)
    lines: list[str] = []
    threading.Thread(target=lambda: [lines.append(line.strip()) for line in process.stdout], daemon=True).start()
    require(poll_until(lambda: "ok" in lines), f"setup failed: the Java client printed {lines[-1:]}")
    return process, lines
