"""Recorded traffic through Git LFS, the Python package and trees, in the events of record_traffic.py."""
import random
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from record_cluster import LAUNCHER, compute_digest
from record_traffic import Blob, HttpInterface, Traffic

Result = dict[str, Any]
LFS_HEADERS = {"Accept": "application/vnd.git-lfs+json", "Content-Type": "application/vnd.git-lfs+json"}
TREE_FILE_COUNT = 6


class LfsInterface:
    name = "lfs"

    def __init__(self, traffic: Traffic) -> None:
        self.http = HttpInterface(traffic)

    def send_batch(self, operation: str, blobs: list[Blob]) -> list[tuple[Result, Any]]:
        """Returns the result and the action of each blob."""
        body = {"operation": operation, "objects": [{"oid": blob.digest, "size": blob.size} for blob in blobs]}
        response, result = self.http.send_request("POST", "/lfs/objects/batch", body, LFS_HEADERS)
        if response.status != 200:
            return [(result | {"outcome": "error"}, None)] * len(blobs)
        objects = {item["oid"]: item for item in response.parse_json()["objects"]}
        answers = []
        for item in (objects[blob.digest] for blob in blobs):
            if error := item.get("error"):
                outcome = "not_found" if error["code"] == 404 else "error"
                answers.append((result | {"outcome": outcome, "message": error["message"]}, None))
            else:
                answers.append((result, item.get("actions", {}).get(operation)))
        return answers

    def send_transfer(self, method: str, result: Result, action: Any, content: bytes | None = None) -> Result:
        path = "/" + action["href"].split("/", 3)[3]
        response, result = self.http.send_request(method, path, content, gateway=result["process"])
        return result | {"value": compute_digest(response.body)[:16]}

    def put_blobs(self, blobs: list[Blob]) -> list[Result]:
        result, action = self.send_batch("upload", blobs)[0]
        content = self.http.traffic.generate_content(blobs[0])
        return [self.send_transfer("PUT", result, action, content) if action else result]

    def read_blob(self, blob: Blob, kind: str, first: int, length: int) -> Result:
        result, action = self.send_batch("download", [blob])[0]
        return self.send_transfer("GET", result, action) if action else result

    def check_existence(self, blobs: list[Blob], should_verify: bool) -> list[Result]:
        """A push skips the objects without an action."""
        answers = self.send_batch("upload", blobs)
        return [result | {"outcome": "missing"} if action else result for result, action in answers]


class PythonInterface:
    """No fault cuts this client off, so it reaches both sides of a partition."""

    name = "python"

    def __init__(self, traffic: Traffic) -> None:
        sys.path.insert(0, str(LAUNCHER.parents[1] / "python/src"))
        import epochstore

        self.traffic, self.package, cluster = traffic, epochstore, traffic.cluster
        urls = [cluster.get_url(name) for name in cluster.racks]
        self.client = epochstore.Client(urls, token=cluster.write_token, ca_file=cluster.ca_file)

    def run_call(self, call: Callable[[], Any]) -> Result:
        try:
            result = {"outcome": "ok", "value": call()}
        except self.package.BlobNotFoundError:
            result = {"outcome": "not_found"}
        except self.package.UnavailableError as error:
            result = {"outcome": "error", "message": f"UNAVAILABLE: {error}"[:400]}
        except self.package.EpochstoreError as error:
            result = {"outcome": "exception", "message": repr(error)[:400]}
        return {"process": self.name} | result

    def put_blobs(self, blobs: list[Blob]) -> list[Result]:
        return [self.run_call(lambda: self.client.put_bytes(self.traffic.generate_content(blobs[0])))]

    def read_blob(self, blob: Blob, kind: str, first: int, length: int) -> Result:
        calls = {
            "get": lambda: compute_digest(self.client.get_bytes(blob.digest))[:16],
            "head": lambda: str(self.client.get_size(blob.digest)),
            "range": lambda: compute_digest(self.client.get_range(blob.digest, first, length))[:16],
        }
        return self.run_call(calls[kind])

    def check_existence(self, blobs: list[Blob], should_verify: bool) -> list[Result]:
        result = self.run_call(lambda: self.client.check_blobs([blob.digest for blob in blobs], verify=should_verify))
        if (sets := result.pop("value", None)) is None:
            return [result] * len(blobs)
        outcomes = {"ok": sets.saved, "not_found": sets.missing, "undecided": sets.undecided}
        matches = ([outcome for outcome, digests in outcomes.items() if blob.digest in digests] for blob in blobs)
        return [result | {"outcome": found[0] if len(found) == 1 else "inconsistent"} for found in matches]


def encode_field(number: int, content: bytes) -> bytes:
    """Encodes a protobuf field of under 128 bytes."""
    return bytes([number << 3 | 2, len(content)]) + content


def encode_directory(blobs: dict[str, Blob]) -> bytes:
    """Follows docs/trees.md, for files of 128 to 16,383 bytes."""
    message = b""
    for name, blob in sorted(blobs.items()):
        digest = encode_field(1, blob.digest.encode()) + bytes([0x10, blob.size & 0x7F | 0x80, blob.size >> 7])
        message += encode_field(1, encode_field(1, name.encode()) + encode_field(2, digest))
    return message


class TreeTraffic:
    """Records the upload or restore of a tree as a write or read of each of its blobs."""

    def __init__(self, traffic: Traffic, python: PythonInterface) -> None:
        self.traffic, self.python, self.http = traffic, python, HttpInterface(traffic)
        self.saved_trees: list[tuple[str, dict[str, Blob]]] = []

    def run_command(self, *arguments: object) -> Result:
        process = self.traffic.cluster.start_cli(*arguments)
        try:
            output = process.communicate(timeout=120)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = process.communicate()[0]
        if process.returncode == 0:
            digest = re.search(r"^[0-9a-f]{64}", output, re.MULTILINE)
            return {"process": "cli", "outcome": "ok", "value": digest and digest[0]}
        return {
            "process": "cli",
            "outcome": "not_found" if "NOT_FOUND" in output else "error",
            "message": output[-400:],
        }

    def upload_tree(self, directory: Path) -> None:
        traffic = self.traffic
        blobs = {f"file-{index}": traffic.create_blob(random.randint(128, 16383)) for index in range(TREE_FILE_COUNT)}
        for name, blob in blobs.items():
            (directory / name).write_bytes(traffic.generate_content(blob))
        root = encode_directory(blobs)
        root_digest, start = compute_digest(root), time.monotonic()
        if random.random() < 0.3:
            result = self.run_command("put", "--tree", directory)
        else:
            result = self.python.run_call(lambda: self.python.client.put_tree(directory))
        traffic.record_event("put", start, via="tree", digest=root_digest, size=len(root), is_root=True, **result)
        for blob in blobs.values():
            traffic.record_event("put", start, via="tree", digest=blob.digest, size=blob.size, **result)
            (traffic.saved if result["outcome"] == "ok" else traffic.attempted).append_blob(blob)
        if result["outcome"] == "ok":
            self.saved_trees.append((root_digest, blobs))

    def record_read(self, start: float, blob: Blob, result: Result, content: bytes) -> None:
        result = result | {"value": compute_digest(content)[:16], "expected": blob.digest[:16]}
        self.traffic.record_event("get", start, via="tree", digest=blob.digest, size=blob.size, **result)

    def restore_tree(self, directory: Path) -> None:
        (root_digest, blobs), start = random.choice(self.saved_trees), time.monotonic()
        if random.random() < 0.3:
            result = self.run_command("get", "--tree", root_digest, "-o", directory)
        else:
            result = self.python.run_call(lambda: self.python.client.get_tree(root_digest, directory))
        for name, blob in blobs.items():
            path = directory / name
            self.record_read(start, blob, result, path.read_bytes() if path.exists() else b"")
        for name, blob in blobs.items():
            start = time.monotonic()
            response, result = self.http.send_request("GET", f"/tree/{root_digest}/{name}")
            self.record_read(start, blob, result, response.body)

    def run_step(self) -> None:
        with tempfile.TemporaryDirectory(dir=self.traffic.cluster.directory) as directory:
            should_upload = not self.saved_trees or random.random() < 0.5
            (self.upload_tree if should_upload else self.restore_tree)(Path(directory))


def run_lfs_step(traffic: Traffic, interface: LfsInterface) -> None:
    draw, start = random.random(), time.monotonic()
    if draw < 0.3:
        blob = traffic.create_blob() if draw < 0.25 else traffic.choose_blob()
        traffic.write_blobs(interface, [blob])
        traffic.read_blob(interface, blob, "get")
    elif draw < 0.5:
        blobs = [traffic.choose_blob() for _ in range(3)]
        for blob, result in zip(blobs, interface.check_existence(blobs, True)):
            traffic.record_event("exists", start, via=interface.name, digest=blob.digest, size=blob.size, **result)
    else:
        traffic.read_blob(interface, traffic.choose_blob(), "get")


def start_tool_load(traffic: Traffic, interval_s: float) -> None:
    def start_threads() -> None:
        python = PythonInterface(traffic)
        for _ in range(2):
            traffic.start_thread(2 * interval_s, run_lfs_step, traffic, LfsInterface(traffic))
            traffic.start_thread(2 * interval_s, traffic.run_step, python)
        traffic.start_thread(4, TreeTraffic(traffic, python).run_step)

    traffic.start_worker(start_threads)
