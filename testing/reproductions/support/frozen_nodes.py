"""The replicas of partition 0, frozen together with their clocks while their loss is declared."""

import contextlib
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from known_support import IS_CONTROL, start_process
from lastcopy_stale import list_current_replicas
from lib.faults import FaultCluster
from lib.harness import compute_digest, require

SOURCE_PATH = Path(__file__).resolve().parent / "frozen_clock.c"


def create_content() -> bytes:
    """Returns a random blob of partition 0 of 2."""
    while compute_digest(content := os.urandom(2000)) >= "8":
        pass
    return content


class FreezableReplicas:
    def __init__(self, cluster: FaultCluster) -> None:
        """Restarts the replicas with the library frozen_clock.c. `gateway_name` is another node."""
        self.cluster = cluster
        library_path, self.lag_path = cluster.directory / "frozen_clock.so", cluster.directory / "clock-lag"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, SOURCE_PATH], check=True)
        self.lag_path.write_bytes(bytes(8))
        cluster.wait_until_settled()
        self.names = list_current_replicas(cluster)
        self.gateway_name = min(set(cluster.list_names()) - set(self.names))
        cluster.kill_processes(*self.names)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library_path), CLOCK_LAG_FILE=str(self.lag_path)):
            self.processes = [start_process(cluster, name) for name in self.names]
        cluster.wait_until_registered(*self.names)
        time.sleep(15)
        cluster.wait_until_settled()
        require(set(list_current_replicas(cluster)) == set(self.names), "setup: the partition has moved")
        require(404 in cluster.count_read_statuses(self.names[0], ["0" * 64]), "setup: a miss is not answered")

    @contextlib.contextmanager
    def freeze_and_declare_loss(self) -> Iterator[None]:
        """On exit, the replicas resume in a network partition. Except in the control, their clocks omit the pause."""
        freeze_time = time.monotonic()
        for process in self.processes:
            process.send_signal(signal.SIGSTOP)
        self.cluster.isolate_processes(*self.names)
        self.cluster.wait_for_health("DOWN", *self.names)
        self.cluster.run_operation("declare_loss", *self.names)
        yield
        lag_seconds = int(time.monotonic() - freeze_time) + 1
        time.sleep(lag_seconds - (time.monotonic() - freeze_time))
        with self.lag_path.open("r+b") as lag_file:
            lag_file.write(struct.pack("q", 0 if IS_CONTROL else lag_seconds))
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
