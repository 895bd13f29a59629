"""Mock nodes that store every blob of a dictionary, and whose faults a test sets."""

import contextlib
import dataclasses
import http.server
import json
import sys
import threading
from collections.abc import Callable, Iterator

from support import compute_digest

# The status, and the body or a JSON document.
Answer = tuple[int, object]


class MockServer(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *arguments: object) -> None:
        """A client closes the connection when it refuses a response."""
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(*arguments)


@dataclasses.dataclass
class MockNode:
    # None for a node of 0.4.0.
    cluster_id: str | None
    blobs: dict[str, bytes]
    # The placement, in which the first 3 nodes are the replicas of all blobs.
    members: list["MockNode"]
    url: str = ""
    # Takes the path, and may block or replace the answer.
    intercept_request: Callable[[str], Answer | None] = lambda path: None
    paths: list[str] = dataclasses.field(default_factory=list)

    def create_answer(self, method: str, path: str, body: bytes) -> Answer:
        self.paths.append(path)
        if answer := self.intercept_request(path):
            return answer
        if path == "/v1/placement":
            nodes = [{"url": member.url} for member in self.members]
            return 200, {"nodes": nodes, "partitions": [list(range(min(3, len(nodes))))]}
        if path == "/v1/find-missing":
            return 200, {"missing": list(set(json.loads(body)["digests"]) - self.blobs.keys()), "undecided": []}
        if method == "PUT":
            self.blobs[compute_digest(body)] = body
        if path == "/v1/node" or method == "PUT":
            return 200, {}
        return (200, self.blobs[path[-64:]]) if path[-64:] in self.blobs else create_error(404, "NOT_FOUND")


def create_error(status: int, code: str, message: str = "") -> Answer:
    return status, {"code": code, "message": message}


@contextlib.contextmanager
def serve_node(node: MockNode) -> Iterator[None]:
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            if node.cluster_id and self.headers.get("epochstore-cluster", "*") not in ("*", node.cluster_id):
                status, document = create_error(503, "WRONG_CLUSTER")
            else:
                status, document = node.create_answer(self.command, self.path, body)
            content = document if isinstance(document, bytes) else json.dumps(document).encode()
            self.send_response(status)
            self.send_header("content-length", str(len(content)))
            if node.cluster_id:
                self.send_header("epochstore-cluster", node.cluster_id)
            self.end_headers()
            self.wfile.write(content)

        do_PUT = do_POST = do_GET

        def log_message(self, *arguments: object) -> None:
            pass

    with MockServer(("127.0.0.1", 0), Handler) as server:
        node.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield
        finally:
            server.shutdown()
