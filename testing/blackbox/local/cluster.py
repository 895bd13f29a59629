"""A cluster of `epochstore cluster start`, controlled through the command line, cluster.json and signals."""

import contextlib
import json
import os
import pathlib
import select
import signal
import socket
import subprocess

from blackbox.endpoint import Endpoint
from blackbox.local import signals

EXIT_TIMEOUT_SECONDS = 60
START_OPTIONS = ("--partitions", "64", "--heap", "384m", "--set", "down_timeout=3s", "--set", "repair_delay=15s")
# The optimizing compiler costs more CPU time than it saves in a short run.
SHORT_RUN_OPTION = "--jvm-option=-XX:TieredStopAtLevel=1"
# As in `cluster start`, since the processes share one machine's memory.
SHARED_MACHINE_JVM_OPTIONS = ("-XX:-AlwaysPreTouch", "-XX:-UseTransparentHugePages")


class LocalCluster:
    """Network faults need a `firewall`, and `switch_installation` needs a `second_installation`."""

    def __init__(self, installation, directory, firewall=None, second_installation=None):
        self.installation = installation
        self.directory = directory
        self.firewall = firewall
        self.second_installation = second_installation
        self._switched_names = set()
        self._children = {}
        self._group_ids = {}
        self._duplicate_directories = {}

    def create(self, base_port, *options):
        # This gives each process its own group ID, by which the firewall identifies it.
        network_options = ["--partitionable"] if self.firewall else []
        self._launch_processes("start", "--base-port", str(base_port), *START_OPTIONS, *network_options, *options)

    def spawn_process(self, *options):
        self._launch_processes("spawn", *options)

    def run_command(self, *arguments, side_name=None):
        """Runs `epochstore`, on the side of a partition that has the process `side_name`, and returns the result."""
        # An inherited EPOCHSTORE_URL would direct the command to another cluster.
        environment = {key: value for key, value in os.environ.items() if not key.startswith("EPOCHSTORE_")}
        return subprocess.run(
            [self.installation / "bin" / "epochstore", *arguments],
            env=environment | {"EPOCHSTORE_DIR": str(self.directory)},
            group=self._group_ids.get(side_name),
            capture_output=True,
            text=True,
        )

    def list_members(self):
        manifest = self._read_manifest()
        return [Endpoint(row["name"], row["admin_url"], manifest["admin_token"]) for row in manifest["ledger"]]

    def get_member_address(self, name):
        """Returns NAME=HOST:ADMIN_PORT:RPC_PORT:RAFT_PORT."""
        rpc_port, raft_port = self._list_ports([name], "rpc_address", "raft_address")
        return f"{name}={self._get_row(name)['admin_url'].removeprefix('http://')}:{rpc_port}:{raft_port}"

    def get_admin_token_path(self):
        return self.directory / "credentials" / "admin.token"

    def list_nodes(self):
        return [Endpoint(row["name"], row["http_url"]) for row in self._read_manifest()["nodes"]]

    def list_running_node_names(self):
        return [node.name for node in self.list_nodes() if self.is_running(node.name)]

    def list_duplicate_names(self):
        return list(self._duplicate_directories)

    def list_seeds(self):
        return [row["rpc_address"] for row in self._read_manifest()["nodes"]]

    def get_endpoint(self, name):
        return next(endpoint for endpoint in self.list_members() + self.list_nodes() if endpoint.name == name)

    def get_data_directory(self, name):
        return self._duplicate_directories.get(name) or pathlib.Path(self._get_row(name)["data_dir"])

    def is_running(self, name):
        """Compares the command line, since the PID of a process that has exited may have been reused."""
        if name in self._children:
            return self._children[name].poll() is None
        try:
            command_line = pathlib.Path(f"/proc/{self._get_pid(name)}/cmdline").read_bytes()
        except OSError:
            return False
        return os.fsencode(self.directory) in command_line

    def start_processes(self, names, *options):
        """Starts servers as in production. Unlike `cluster restart`, this does not wait until they are ready."""
        for name in names:
            self._children[name] = self._start_server(name, name, options)

    @contextlib.contextmanager
    def run_duplicate(self, name, data_directory):
        """Runs a second process of the node `name` on other ports, outside every partition. Yields its endpoint."""
        duplicate_name = f"{name}-duplicate"
        with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
            http_port, rpc_port = first.getsockname()[1], second.getsockname()[1]
        options = (f"--data-dir={data_directory}", f"--http-port={http_port}", f"--rpc-port={rpc_port}")
        self._children[duplicate_name] = self._start_server(duplicate_name, name, options)
        self._duplicate_directories[duplicate_name] = data_directory
        try:
            yield Endpoint(duplicate_name, f"http://127.0.0.1:{http_port}")
        finally:
            self.kill_processes([duplicate_name])
            del self._duplicate_directories[duplicate_name]

    def switch_installation(self, name):
        """From its next start, the process `name` runs the other of the two installations."""
        if self.second_installation is None:
            raise ValueError("a restart into another build needs --second-installation")
        self._switched_names ^= {name}

    def send_signal(self, names, signal_number):
        for name in filter(self.is_running, names):
            with contextlib.suppress(ProcessLookupError):
                signals.send_signal(self._get_pid(name), signal_number)

    def kill_processes(self, names, signal_number=signal.SIGKILL):
        """Waits on pidfds, since a process loses its command line before its last thread has closed its ports."""
        with contextlib.ExitStack() as stack:
            descriptors = {}
            for name in filter(self.is_running, names):
                with contextlib.suppress(ProcessLookupError):
                    descriptors[name] = os.pidfd_open(self._get_pid(name))
                    stack.callback(os.close, descriptors[name])
            self.send_signal(names, signal_number)
            for name, descriptor in descriptors.items():
                if not select.select([descriptor], [], [], EXIT_TIMEOUT_SECONDS)[0]:
                    raise RuntimeError(f"{name} still runs {EXIT_TIMEOUT_SECONDS} s after {signal_number.name}")

    def kill_all(self):
        if (self.directory / "cluster.json").exists():
            self.kill_processes([row["name"] for row in self._list_rows()])

    def isolate_processes(self, names):
        """Returns a context manager that cuts `names` off from the other processes and from native clients."""
        return self._get_firewall().isolate_groups(
            [self._group_ids[name] for name in names],
            self._list_ports(names, "rpc_address", "raft_address"),
            self._list_ports(names, "http_url", "admin_url"),
        )

    def block_rpc_port(self, name):
        """Returns a context manager that drops inbound TCP to the RPC port of `name`."""
        return self._get_firewall().block_tcp_port(*self._list_ports([name], "rpc_address"))

    def _get_firewall(self):
        if self.firewall is None:
            raise RuntimeError("network faults need root, nftables and iproute2")
        return self.firewall

    def _launch_processes(self, *arguments):
        result = self.run_command("cluster", *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"cluster {' '.join(arguments)} exited with {result.returncode}: {result.stderr}")
        for row in self._list_rows():
            if self.firewall and row["name"] not in self._group_ids:
                self._group_ids[row["name"]] = os.stat(f"/proc/{row['pid']}").st_gid
                self.firewall.register_group(self._group_ids[row["name"]])

    def _start_server(self, process_name, name, options):
        process_options = self._read_manifest()["process_options"]
        installation = self.second_installation if name in self._switched_names else self.installation
        command = ["taskset", "--cpu-list", process_options["cpu_list"]] if "cpu_list" in process_options else []
        command += [installation / "bin" / "epochstore", "ledger" if "admin_url" in self._get_row(name) else "server"]
        command += ["--config", self.directory / "config" / f"{name}.conf", *options]
        heap_option = f"-Xmx{process_options['heap_size']}"
        jvm_options = " ".join([*SHARED_MACHINE_JVM_OPTIONS, heap_option, *process_options["jvm_options"]])
        with open(self.directory / "logs" / f"{process_name}.log", "ab") as log_file:
            return subprocess.Popen(
                command,
                env=os.environ | {"EPOCHSTORE_JAVA_OPTIONS": jvm_options},
                group=self._group_ids.get(process_name),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def _list_ports(self, names, *keys):
        return [int(row[key].rpartition(":")[2]) for row in map(self._get_row, names) for key in keys if key in row]

    def _get_pid(self, name):
        return self._children[name].pid if name in self._children else self._get_row(name)["pid"]

    def _get_row(self, name):
        return next(row for row in self._list_rows() if row["name"] == name)

    def _list_rows(self):
        manifest = self._read_manifest()
        return manifest["ledger"] + manifest["nodes"]

    def _read_manifest(self):
        return json.loads((self.directory / "cluster.json").read_text(encoding="utf-8"))
