"""Runs many storage nodes, several in each JVM, from configuration files in private network and PID namespaces. Needs
root.

Environment: DATA_ROOT (parent of the data directories), LOG_DIRECTORY (keeps the logs).
"""

import collections
import contextlib
import http.client
import json
import os
import resource
import signal
import ssl
import subprocess
import sys
import time
import uuid
from pathlib import Path

from lib import harness
from lib.harness import LAUNCHER, log_event
from lib.namespaces import create_temporary_directory, enter_all_namespaces
from lib.signals import ServerProcess

LEDGER_PORT = 11000
NODE_PORT = 12000


def fail_setup(message):
    print(f"setup failed: {message}", flush=True)
    sys.exit(2)


def poll_until(predicate, timeout_s, interval_s=0.5):
    return harness.poll_until(predicate, timeout_s, interval_s)


class Fleet:
    def __init__(self, directory, member_count, has_tls, address):
        self.directory, self.cluster_id, self.address = directory, uuid.uuid4(), address
        self.member_ports = {f"ledger-{index + 1}": LEDGER_PORT + 3 * index for index in range(member_count)}
        self.nodes_by_host, self.rack_by_host, self.node_ports, self.processes = {}, {}, {}, {}
        self.stopped_names = set()
        self.java_options = {}
        self.cpus = {}
        self.tls_context = None
        self.token_file = directory / "admin.token"
        if has_tls:
            self.run_cli("credentials", "create", directory / "secrets")
            self.token_file = directory / "secrets/admin.token"
            self.tls_context = ssl.create_default_context(cafile=directory / "secrets/ca.pem")
        else:
            self.token_file.write_text(uuid.uuid4().hex * 2)
        self.token = self.token_file.read_text().strip()

    def run_cli(self, *arguments):
        result = subprocess.run([LAUNCHER, *map(str, arguments)], capture_output=True, text=True)
        if result.returncode:
            fail_setup(f"{arguments} exited {result.returncode}: {result.stderr[-300:]}")

    def define_host(self, host, rack, node_count):
        self.nodes_by_host[host] = [f"{host}-n{index}" for index in range(node_count)]
        self.rack_by_host[host] = rack
        for name in self.nodes_by_host[host]:
            self.node_ports[name] = NODE_PORT + 2 * len(self.node_ports)
        return host

    def list_nodes(self, *hosts):
        return [name for host in hosts for name in self.nodes_by_host[host]]

    def list_admin_urls(self):
        return [f"http{'s' if self.tls_context else ''}://{self.address}:{port}" for port in self.member_ports.values()]

    def write_configuration(self, name):
        lines = [
            f"cluster-id = {self.cluster_id}",
            f"listen = {self.address}",
            "ledger = " + ", ".join(f"{member}={self.address}:{port}" for member, port in self.member_ports.items()),
        ]
        if self.tls_context:
            credentials_directory = self.directory / f"credentials-{name if name in self.member_ports else 'nodes'}"
            if not credentials_directory.exists():
                self.run_cli(
                    "credentials",
                    "issue",
                    self.directory / "secrets",
                    "--host",
                    f"{name}.test,{self.address}",
                    "-o",
                    credentials_directory,
                    *(["--ledger", name] if name in self.member_ports else ["--node", "r*,single*,new*"]),
                )
            lines.append(f"credentials = {credentials_directory}")
        if name in self.member_ports:
            lines += [f"name = {name}", f"data-dir = {self.directory}/data/{name}"]
            lines += [] if self.tls_context else [f"admin-token-file = {self.token_file}"]
        else:
            lines += [f"rack = {self.rack_by_host[name]}", f"host = {name}"]
            for node in self.nodes_by_host[name]:
                lines += [
                    f"[{node}]",
                    f"data-dir = {self.directory}/data/{node}",
                    f"http-port = {self.node_ports[node]}",
                ]
        path = self.directory / f"{name}.conf"
        path.write_text("\n".join(lines) + "\n")
        return path

    def start_processes(self, *names):
        for name in names:
            kind = "ledger" if name in self.member_ports else "server"
            cpus = self.cpus.get(name) or self.cpus.get(kind)
            options = self.java_options.get(name) or self.java_options.get(kind, "")
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = ServerProcess(
                    [
                        *(["taskset", "-c", ",".join(map(str, cpus))] if cpus else []),
                        LAUNCHER,
                        kind,
                        "--config",
                        self.write_configuration(name),
                    ],
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    env={**os.environ, "EPOCHSTORE_JAVA_OPTIONS": options},
                )
            self.stopped_names.discard(name)

    def signal_processes(self, signal_number, *names):
        for name in names:
            (self.stopped_names.discard if signal_number == signal.SIGCONT else self.stopped_names.add)(name)
            self.processes[name].send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            for name in names:
                self.processes[name].wait()

    def pause_processes(self, duration_s, *names):
        self.signal_processes(signal.SIGSTOP, *names)
        time.sleep(duration_s)
        self.signal_processes(signal.SIGCONT, *names)

    def list_exited(self):
        return [
            name
            for name, process in self.processes.items()
            if name not in self.stopped_names and process.poll() is not None
        ]

    def open_connection(self, port, timeout_s):
        if self.tls_context:
            return http.client.HTTPSConnection(self.address, port, timeout=timeout_s, context=self.tls_context)
        return http.client.HTTPConnection(self.address, port, timeout=timeout_s)

    def send_request(self, port, method, path, body=None, timeout_s=15):
        """Returns (status, body). The status is 0 after a transport error."""
        connection = self.open_connection(port, timeout_s)
        try:
            connection.request(method, path, body, {"Authorization": "Bearer " + self.token})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"message": repr(error)}).encode()
        finally:
            connection.close()

    def send_admin_request(self, method, path, body=None):
        status, content = 0, b"{}"
        for member, port in self.member_ports.items():
            if member not in self.stopped_names:
                status, content = self.send_request(port, method, path, body and json.dumps(body).encode())
                if status:
                    break
        return status, json.loads(content)

    def get_json(self, path):
        status, document = self.send_admin_request("GET", path)
        return document if status == 200 else {}

    def list_history(self, after_epoch):
        return self.get_json(f"/v1/history?after_epoch={after_epoch}&limit=20000").get("entries", [])

    def count_history_types(self, after_epoch):
        return dict(collections.Counter(entry["type"] for entry in self.list_history(after_epoch)))

    def describe_status(self):
        status = self.get_json("/v1/cluster")
        return status and (
            f"epoch={status['epoch']} health={status['health']} min_live_copies={status['min_live_copies']} "
            f"unsettled={status['unsettled_partitions']} {status['nodes_by_health']} "
            f"checks={[(check['code'], len(check['nodes'])) for check in status['checks']]}"
        )

    def is_settled(self):
        status = self.get_json("/v1/cluster")
        return bool(
            status
            and not status["stale"]
            and status["unsettled_partitions"] == 0
            and status["min_live_copies"] == 3
            and not status["operations"]
        )

    def create_cluster(self, *settings, partition_count=16384):
        (self.directory / "data").mkdir()
        for name in self.member_ports:
            self.run_cli(
                "ledger",
                "init",
                "--config",
                self.write_configuration(name),
                "--partitions",
                partition_count,
                *(f"--set={setting}" for setting in settings),
            )
        self.start_processes(*self.member_ports)
        for host in self.nodes_by_host:
            self.write_configuration(host)
        if not poll_until(
            lambda: all(self.send_request(port, "GET", "/readyz")[0] == 200 for port in self.member_ports.values()), 90
        ):
            fail_setup("the ledger is not ready after 90 s")
        self.start_processes(*self.nodes_by_host)
        if not poll_until(lambda: len(self.get_json("/v1/nodes").get("nodes", [])) == len(self.node_ports), 150):
            fail_setup(f"not all nodes have registered: {self.describe_status()} exited={self.list_exited()}")
        log_event(f"{len(self.node_ports)} nodes have registered")
        time.sleep(3)
        request = {"type": "add", "nodes": list(self.node_ports)}
        if not (
            poll_until(lambda: self.send_admin_request("POST", "/v1/operations", request)[0] == 202, 30)
            and poll_until(self.is_settled, 150)
        ):
            fail_setup(f"the first add has not settled: {self.describe_status()} exited={self.list_exited()}")
        log_event(f"the cluster has settled: {self.describe_status()}")

    def read_cpu_seconds(self, *names):
        total_ticks = 0
        for name in names:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{self.processes[name].pid}/stat").read_text().rsplit(")", 1)[1].split()
                total_ticks += int(fields[11]) + int(fields[12])
        return total_ticks / 100

    def describe_resources(self):
        rss_mib, descriptor_counts = [], []
        for process in self.processes.values():
            with contextlib.suppress(OSError):
                rss_mib.append(int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) // 256)
                descriptor_counts.append(len(os.listdir(f"/proc/{process.pid}/fd")))
        return f"total_rss_mib={sum(rss_mib)} max_rss_mib={max(rss_mib)} max_descriptors={max(descriptor_counts)}"


@contextlib.contextmanager
def create_fleet(member_count=3, has_tls=False, address="127.0.0.1"):
    enter_all_namespaces()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.environ["EPOCHSTORE_TRAINING"] = "off"
    with create_temporary_directory() as directory:
        fleet = Fleet(directory, member_count, has_tls, address)
        try:
            yield fleet
        finally:
            fleet.signal_processes(signal.SIGKILL, *fleet.processes)
