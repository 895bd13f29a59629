"""Runs ClientWorker.java as the partitionable process `client`."""

import itertools
import os
import queue
import subprocess
import threading
from pathlib import Path

from lib.faults import FaultCluster


class JavaClient:
    def __init__(self, cluster: FaultCluster, seed_names: list[str]) -> None:
        root_directory = cluster.launcher.parents[1]
        lib_directory = max([*root_directory.glob("lib"), *root_directory.glob(".build/lib-*")], key=os.path.getmtime)
        self.process = subprocess.Popen(
            [
                *cluster.get_group_prefix("client"),
                f"{os.environ['JAVA_HOME']}/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx384m",
                "-XX:+UseSerialGC",
                "-cp",
                f"{lib_directory}/*",
                Path(__file__).with_name("ClientWorker.java"),
                *(cluster.get_process(name)["rpc_address"] for name in seed_names),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        cluster.extra_processes.append(self.process)
        self.request_ids, self.write_lock = itertools.count(), threading.Lock()
        self.replies: dict[str, queue.Queue[list[str]]] = {}
        threading.Thread(target=self.read_replies, daemon=True).start()

    def read_replies(self) -> None:
        for line in self.process.stdout:
            request_id, *fields = line.decode().split() or [""]
            if request_id in self.replies:
                self.replies.pop(request_id).put(fields)

    def execute_command(self, command: str, argument: str) -> list[str]:
        """Returns [outcome, value], where outcome is ok, not_found or error."""
        request_id = str(next(self.request_ids))
        reply = self.replies[request_id] = queue.Queue()
        with self.write_lock:
            self.process.stdin.write(f"{request_id} {command} {argument}\n".encode())
            self.process.stdin.flush()
        try:
            return reply.get(timeout=90)
        except queue.Empty:
            return ["error", "no_reply_in_90_s"]
