"""A local cluster on 3 CPUs and a load generator on 3 others, for scripts that depend on speed.

The CPUs are the first that the script may use, or SERVER_CPUS and GENERATOR_CPUS in the environment.
"""

import contextlib
import hashlib
import json
import os
import resource
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

from lib import harness
from lib.harness import LAUNCHER, Cluster
from lib.namespaces import create_temporary_directory

CPUS = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
SERVER_CPUS = os.environ.get("SERVER_CPUS", ",".join(CPUS[:3]))
GENERATOR_CPUS = os.environ.get("GENERATOR_CPUS", ",".join(CPUS[3:6] or CPUS))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def send_request(url, method, path, body=None, headers=None, timeout_s=10):
    """Returns (status, body, seconds). The status is 0 after a transport error."""
    start = time.monotonic()
    return *harness.send_request(url, method, path, body, headers, timeout_s), time.monotonic() - start


def put_blob(url, content, timeout_s=40):
    digest = hashlib.sha256(content).hexdigest()
    return digest, send_request(url, "PUT", "/cas/" + digest, content, timeout_s=timeout_s)


def open_socket(url, receive_buffer_bytes=None):
    address = urlsplit(url if "//" in url else "//" + url)
    connection = socket.socket()
    if receive_buffer_bytes:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
    connection.settimeout(10)
    connection.connect((address.hostname, address.port))
    return connection


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def read_rss_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) // 256 if is_running(pid) else 0


class StressCluster(Cluster):
    def __init__(self, root):
        super().__init__(root / "cluster", LAUNCHER)
        self.root, self.children = root, []

    def run_cli(self, *arguments, check=True):
        result = subprocess.run(
            [LAUNCHER, *map(str, arguments), "--dir", self.directory], capture_output=True, text=True
        )
        if check and result.returncode:
            print(f"setup failed: {arguments} exited {result.returncode}: {result.stderr[-400:]}", file=sys.stderr)
            sys.exit(2)
        return result

    def list_nodes(self):
        return self.read_manifest()["nodes"]

    def list_members(self):
        return self.read_manifest()["ledger"]

    def get_status(self):
        response = self.send_admin_request("GET", "/v1/cluster")
        return response.parse_json() if response.status == 200 else {}

    def start_generator(
        self,
        name,
        phases,
        lead_s=22,
        warmup_s=12,
        protocol="native",
        instance_count=2,
        cpus=GENERATOR_CPUS,
        heap="2g",
        put_fraction=0.02,
        **overrides,
    ):
        """Offers load.json with phases of (duration_s, ops_per_s). Returns (process, start_time)."""
        workload = json.loads(Path(__file__).with_name("load.json").read_text())
        template = dict(
            workload["phases"][0], mix={"put": put_fraction, "get": 0.995 - put_fraction, "find_missing": 0.005}
        )
        workload.update(
            warmup_s=warmup_s,
            settle_timeout_s=5,
            preload_blobs=30000,
            phases=[dict(template, duration_s=duration, ops_per_s=rate) for duration, rate in phases],
        )
        workload["cluster"].update(nodes=len(self.list_nodes()), ledger_nodes=len(self.list_members()))
        workload.update(overrides)
        (self.root / f"{name}.json").write_text(json.dumps(workload))
        start_time = int(time.time()) + lead_s
        ca_file = self.read_manifest().get("ca_file")
        process = subprocess.Popen(
            [
                "taskset",
                "-c",
                cpus,
                LAUNCHER,
                "bench",
                "generate",
                self.root / f"{name}.json",
                "--protocol",
                protocol,
                "--admin-url",
                ",".join(member["admin_url"] for member in self.list_members()),
                "--token-file",
                self.directory / "credentials/admin.token",
                *(["--ca-file", ca_file] if ca_file else []),
                *(["--data-token-file", self.directory / "credentials/write.token"] if ca_file else []),
                "--start-time",
                str(start_time),
                "--instances",
                str(instance_count),
                "--output",
                self.root / f"{name}.result",
            ],
            stdout=subprocess.DEVNULL,
            stderr=open(self.root / f"{name}.log", "w"),
            env=dict(
                os.environ, EPOCHSTORE_JAVA_OPTIONS=f"-Xms{heap} -Xmx{heap} " + os.environ.get("GENERATOR_OPTIONS", "")
            ),
        )
        self.children.append(process)
        return process, start_time

    def read_report(self, name, process):
        process.wait()
        result = subprocess.run(
            [LAUNCHER, "bench", "merge", self.root / f"{name}.result", "--json"],
            capture_output=True,
            text=True,
            env=dict(os.environ, EPOCHSTORE_JAVA_OPTIONS="-Xms512m -Xmx512m"),
        )
        if not result.stdout.startswith("{") or "series" not in result.stdout:
            print("setup failed:", (self.root / f"{name}.log").read_text()[-600:], file=sys.stderr)
            sys.exit(2)
        return json.loads(result.stdout)


@contextlib.contextmanager
def start_cluster(*options):
    with create_temporary_directory() as directory:
        cluster = StressCluster(directory)
        try:
            cluster.run_command("start", "--base-port=10000", "--cpus", SERVER_CPUS, *options)
            yield cluster
        finally:
            for child in cluster.children:
                child.kill()
            if (cluster.directory / "cluster.json").exists():
                for process in cluster.list_nodes() + cluster.list_members():
                    with contextlib.suppress(OSError):
                        if str(cluster.directory) in Path(f"/proc/{process['pid']}/cmdline").read_text():
                            os.kill(process["pid"], signal.SIGKILL)
                cluster.run_cli("cluster", "stop", check=False)
