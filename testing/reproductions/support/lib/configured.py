"""Runs `epochstore server` and `epochstore ledger` from configuration files, as an operator does."""

import abc
import contextlib
import os
import signal
import ssl
import subprocess
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from lib.harness import LAUNCHER, Cluster, poll_until, require, run_tool
from lib.namespaces import create_temporary_directory, enter_all_namespaces
from lib.signals import ServerProcess


def format_host(host: str) -> str:
    return f"[{host}]" if ":" in host and not host.startswith("[") else host


class ConfiguredCluster(Cluster, abc.ABC):
    """A subclass defines the addresses and options of the processes. A ledger member's name starts with "ledger"."""

    ready_timeout_s: float = 120

    def __init__(self, directory: Path, java_options: str) -> None:
        super().__init__(directory, LAUNCHER)
        self.java_options = java_options
        self.cluster_id, self.token = uuid.uuid4(), uuid.uuid4().hex * 2
        (directory / "admin.token").write_text(self.token)
        self.secrets = directory / "secrets"
        self.ca_file: Path | None = None
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environments: dict[str, dict[str, str]] = {}
        self.command_prefixes: dict[str, list[str]] = {}

    @abc.abstractmethod
    def get_address(self, name: str) -> tuple[str, int]:
        """Returns the host and the HTTP port."""

    @abc.abstractmethod
    def list_member_names(self) -> list[str]:
        """Returns the members that the configuration files list."""

    @abc.abstractmethod
    def format_options(self, name: str) -> list[str]:
        """Returns the lines of the configuration file."""

    def get_java_options(self, name: str) -> str:
        return self.java_options

    def get_group_id(self, name: str) -> int | None:
        return None

    def format_address(self, name: str) -> str:
        host, port = self.get_address(name)
        return f"{format_host(host)}:{port}"

    def format_member(self, name: str) -> str:
        return f"{name}={self.format_address(name)}"

    def get_url(self, name: str) -> str:
        return f"{'https' if self.ssl_context else 'http'}://{self.format_address(name)}"

    def read_manifest(self) -> Any:
        """Returns the fields of a cluster.json for the processes that were started."""
        manifest: dict[str, Any] = {"admin_token": self.token, "ledger": [], "nodes": []}
        for name, process in list(self.processes.items()):
            url = self.get_url(name)
            entry = {"name": name, "pid": process.pid, "admin_url": url, "http_url": url}
            manifest["ledger" if name.startswith("ledger") else "nodes"].append(entry)
        return manifest

    def run_credentials_command(self, command: str, *arguments: object) -> str:
        return run_tool(self.launcher, "credentials", command, self.secrets, *arguments)

    def read_token(self, role: str) -> str:
        return (self.secrets / f"{role}.token").read_text().strip()

    def load_authorities(self) -> None:
        self.ca_file = self.secrets / "ca.pem"
        self.ssl_context = ssl.create_default_context(cafile=self.ca_file)

    def create_secrets(self) -> None:
        """Creates a CA and tokens. Requests then use HTTPS."""
        self.run_credentials_command("create")
        self.token = self.read_token("admin")
        self.load_authorities()

    def get_default_headers(self) -> dict[str, str]:
        return {"Authorization": "Bearer " + self.token} if self.ssl_context else {}

    def write_configuration(self, name: str) -> Path:
        path = self.directory / f"{name}.conf"
        path.write_text("".join(f"{line}\n" for line in self.format_options(name)))
        return path

    def format_ledger(self, partition_count: int, settings: Sequence[str]) -> None:
        paths = [self.write_configuration(name) for name in self.list_member_names()]
        options = [f"--partitions={partition_count}", *(f"--set={setting}" for setting in settings)]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda path: run_tool(self.launcher, "ledger", "init", "--config", path, *options), paths))

    def launch_processes(self, *names: str) -> None:
        for name in names:
            self.stopped_names.add(name)
            command = [self.launcher, "ledger" if name.startswith("ledger") else "server"]
            environment = {"EPOCHSTORE_JAVA_OPTIONS": self.get_java_options(name), **self.environments.get(name, {})}
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = ServerProcess(
                    [*self.command_prefixes.get(name, []), *command, "--config", self.write_configuration(name)],
                    stdout=log_file,
                    stderr=log_file,
                    env=os.environ | environment,
                    group=self.get_group_id(name),
                )

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def is_ready(self, name: str) -> bool:
        return self.send_to(name, "GET", "/readyz", timeout_s=3).status == 200

    def list_servers(self, name: str) -> list[str]:
        """Returns the nodes or the member that the process runs."""
        return [name]

    def start_processes(self, *names: str) -> None:
        self.launch_processes(*names)
        for name in names:
            for server in self.list_servers(name):
                poll_until(lambda: not self.is_running(name) or self.is_ready(server), self.ready_timeout_s)
                is_ready = poll_until(lambda: self.is_ready(server), 5)
                require(is_ready, f"setup failed: {server} is not ready: {self.read_log(name)[-1500:]}")
            self.stopped_names.discard(name)

    def stop_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        for name in names:
            self.stopped_names.add(name)
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait()

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def get_cli_environment(self) -> dict[str, str]:
        urls = ",".join(map(self.get_url, self.list_member_names()))
        environment = os.environ | {"EPOCHSTORE_TOKEN": self.token, "EPOCHSTORE_URL": urls}
        return environment | ({"EPOCHSTORE_CA_FILE": str(self.ca_file)} if self.ca_file else {})

    def start_cli(self, *arguments: object) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [self.launcher, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=self.get_cli_environment(),
        )


ClusterType = TypeVar("ClusterType", bound=ConfiguredCluster)


@contextlib.contextmanager
def open_configured_cluster(
    create_cluster: Callable[[Path], ClusterType], log_directory: Path | None = None
) -> Iterator[ClusterType]:
    """Yields create_cluster(directory) in private namespaces, and then kills its processes."""
    enter_all_namespaces()
    with create_temporary_directory(log_directory) as directory:
        cluster = create_cluster(directory)
        try:
            yield cluster
        finally:
            cluster.stop_processes(*cluster.processes)
