"""An HTTP proxy that gives a correct process a defect."""

import dataclasses
import http.server
import json
import random
import threading

from blackbox.endpoint import Endpoint, Response
from blackbox.events import OK
from blackbox.workload.blobs import compute_digest

FORWARDED_HEADERS = ("authorization", "epochstore-epoch", "idempotency-key", "range")


@dataclasses.dataclass
class Request:
    method: str
    path: str
    body: bytes
    headers: dict

    def is_upload(self):
        return self.method in ("PUT", "POST") and self.path.startswith("/cas")

    def is_download(self):
        return self.method == "GET" and self.path.startswith("/cas")


def create_json_response(status, document):
    return Response(status, json.dumps(document).encode(), {"content-type": "application/json"})


def acknowledge_without_storing(request, forward):
    return create_json_response(201, {"digest": compute_digest(request.body)}) if request.is_upload() else forward()


def answer_not_found(request, forward):
    return create_json_response(404, {"code": "NOT_FOUND"}) if request.is_download() else forward()


def corrupt_content(request, forward):
    response = forward()
    has_content = request.is_download() and response.outcome == OK
    return dataclasses.replace(response, body=response.body[::-1]) if has_content else response


def report_all_as_saved(request, forward):
    is_query = request.path == "/v1/find-missing"
    return create_json_response(200, {"missing": [], "undecided": []}) if is_query else forward()


def replay_old_epoch(request, forward):
    response = forward()
    if request.is_download():
        response.headers["epochstore-epoch"] = "1"
    return response


def ignore_epoch_stamp(request, forward):
    request.headers.pop("epochstore-epoch", None)
    return forward()


def refuse_but_apply(request, forward):
    response = forward()
    return create_json_response(409, {"code": "UNSAFE"}) if request.path == "/v1/operations" else response


def fork_history(request, forward):
    response = forward()
    if not request.path.startswith("/v1/history") or response.status != 200:
        return response
    document = response.parse_json()
    for entry in document["entries"][-1:]:
        entry["operator"] = str(random.random())
    return create_json_response(200, document)


class DefectiveProxy(http.server.ThreadingHTTPServer):
    """Answers with `defect(request, forward)`, where `forward()` returns the response of `upstream`."""

    def __init__(self, upstream, defect):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.upstream = upstream
        self.defect = defect
        self.endpoint = Endpoint(upstream.name, f"http://127.0.0.1:{self.server_port}")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def read_body(self):
        if "transfer-encoding" not in self.headers:
            return self.rfile.read(int(self.headers.get("content-length", 0)))
        body = b""
        while chunk := self.rfile.read(int(self.rfile.readline(), 16) + len(b"\r\n")).removesuffix(b"\r\n"):
            body += chunk
        return body

    def handle_request(self):
        body = self.read_body()
        headers = {name: self.headers[name] for name in FORWARDED_HEADERS if name in self.headers}
        request = Request(self.command, self.path, body, headers)
        response = self.server.defect(
            request, lambda: self.server.upstream.send_request(self.command, self.path, body or None, request.headers)
        )
        self.send_response(response.status or 502)
        for name, value in ({"content-length": len(response.body)} | response.headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.body)

    do_GET = do_HEAD = do_POST = do_PUT = handle_request

    def log_message(self, *_):
        pass
