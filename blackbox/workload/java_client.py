"""The Java client, in a JVM that lives for the whole run and so keeps its map and connections."""

import base64
import os
import pathlib
import subprocess

from blackbox.events import JAVA_CLIENT, OK, WRONG_CONTENT, Kind, get_time
from blackbox.workload.blobs import compute_digest, create_blob

DRIVER_SOURCE = pathlib.Path(__file__).with_name("ClientDriver.java")
JVM_OPTIONS = ("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-Xmx256m")


class JavaClient:
    def __init__(self, installation, seeds, log, pool):
        self._log = log
        self._pool = pool
        java = pathlib.Path(os.environ["JAVA_HOME"], "bin", "java")
        command = [java, *JVM_OPTIONS, "--class-path", installation / "lib" / "*", DRIVER_SOURCE, *seeds]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._read_answer()

    def write_and_read(self):
        """Writes a new blob, and reads it and another saved blob."""
        blob = create_blob()
        content = base64.b64encode(blob.generate_content()).decode()
        if self._send_command(Kind.WRITE, blob, f"put {content}", lambda digest: digest) == OK:
            self._pool.saved.append(blob)
            self._read_blob(blob)
        if saved_blob := self._pool.choose_saved():
            self._read_blob(saved_blob)

    def close(self):
        self._process.communicate()

    def _read_blob(self, blob):
        self._send_command(Kind.READ, blob, f"get {blob.digest}", lambda text: compute_digest(base64.b64decode(text)))

    def _send_command(self, kind, blob, command, get_digest):
        start = get_time()
        print(command, file=self._process.stdin, flush=True)
        outcome, _, result = self._read_answer().partition(" ")
        details = {} if outcome == OK else {"message": result}
        if outcome == OK and get_digest(result) != blob.digest:
            outcome = WRONG_CONTENT
        self._log.append(kind, start, target=JAVA_CLIENT, outcome=outcome, digest=blob.digest, details=details)
        return outcome

    def _read_answer(self):
        line = self._process.stdout.readline()
        if not line:
            raise RuntimeError(f"{DRIVER_SOURCE.name} exited with status {self._process.wait()}")
        return line.rstrip("\n")
