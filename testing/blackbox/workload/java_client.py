"""The Java client, in a JVM that lives for the whole run and so keeps its map and connections."""

import base64
import os
import pathlib
import random
import subprocess

from blackbox.events import JAVA_CLIENT, OK, WRONG_CONTENT, Kind, get_time
from blackbox.workload.blobs import choose_range, compute_digest, create_blob, create_large_blob

DRIVER_SOURCE = pathlib.Path(__file__).with_name("ClientDriver.java")
JVM_OPTIONS = ("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-Xmx512m")
FAST_START_JVM_OPTIONS = ("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")
LARGE_BLOB_FRACTION = 0.02


class JavaClient:
    def __init__(self, installation, seeds, log, pool):
        self._log = log
        self._pool = pool
        java = pathlib.Path(os.environ["JAVA_HOME"], "bin", "java")
        command = [java, *JVM_OPTIONS, *FAST_START_JVM_OPTIONS]
        command += ["--class-path", installation / "lib" / "*", DRIVER_SOURCE, *seeds]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._read_answer()

    def write_and_read(self):
        """Writes a new blob, at times while the driver keeps reading it, and reads it and another saved blob."""
        blob = create_large_blob() if random.random() < LARGE_BLOB_FRACTION else create_blob()
        content = base64.b64encode(blob.generate_content()).decode()
        command = f"{random.choice(('put', 'put-while-reading'))} {content}"
        if self._send_command(Kind.WRITE, blob, command, blob.digest) == OK:
            self._pool.add_saved(blob)
            self._read_blob(blob)
        if saved_blob := self._pool.choose_saved():
            random.choice((self._read_blob, self._read_range))(saved_blob)

    def _read_blob(self, blob):
        command = random.choice(("get", "get-concurrently", "get-stream"))
        self._send_command(Kind.READ, blob, f"{command} {blob.digest}", blob.digest)

    def _read_range(self, blob):
        first, last = choose_range(blob)
        expected_digest = compute_digest(blob.generate_content()[first : last + 1])
        self._send_command(Kind.READ, blob, f"get-range {blob.digest} {first} {last + 1 - first}", expected_digest)

    def close(self):
        self._process.communicate()

    def _send_command(self, kind, blob, command, expected_digest):
        start = get_time()
        print(command, file=self._process.stdin, flush=True)
        outcome, _, result = self._read_answer().partition(" ")
        if outcome == OK and result != expected_digest:
            outcome = WRONG_CONTENT
        details = {} if outcome == OK else {"command": command.partition(" ")[0], "message": result}
        self._log.append(kind, start, target=JAVA_CLIENT, outcome=outcome, digest=blob.digest, details=details)
        return outcome

    def _read_answer(self):
        line = self._process.stdout.readline()
        if not line:
            raise RuntimeError(f"{DRIVER_SOURCE.name} exited with status {self._process.wait()}")
        return line.rstrip("\n")
