"""Reads HTTP responses, and tells the failures of one node from the answers of the cluster."""

import contextlib
import errno
import http.client
import json
import ssl
from collections.abc import Iterator
from typing import Any

from epochstore.errors import BlobNotFoundError, DigestMismatchError, EpochstoreError, RequestError

RETRIABLE_STATUSES = {408, 429, 500, 502, 503, 504}
OVERLOAD_CODES = ("OVERLOADED", "EXPIRED")
MAX_ERROR_BYTES = 64 << 10


class NodeFailure(Exception):
    """An attempt failed in a way that another node, or a later attempt, may not."""

    def __init__(
        self,
        message: str,
        *,
        is_unreachable: bool = False,
        is_timeout: bool = False,
        is_persistent: bool = False,
        is_overload: bool = False,
        retry_delay: float = 0,
    ) -> None:
        super().__init__(message)
        # The node did not answer, or is not of this cluster.
        self.is_unreachable = is_unreachable or is_timeout
        self.is_timeout = is_timeout
        # Waiting will not help at this node.
        self.is_persistent = is_persistent
        self.is_overload = is_overload
        # The seconds of Retry-After.
        self.retry_delay = retry_delay


@contextlib.contextmanager
def convert_socket_errors(url: str) -> Iterator[None]:
    try:
        yield
    except (OSError, http.client.HTTPException) as error:
        if isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE):
            raise
        raise NodeFailure(
            f"{url}: {type(error).__name__}: {error}",
            is_unreachable=True,
            is_timeout=isinstance(error, TimeoutError),
            is_persistent=isinstance(error, ssl.CertificateError),
        ) from error


class Response:
    def __init__(self, response: http.client.HTTPResponse, url: str) -> None:
        self.status = response.status
        self.headers = response.headers
        self._response = response
        self._url = url

    def read(self, max_bytes: int | None = None) -> bytes:
        """Returns fewer than `max_bytes` only at the end of the body or of the connection."""
        with convert_socket_errors(self._url):
            return self._response.read(max_bytes)

    def read_json(self) -> Any:
        try:
            return json.loads(self.read())
        except ValueError as error:
            raise NodeFailure(f"{self._url}: the response is not JSON: {error}", is_persistent=True) from error

    def discard_body(self) -> bool:
        """Reads the rest of a short body. Returns whether the connection can take another request."""
        if (self._response.length or 0) <= MAX_ERROR_BYTES:
            with contextlib.suppress(NodeFailure):
                self.read(MAX_ERROR_BYTES)
                return self._response.isclosed() and not self._response.will_close
        return False

    def read_error(self) -> NodeFailure | EpochstoreError:
        """Only the code NOT_FOUND proves absence: a proxy or a wrong path also gives the status 404."""
        try:
            document = json.loads(self.read(MAX_ERROR_BYTES))
            code, message = str(document["code"]), f"{self._url}: {document['message']}"
        except (ValueError, KeyError, TypeError):
            code, message = f"HTTP_{self.status}", f"{self._url}: {self._response.reason}"
        if code == "WRONG_CLUSTER":
            return NodeFailure(f"{code}: {message}", is_unreachable=True)
        # A node of 0.4.0 reports its own full spool with the code for full replicas.
        if self.status in RETRIABLE_STATUSES or (code == "NO_SPACE" and "use another node" in message):
            retry_after = self.headers.get("retry-after", "")
            return NodeFailure(
                f"{code}: {message}",
                is_overload=code in OVERLOAD_CODES or self.status == 429,
                retry_delay=float(retry_after) if retry_after.isdecimal() else 0,
            )
        if code == "NOT_FOUND":
            return BlobNotFoundError(message)
        return DigestMismatchError(message) if code == "DIGEST_MISMATCH" else RequestError(code, message)
