"""HTTP requests to one process, with the outcome in the record's terms."""

import dataclasses
import http.client
import json
import select
import threading
import urllib.parse

from blackbox.events import NO_RESPONSE, OK

# Above the product's own deadline of 5 s, so that its error arrives first.
REQUEST_TIMEOUT_SECONDS = 12


@dataclasses.dataclass
class Response:
    status: int = 0
    body: bytes = b""
    headers: dict = dataclasses.field(default_factory=dict)

    def parse_json(self):
        """Returns the body as a JSON object, or an empty one if the body is something else."""
        is_json = self.body and "json" in self.headers.get("content-type", "")
        return json.loads(self.body) if is_json else {}

    @property
    def outcome(self):
        if self.status == 0:
            return NO_RESPONSE
        return OK if self.status < 300 else self.parse_json().get("code", f"HTTP_{self.status}")

    @property
    def epoch(self):
        value = self.headers.get("epochstore-epoch")
        return None if value is None else int(value)


class Endpoint:
    """The HTTP port of the process `name`. Each thread has its own connection, and no request is repeated."""

    def __init__(self, name, url, token=None):
        self.name = name
        self.url = url
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._thread_state = threading.local()

    def send_request(self, method, path, body=None, headers=None):
        """Returns the response, with status 0 if none arrived in full. A dict `body` is sent as JSON."""
        if isinstance(body, dict):
            body = json.dumps(body).encode()
        connection = self._get_connection()
        try:
            connection.request(method, path, body, self._headers | (headers or {}))
            response = connection.getresponse()
            response_headers = {name.lower(): value for name, value in response.getheaders()}
            return Response(response.status, response.read(), response_headers)
        except (OSError, http.client.HTTPException):
            connection.close()
            return Response()

    def close_connection(self):
        """The calling thread's next request opens a new connection."""
        self._get_connection().close()

    def is_ready(self):
        return self.send_request("GET", "/readyz").outcome == OK

    def _get_connection(self):
        if not hasattr(self._thread_state, "connection"):
            address = urllib.parse.urlsplit(self.url).netloc
            self._thread_state.connection = http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
        connection = self._thread_state.connection
        # An idle socket is readable only if the server has closed it, which is no failure of the next request.
        if connection.sock and select.select([connection.sock], [], [], 0)[0]:
            connection.close()
        return connection
