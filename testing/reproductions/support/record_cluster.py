"""A cluster for recorded traffic: several nodes in a process, cuts of single protocols, and a scan of the disks."""
import contextlib
import hashlib
import http.client
import json
import multiprocessing
import random
import signal
import sys
import time
from typing import NamedTuple

from lib import harness
from lib.configured import ConfiguredCluster, open_configured_cluster
from lib.harness import LAUNCHER, run_tool  # noqa: F401 (the scripts import them from here)
from lib.harness import compute_digest, log_event
from lib.namespaces import BASE_PORT, FIRST_GROUP_ID, drop_links, mark_connections

MIB = 1 << 20
BLOB_HEADER_SIZES = {1: 64, 4: 80, 5: 96}  # By the type of a segment's record.
START_WALL_TIME = time.time()


class Response(NamedTuple):
    status: int  # 0: no response; -1: the body ended short of Content-Length.
    body: bytes
    headers: dict

    def parse_json(self):
        return json.loads(self.body)


def poll_until(predicate, timeout_s, interval_s=0.3):
    return harness.poll_until(predicate, timeout_s, interval_s)


def require(condition, message):
    if not condition:
        sys.exit(f"setup failed: {message}")


def list_ports(name):
    """Returns the HTTP port, then the other ports of a node, member or client."""
    kind, number = name.split("-")
    first_port, count = {"ledger": (BASE_PORT, 3), "node": (BASE_PORT + 200, 2), "client": (BASE_PORT + 480, 1)}[kind]
    return [first_port + count * int(number) + offset for offset in range(count)]


class RecordCluster(ConfiguredCluster):
    def __init__(self, directory, use_tls):
        super().__init__(directory, "-Xms64m -Xmn32m -XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages")
        self.use_tls, self.shared_members = use_tls, multiprocessing.Array("c", 256)
        self.members, self.racks, self.hosted_nodes = ["ledger-1", "ledger-2", "ledger-3"], {}, {}
        self.paused_names, self.node_options = set(), {}
        if use_tls:
            self.create_secrets()
            self.run_credentials_command("issue", "--host", "node,127.0.0.1")
            (directory / "admin.token").write_text(self.token)
        self.write_token = self.read_token("write") if use_tls else None
        self.monitoring_token = self.read_token("admin-read") if use_tls else None

    @property
    def members(self):
        """In shared memory, so that forked workers follow the changes."""
        return self.shared_members.value.decode().split()

    @members.setter
    def members(self, names):
        self.shared_members.value = " ".join(names).encode()

    def get_address(self, name: str) -> tuple[str, int]:
        return self.get_host(name), list_ports(name)[0]

    def list_member_names(self) -> list[str]:
        return self.members

    def list_servers(self, name: str) -> list[str]:
        return self.hosted_nodes.get(name, [name])

    def get_java_options(self, name: str) -> str:
        return f"-Xmx{192 + 128 * len(self.hosted_nodes.get(name, []))}m {self.java_options}"

    def get_group_id(self, name: str) -> int:
        return FIRST_GROUP_ID + list_ports(name)[0]

    @staticmethod
    def get_host(name):
        return f"127.0.1.{name.split('-')[1]}" if name.startswith("ledger") else "127.0.0.1"

    def define_nodes(self, count, rack_count, nodes_per_process=1):
        """Returns the new node names. A process has the name of its first node."""
        names = [f"node-{len(self.racks) + index + 1}" for index in range(count)]
        for name in names:
            self.racks[name] = f"rack-{len(self.racks) % rack_count + 1}"
        for index in range(0, count, nodes_per_process):
            self.hosted_nodes[names[index]] = names[index : index + nodes_per_process]
        return names

    def format_options(self, name: str) -> list[str]:
        is_member = name.startswith("ledger")
        members = list(dict.fromkeys(self.members + [name] * is_member))
        lines = [f"cluster-id = {self.cluster_id}", "ledger = " + ", ".join(map(self.format_member, members))]
        if self.use_tls:
            credentials = self.secrets / "machines" / (name if is_member else "node")
            if not credentials.exists():
                self.run_credentials_command("issue", "--host", self.get_host(name), "--ledger", name)
            lines.append(f"credentials = {credentials}")
        elif is_member:
            lines.append(f"admin-token-file = {self.directory / 'admin.token'}")
        if is_member:
            lines += [f"name = {name}", f"data-dir = {self.directory / name}", f"listen = {self.get_host(name)}"]
        for node in self.hosted_nodes.get(name, []):
            lines += [
                f"[{node}]",
                f"data-dir = {self.directory / node}",
                f"rack = {self.racks[node]}",
                f"host = {node}",
                f"http-port = {list_ports(node)[0]}",
                *(f"{key} = {value}" for key, value in {"capacity": "20GiB", **self.node_options}.items()),
            ]
        return lines

    def is_ready(self, name):
        return self.send_request(name, "GET", "/readyz", timeout_s=3).status == 200

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
            self.processes[name].send_signal(signal.SIGCONT)
        for name in names:
            self.processes[name].wait(60)
            self.paused_names.discard(name)

    def pause_processes(self, *names):
        for name in names:
            self.paused_names.add(name)
            self.processes[name].send_signal(signal.SIGSTOP)

    def continue_processes(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)
            self.paused_names.discard(name)

    def block_links(self, *links):
        """Replaces all rules. A link is (senders, receivers[, protocols]), and drops what the senders initiate."""
        drop_links(
            (
                [list_ports(name)[0] for name in senders],
                [port for name in receivers for server in self.list_servers(name) for port in list_ports(server)],
                protocols,
            )
            for senders, receivers, protocols, *_ in ((*link, "tcp udp") for link in links if link[0] and link[1])
        )

    def open_connection(self, name, timeout_s):
        return harness.open_connection(self.get_url(name), timeout_s, self.ssl_context)

    def get_authorization(self, name, path=""):
        token = (
            self.token
            if name.startswith("ledger")
            else self.monitoring_token
            if path == "/metrics"
            else self.write_token
        )
        return {"Authorization": f"Bearer {token}"} if token else {}

    def send_request(self, name, method, path, body=None, headers=None, timeout_s=15, connection=None):
        """Sends a dict body as JSON. A given connection stays open unless it fails."""
        channel = connection or self.open_connection(name, timeout_s)
        try:
            with contextlib.suppress(BrokenPipeError):  # An error response may precede the end of the body.
                channel.request(
                    method,
                    path,
                    json.dumps(body).encode() if isinstance(body, dict) else body,
                    self.get_authorization(name, path) | (headers or {}),
                )
            response = channel.getresponse()
            response_headers = {key.lower(): value for key, value in response.getheaders()}
            try:
                return Response(response.status, response.read(), response_headers)
            except http.client.IncompleteRead as error:
                channel.close()
                return Response(-1, repr(error).encode(), response_headers)
        except (OSError, http.client.HTTPException) as error:
            channel.close()
            return Response(0, repr(error).encode(), {})
        finally:
            if not connection:
                channel.close()

    def get_json(self, path):
        """Returns a fresh answer of any member, or None."""
        for name in random.sample(self.members, len(self.members)):
            if name not in self.paused_names:
                response = self.send_request(name, "GET", path, timeout_s=6)
                if response.status == 200 and not response.parse_json().get("stale"):
                    return response.parse_json()

    def list_nodes(self):
        return {node["name"]: node for node in (self.get_json("/v1/nodes") or {"nodes": []})["nodes"]}

    def start_operation(self, operation_type, *names, **fields):
        member = random.choice(
            [name for name in self.members if self.is_running(name) and name not in self.paused_names]
        )
        response = self.send_request(
            member, "POST", "/v1/operations", {"type": operation_type, "nodes": names, **fields}
        )
        require(response.status == 202, f"{operation_type} {names}: {response.status} {response.body[:600]}")
        return response.parse_json()["id"]

    def wait_for_operation(self, operation_id, timeout_s=120):
        return poll_until(
            lambda: (self.get_json(f"/v1/operations/{operation_id}") or {}).get("state") == "done", timeout_s
        )

    def run_operation(self, operation_type, *names):
        require(
            self.wait_for_operation(self.start_operation(operation_type, *names)),
            f"{operation_type} {names} is not done",
        )

    def is_healthy(self):
        status = self.get_json("/v1/cluster")
        return bool(
            status
            and (status["health"] == "OK" or [check["code"] for check in status["checks"]] == ["QUOTA_EXCEEDED"])
            and not status["unsettled_partitions"]
            and not any(operation["nodes"] for operation in status["operations"])
            and status["min_live_copies"] == 3
        )

    def describe_status(self):
        status = self.get_json("/v1/cluster")
        return status and (
            f"epoch={status['epoch']} health={status['health']} min_live_copies={status['min_live_copies']} unsettled={status['unsettled_partitions']} "
            f"checks={[(check['code'], check['nodes'], check['message']) for check in status['checks']]} "
            f"operations={[(item['type'], item['nodes'], item['state'], item['partitions_left'], [blocker['message'] for blocker in item['blockers']]) for item in status['operations']]}"
        )

    def create_cluster(self, *settings, partition_count=64):
        self.format_ledger(partition_count, settings)
        self.start_processes(*self.members, *self.hosted_nodes)
        self.run_operation("add", *self.racks)
        require(poll_until(self.is_healthy, 90), "the new cluster is not healthy")
        log_event("cluster started")

    def holds_content(self, name, content):
        """Whether a segment of the node has a record with this content of at most 1 MiB."""
        record = hashlib.sha256(content).digest() + content
        for path in sorted((self.directory / name / "store").glob("*.segment"), reverse=True):
            with contextlib.suppress(OSError, ValueError), open(path, "rb") as file:
                if record in file.read():
                    return True
        return False

    def scan_intact_digests(self, name):
        """Returns the digests whose content is in the node's files, verified by SHA-256."""
        digests, store_directory = set(), self.directory / name / "store"
        for path in [*store_directory.glob("*.segment"), *store_directory.glob("*.blobs/*.blob")]:
            with contextlib.suppress(FileNotFoundError):
                data = path.read_bytes()
                view = memoryview(data)
                if path.suffix == ".blob":
                    # The name has the size. Tags may follow the last chunk.
                    content = b"".join(view[start + 64 : start + 64 + MIB] for start in range(0, len(data), 64 + MIB))
                    digests.add(compute_digest(content[: int(path.name.split("-")[1])]))
                    continue
                # The high bytes of the write time, at header offset 24, locate records next to punched holes.
                for time_prefix in {
                    (int(seconds * 1000) >> 24).to_bytes(5, "big") for seconds in (START_WALL_TIME, time.time())
                }:
                    index = data.find(time_prefix, 24)
                    while index >= 0:
                        length = int.from_bytes(data[index - 15 : index - 12], "big")
                        header_size = BLOB_HEADER_SIZES.get(data[index - 16], 0)
                        start = index - 24 + header_size
                        digest = data[start - 32 : start].hex()
                        if header_size and compute_digest(view[start : start + length]) == digest:
                            digests.add(digest)
                            index += length
                        index = data.find(time_prefix, index + 1)
        return digests


@contextlib.contextmanager
def open_cluster(use_tls=False, log_directory=None):
    with open_configured_cluster(lambda directory: RecordCluster(directory, use_tls), log_directory) as cluster:
        mark_connections()
        yield cluster
