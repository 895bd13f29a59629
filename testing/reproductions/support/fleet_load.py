"""Runs `epochstore bench generate --separate-clients` against a Fleet, from a second network namespace behind a veth
pair.
"""

import json
import os
import subprocess
import time

from fleet_cluster import LAUNCHER, fail_setup

SERVER_ADDRESS, CLIENT_ADDRESS = "10.77.0.1", "10.77.0.2"


class ClientLink:
    """A network namespace for the clients."""

    def __init__(self):
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "900"])
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.02)
        self.prefix = ["nsenter", "-t", str(self.holder.pid), "-n"]
        commands = [
            f"ip link add servers type veth peer name clients netns {self.holder.pid}".split(),
            f"ip address add {SERVER_ADDRESS}/24 dev servers".split(),
            "ip link set servers up".split(),
            self.prefix + f"ip address add {CLIENT_ADDRESS}/24 dev clients".split(),
            self.prefix + "ip link set clients up".split(),
            self.prefix + "ip link set lo up".split(),
        ]
        for command in commands:
            subprocess.run(command, check=True)

    def limit_rate(self, rate):
        """Limits the traffic from the servers to the clients to `rate`, such as 1gbit."""
        subprocess.run(
            f"tc qdisc replace dev servers root tbf rate {rate} burst 256kb latency 50ms".split(), check=True
        )

    def read_sent_bytes(self):
        output = subprocess.run("ip -j -s link show servers".split(), capture_output=True, check=True).stdout
        return json.loads(output)[0]["stats64"]["tx"]["bytes"]


def create_phase(duration_s, ops_per_s, **overrides):
    return {
        "duration_s": duration_s,
        "ops_per_s": ops_per_s,
        "mix": {"put": 0.111, "get": 0.884, "find_missing": 0.005},
        "find_missing_batch": 20,
        "duplicate_put_fraction": 0.25,
        "absent_fraction": 0.03,
        "read_after_write_fraction": 0.02,
        "recent_fraction": 0.25,
        "hot_blobs": 4,
        "hot_fraction": 0.05,
        "zipf_exponent": 0.99,
        **overrides,
    }


class Generator:
    def __init__(self, fleet, link, phases, client_count, cpus, lead_s=35, warmup_s=15, instance_count=4):
        self.fleet, self.start_time = fleet, int(time.time()) + lead_s
        workload = {
            "seed": 3,
            "preload_blobs": 5000,
            "clients": client_count,
            "warmup_s": warmup_s,
            "settle_timeout_s": 5,
            "cluster": {
                "nodes": len(fleet.node_ports),
                "racks": len(set(fleet.rack_by_host.values())),
                "ledger_nodes": len(fleet.member_ports),
            },
            "sizes": [{"weight": 1, "min_bytes": 128, "max_bytes": 1024}],
            "phases": phases,
        }
        (fleet.directory / "workload.json").write_text(json.dumps(workload))
        self.process = subprocess.Popen(
            [
                *link.prefix,
                "taskset",
                "-c",
                ",".join(map(str, cpus)),
                LAUNCHER,
                "bench",
                "generate",
                fleet.directory / "workload.json",
                "--separate-clients",
                "--admin-url",
                ",".join(fleet.list_admin_urls()),
                "--token-file",
                fleet.token_file,
                "--data-token-file",
                fleet.directory / "secrets/write.token",
                "--ca-file",
                fleet.directory / "secrets/ca.pem",
                "--start-time",
                str(self.start_time),
                "--instances",
                str(instance_count),
                "--output",
                fleet.directory / "result.json",
            ],
            stdout=subprocess.DEVNULL,
            stderr=open(fleet.directory / "generator.log", "w"),
            start_new_session=True,
            env={**os.environ, "EPOCHSTORE_JAVA_OPTIONS": "-Xms5g -Xmx5g"},
        )
        fleet.processes["generator"] = self.process

    def get_second(self):
        return time.time() - self.start_time

    def sleep_until(self, second):
        time.sleep(max(0, second - self.get_second()))

    def read_report(self, timeout_s=150):
        try:
            self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            fail_setup(f"the generator has not ended {timeout_s} s after its last phase")
        result = subprocess.run(
            [LAUNCHER, "bench", "merge", self.fleet.directory / "result.json", "--json"],
            capture_output=True,
            text=True,
            env={**os.environ, "EPOCHSTORE_JAVA_OPTIONS": "-Xms512m -Xmx512m"},
        )
        if '"series"' not in result.stdout:
            fail_setup("the generator has no result: " + (self.fleet.directory / "generator.log").read_text()[-600:])
        (self.fleet.directory / "report.log").write_text(result.stdout)
        return json.loads(result.stdout)


def summarize_seconds(report, first_second, end_second):
    seconds = report["series"][first_second:end_second]
    summary = {
        key: sum(second[key] for second in seconds)
        for key in ("offered_ops", "good_ops", "failed_ops", "permitted_failures")
    }
    return summary | {
        key: round(max(second[key] for second in seconds))
        for key in ("get_p50_ms", "get_p99_ms", "put_p99_ms", "generator_delay_ms")
    }
