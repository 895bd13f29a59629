"""Responses that a healthy node does not send, from a mock server, and invalid arguments."""

import http.server
import json
import os
import threading
from collections.abc import Callable
from pathlib import Path

import pytest
from mock_cluster import MockServer
from support import compute_digest

from epochstore import CheckResult, Client, DigestMismatchError, RequestError, UnavailableError

CONTENT = bytes(range(256)) * 10_000
DIGEST = compute_digest(CONTENT)
UNAVAILABLE = (503, {}, b'{"code": "UNAVAILABLE", "message": "absence is unproven"}')


@pytest.fixture
def create_client():
    """Its server sends the given status, headers and body in turn, and repeats the last."""
    servers = []

    def start_server(*responses, timeout=120):
        remaining_responses = list(responses)

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("content-length", 0)))
                status, headers, body = remaining_responses.pop(0) if remaining_responses else responses[-1]
                self.send_response(status)
                for name, value in ({"content-length": len(body)} | headers).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else body)

            do_HEAD = do_POST = do_GET

        servers.append(MockServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=[0.01]).start()
        return Client(f"http://127.0.0.1:{servers[-1].server_port}", direct=False, timeout=timeout)

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()


def test_wrong_content_is_refused(create_client, tmp_path):
    client = create_client((200, {}, CONTENT[:-1] + b"x"))
    with pytest.raises(DigestMismatchError):
        client.get_bytes(DIGEST)
    with pytest.raises(DigestMismatchError):
        client.get_file(DIGEST, tmp_path / "output")
    assert not list(tmp_path.iterdir())


def test_truncated_download_resumes(create_client, sent_requests):
    offset, size = 1 << 20, len(CONTENT)
    client = create_client(
        (200, {"content-length": size}, CONTENT[:offset]),
        UNAVAILABLE,
        (206, {"content-range": f"bytes {offset}-{size - 1}/{size}"}, CONTENT[offset:]),
    )
    assert client.get_bytes(DIGEST) == CONTENT
    assert sent_requests[-1][2] == {"range": f"bytes={offset}-"}


@pytest.mark.parametrize("method", ["get_bytes", "get_range", "get_file"])
def test_wrong_content_is_read_again(create_client: Callable[..., Client], tmp_path: Path, method: str) -> None:
    size, wrong_content = len(CONTENT), b"x" + CONTENT[1:]
    client = create_client(
        *[(206, {"content-range": f"bytes 0-{size - 1}/{size}"}, wrong_content)] * (2 if method == "get_range" else 1),
        (206, {"content-range": f"bytes 0-0/{size}"}, CONTENT[:1]),
        (206, {"content-range": f"bytes 1-{size - 1}/{size}"}, CONTENT[1:]),
    )
    arguments = {"get_bytes": [], "get_range": [0, 2 * size], "get_file": [tmp_path / "output"]}[method]
    assert (getattr(client, method)(DIGEST, *arguments) or (tmp_path / "output").read_bytes()) == CONTENT


def test_link_to_a_descriptor_or_pipe_is_kept(create_client: Callable[..., Client], tmp_path: Path) -> None:
    client = create_client((200, {}, CONTENT))
    os.mkfifo(tmp_path / "pipe")
    with open(tmp_path / "redirected", "wb") as file:
        (tmp_path / "stdout").symlink_to(f"/proc/self/fd/{file.fileno()}")
        (tmp_path / "indirect").symlink_to("stdout")
        (tmp_path / "pipe-link").symlink_to("pipe")
        for name in ("stdout", "indirect", "pipe-link"):
            with pytest.raises(FileExistsError):
                client.get_file(DIGEST, tmp_path / name)
            assert (tmp_path / name).is_symlink()
    (tmp_path / "file-link").symlink_to("redirected")
    client.get_file(DIGEST, tmp_path / "file-link")
    assert (tmp_path / "file-link").read_bytes() == CONTENT and not (tmp_path / "redirected").read_bytes()


def test_ignored_range_is_refused(create_client):
    with pytest.raises(UnavailableError, match="bytes=5-14"):
        create_client((200, {}, CONTENT)).get_range(DIGEST, 5, 10)


@pytest.mark.parametrize("method", [Client.get_bytes, Client.get_size, Client.is_saved])
@pytest.mark.parametrize(
    "response, error_type",
    [
        (UNAVAILABLE, UnavailableError),
        ((404, {}, b"<h1>Not Found</h1>"), RequestError),
        ((404, {}, b'{"code": "UNKNOWN_PATH", "message": ""}'), RequestError),
    ],
)
def test_error_is_not_absence(create_client, method, response, error_type):
    with pytest.raises(error_type):
        method(create_client(response, timeout=2 if response is UNAVAILABLE else 120), DIGEST)


def test_undecided_is_not_missing(create_client):
    client = create_client((200, {}, json.dumps({"missing": [DIGEST], "undecided": [DIGEST]}).encode()))
    assert client.check_blobs([DIGEST]) == CheckResult(set(), set(), {DIGEST})
    with pytest.raises(UnavailableError):
        client.is_saved(DIGEST)


@pytest.mark.parametrize(
    "options, message",
    [
        ({"urls": None}, "EPOCHSTORE_NODE_URL"),
        ({"urls": "store.example:7410"}, "invalid url"),
        ({"urls": "https://user:secret@store.example"}, "pass token instead"),
        ({"urls": "http://store.example", "token": "secret"}, "unencrypted"),
        ({"token": "two\nsecret"}, "one word"),
        ({"namespace": "../x"}, "invalid namespace"),
    ],
)
def test_invalid_settings(options, message):
    with pytest.raises(ValueError, match=message) as error:
        Client(**{"urls": "https://store.example"} | options)
    assert "secret" not in str(error.value)


def test_invalid_arguments(create_client, tmp_path):
    client = create_client(UNAVAILABLE)
    with pytest.raises(ValueError, match="invalid digest"):
        client.get_bytes("../v1/node")
    with pytest.raises(TypeError, match="one string"):
        client.check_blobs(DIGEST)
    with pytest.raises(ValueError, match="not a regular file"):
        client.put_file(tmp_path)
    with pytest.raises(FileExistsError):
        client.get_file(DIGEST, tmp_path)
