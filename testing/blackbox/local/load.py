"""The product's load generator, which runs next to the recorder and verifies its own answers."""

import contextlib
import json
import subprocess
import time

from blackbox.checks.blobs import LOAD_VIOLATION_FIELDS
from blackbox.events import Kind, get_time

# For the start of the JVM and the preload.
PREPARATION_SECONDS = 30
DEFAULT_WARMUP_SECONDS = 10
RESULT_FIELDS = (*LOAD_VIOLATION_FIELDS, "failed_ops", "offered_ops_per_s", "goodput_ops_per_s", "problems")


class Load:
    def __init__(self, cluster, workload_path, options):
        workload = json.loads(workload_path.read_text(encoding="utf-8-sig"))
        self._start_time = int(get_time() + PREPARATION_SECONDS + workload.get("warmup_s", DEFAULT_WARMUP_SECONDS))
        self._end_time = self._start_time + sum(phase["duration_s"] for phase in workload["phases"])
        self._bench_command = [cluster.installation / "bin" / "epochstore", "bench"]
        self._result_path = cluster.directory.with_name("load-result.json")
        token_path = cluster.get_admin_token_path()
        arguments = [f"--admin-url={member.url}" for member in cluster.list_members()]
        arguments += [f"--token-file={token_path}", f"--start-time={self._start_time}", f"--output={self._result_path}"]
        self._process = subprocess.Popen([*self._bench_command, "generate", workload_path, *arguments, *options])

    def wait_for_start(self):
        time.sleep(max(0, self._start_time - get_time()))

    def has_ended(self):
        return get_time() > self._end_time or self._process.poll() is not None

    def record_result(self, log):
        """Waits until the generator has read its blobs back, and records its counts."""
        exit_code = self._process.wait()
        if not self._result_path.exists():
            raise RuntimeError(f"bench generate exited with {exit_code} and did not write {self._result_path}")
        command = [*self._bench_command, "merge", self._result_path, "--json"]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
        log.append(Kind.LOAD_RESULT, self._start_time, details={name: report[name] for name in RESULT_FIELDS})

    def close(self):
        self._process.kill()
        self._process.wait()


def start_load(cluster, workload_path, options):
    """Returns a context manager that ends the generator."""
    return contextlib.closing(Load(cluster, workload_path, options))
