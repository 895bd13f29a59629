"""A cluster of `epochstore cluster start`, controlled through the command line, cluster.json and signals."""

import contextlib
import json
import os
import pathlib
import select
import signal
import subprocess

from blackbox.endpoint import Endpoint
from blackbox.events import get_time

EXIT_TIMEOUT_SECONDS = 60
START_OPTIONS = ("--partitions", "64", "--heap", "384m", "--set", "down_timeout=3s", "--set", "repair_delay=15s")


class LocalCluster:
    def __init__(self, installation, directory):
        self.installation = installation
        self.directory = directory

    def create(self, base_port, *options):
        self.run_command("start", "--base-port", str(base_port), *START_OPTIONS, *options)

    def run_command(self, *arguments):
        command = self._create_command(*arguments)
        result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"cluster {' '.join(arguments)} exited with {result.returncode}: {result.stderr}")

    @contextlib.contextmanager
    def partition_processes(self, names, duration_seconds):
        """Cuts `names` off, yields the interval in which traffic is certainly dropped, and waits for the heal."""
        end = get_time() + duration_seconds
        command = self._create_command("partition", *names, f"--duration={duration_seconds}s")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            output = process.stdout.readline()
            if output.startswith("cut off"):
                yield get_time(), end
            output += process.stdout.read()
        if process.returncode != 0 or not output.startswith("cut off"):
            raise RuntimeError(f"cluster partition exited with {process.returncode}: {output}")

    def list_members(self):
        manifest = self._read_manifest()
        return [Endpoint(row["name"], row["admin_url"], manifest["admin_token"]) for row in manifest["ledger"]]

    def get_member_address(self, name):
        """Returns NAME=HOST:ADMIN_PORT:RPC_PORT:RAFT_PORT."""
        row = self._get_process(name)
        ports = [row[key].rpartition(":")[2] for key in ("rpc_address", "raft_address")]
        return ":".join([f"{name}={row['admin_url'].removeprefix('http://')}", *ports])

    def get_admin_token(self):
        return self._read_manifest()["admin_token"]

    def list_nodes(self):
        return [Endpoint(row["name"], row["http_url"]) for row in self._read_manifest()["nodes"]]

    def list_seeds(self):
        return [row["rpc_address"] for row in self._read_manifest()["nodes"]]

    def get_endpoint(self, name):
        return next(endpoint for endpoint in self.list_members() + self.list_nodes() if endpoint.name == name)

    def get_data_directory(self, name):
        return pathlib.Path(self._get_process(name)["data_dir"])

    def is_running(self, name):
        """Compares the command line, since the PID of a process that has exited may have been reused."""
        try:
            command_line = pathlib.Path(f"/proc/{self._get_process(name).get('pid')}/cmdline").read_bytes()
        except OSError:
            return False
        return os.fsencode(self.directory) in command_line

    def send_signal(self, names, signal_number):
        for name in filter(self.is_running, names):
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._get_process(name)["pid"], signal_number)

    def kill_processes(self, names):
        """Waits on pidfds, since a process loses its command line before its last thread has closed its ports."""
        with contextlib.ExitStack() as stack:
            descriptors = {}
            for name in filter(self.is_running, names):
                with contextlib.suppress(ProcessLookupError):
                    descriptors[name] = os.pidfd_open(self._get_process(name)["pid"])
                    stack.callback(os.close, descriptors[name])
            self.send_signal(names, signal.SIGKILL)
            for name, descriptor in descriptors.items():
                if not select.select([descriptor], [], [], EXIT_TIMEOUT_SECONDS)[0]:
                    raise RuntimeError(f"{name} still runs {EXIT_TIMEOUT_SECONDS} s after SIGKILL")

    def kill_all(self):
        if (self.directory / "cluster.json").exists():
            self.kill_processes([endpoint.name for endpoint in self.list_members() + self.list_nodes()])

    def _create_command(self, *arguments):
        return [self.installation / "bin" / "epochstore", "cluster", *arguments, "--dir", self.directory]

    def _get_process(self, name):
        manifest = self._read_manifest()
        return next(row for row in manifest["ledger"] + manifest["nodes"] if row["name"] == name)

    def _read_manifest(self):
        return json.loads((self.directory / "cluster.json").read_text(encoding="utf-8"))
