"""Runs one of the checkout's workloads over gRPC with TLS, at a rate that saturates a few server CPUs."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from lib.harness import LAUNCHER, require
from lib.namespaces import create_temporary_directory, enter_network_namespace


def read_workload(name: str) -> Any:
    return json.loads(Path("workloads", name).read_text())


def run_workload(workload: Any, rate_scale: float, server_cpu_count: int) -> dict[str, int]:
    """Returns the report's count of each problem, such as "get DEADLINE_EXCEEDED"."""
    enter_network_namespace()
    server_cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:server_cpu_count]))
    with create_temporary_directory() as directory:
        workload_path = directory / "workload.json"
        workload_path.write_text(json.dumps(workload))
        options = [f"--rate-scale={rate_scale}", f"--server-cpus={server_cpus}", f"--dir={directory}"]
        result = subprocess.run(
            [str(LAUNCHER), "bench", str(workload_path), "--tls", "--protocol=grpc", "--json", *options],
            capture_output=True,
            text=True,
            # A training would change the servers of the cases that run meanwhile.
            env=os.environ | {"EPOCHSTORE_TRAINING": "off", "EPOCHSTORE_JAVA_OPTIONS": "-Xms2g -Xmx2g"},
        )
    require(result.stdout.startswith("{"), f"setup: the benchmark has no report: {result.stderr[-400:]!r}")
    problem_counts: dict[str, int] = json.loads(result.stdout)["problems"]
    return problem_counts
