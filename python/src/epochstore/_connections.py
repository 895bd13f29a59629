"""The HTTP connections and gRPC channels to the nodes, with TLS and the token."""

import contextlib
import ipaddress
import json
import os
import re
import ssl
import threading
import urllib.parse
from collections.abc import Iterator, Mapping
from typing import Any

import urllib3

from epochstore.errors import BlobNotFoundError, DigestMismatchError, EpochstoreError, RequestError

RETRIABLE_STATUSES = {408, 429, 500, 502, 503, 504}
MAX_ERROR_BYTES = 64 << 10


class NodeFailure(Exception):
    """An attempt failed in a way that another node, or a later attempt, may not."""

    def __init__(self, message: str, *, is_timeout: bool = False, is_persistent: bool = False) -> None:
        super().__init__(message)
        self.is_timeout = is_timeout
        # Waiting will not help at this node.
        self.is_persistent = is_persistent


class Connections:
    """Thread-safe. A forked process opens its own connections."""

    # gRPC does not work in the child of a process that has used it.
    _grpc_process_id: int | None = None

    def __init__(self, token: str | None, ca_file: str | None, allow_http: bool, pool_size: int) -> None:
        if token is not None and not re.fullmatch("[!-~]+", token):
            raise ValueError("the token must be one word of printable ASCII characters")
        self._headers = {} if token is None else {"authorization": f"Bearer {token}"}
        self._token = token
        self._ca_file = ca_file
        self._allow_http = allow_http
        self._pool_size = pool_size
        if ca_file is not None:
            # A faulty file fails here, and not as an outage. The error of ssl for an absent file omits the path.
            os.stat(ca_file)
            ssl.create_default_context(cafile=ca_file)
        self._reset_connections()

    def __reduce__(self) -> tuple[object, ...]:
        """A worker process gets the settings, and opens its own connections."""
        return Connections, (self._token, self._ca_file, self._allow_http, self._pool_size)

    def is_permitted(self, url: str) -> bool:
        """Whether requests may go to `url`, by the command line's rule for a token without TLS."""
        parts = urllib.parse.urlsplit(url)
        if parts.scheme == "https" or self._allow_http:
            return True
        return self._ca_file is None and (not self._headers or _is_loopback(parts.hostname or ""))

    def close(self) -> None:
        self._check_process()
        with self._lock:
            self._pools.clear()
            while self._channels:
                self._channels.popitem()[1].close()

    @contextlib.contextmanager
    def send_request(
        self,
        method: str,
        url: str,
        timeout: float,
        headers: Mapping[str, str] | None = None,
        body: Any = None,
        response_delay: float = 0,
    ) -> Iterator[Any]:
        """Yields a 2xx response. Raises NodeFailure, also for a failed read of the body, or an EpochstoreError.

        `timeout` limits each wait for the socket. The response may take `response_delay` seconds more.
        """
        self._check_process()
        try:
            response = self._pools.urlopen(
                method,
                url,
                body=body,
                headers={**self._headers, **(headers or {})},
                timeout=urllib3.Timeout(connect=timeout, read=timeout + response_delay),
                retries=False,
                redirect=False,
                preload_content=False,
                decode_content=False,
                enforce_content_length=True,
            )
            try:
                if response.status >= 300:
                    raise _convert_error(response, url)
                yield response
                response.drain_conn()
            except BaseException:
                response.close()
                raise
            finally:
                response.release_conn()
        except urllib3.exceptions.HTTPError as error:
            # A refused connection is a TimeoutError in urllib3, and a stalled send is not.
            is_refused = isinstance(error, urllib3.exceptions.NewConnectionError)
            is_stalled = any(isinstance(cause, TimeoutError) for cause in error.args)
            raise NodeFailure(
                f"{url}: {error}",
                is_timeout=is_stalled or (isinstance(error, urllib3.exceptions.TimeoutError) and not is_refused),
                is_persistent=any(isinstance(cause, ssl.CertificateError) for cause in error.args),
            ) from error

    def request_json(self, url: str, timeout: float, document: object = None) -> Any:
        """Sends GET, or POST if there is a `document`."""
        method, body = ("GET", None) if document is None else ("POST", json.dumps(document).encode())
        with self.send_request(method, url, timeout, {"content-type": "application/json"}, body) as response:
            try:
                return json.loads(response.read())
            except ValueError as error:
                raise NodeFailure(f"{url}: the response is not JSON: {error}", is_persistent=True) from error

    def can_use_grpc(self) -> bool:
        return Connections._grpc_process_id in (None, os.getpid())

    def call_storage_method(self, url: str, method: str, request: bytes, timeout: float) -> bytes:
        """Calls a method of the gRPC service ContentAddressableStorage. Raises NodeFailure for any error."""
        import grpc

        call = self._get_channel(url).unary_unary(
            f"/build.bazel.remote.execution.v2.ContentAddressableStorage/{method}"
        )
        try:
            response: bytes = call(request, timeout=timeout, metadata=tuple(self._headers.items()))
        except grpc.RpcError as error:
            raise NodeFailure(f"{url}: {method}: {error.code().name}: {error.details()}") from error
        return response

    def _get_channel(self, url: str) -> Any:
        import grpc

        self._check_process()
        with self._lock:
            if url not in self._channels:
                Connections._grpc_process_id = os.getpid()
                parts = urllib.parse.urlsplit(url)
                # Like urllib3, it ignores the proxy variables.
                options = [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 2000)]
                if parts.scheme == "https":
                    certificates = ssl.create_default_context(cafile=self._ca_file).get_ca_certs(binary_form=True)
                    roots = "".join(map(ssl.DER_cert_to_PEM_cert, certificates)).encode() or None
                    self._channels[url] = grpc.secure_channel(
                        parts.netloc, grpc.ssl_channel_credentials(roots), options
                    )
                else:
                    self._channels[url] = grpc.insecure_channel(parts.netloc, options)
            return self._channels[url]

    def _check_process(self) -> None:
        if self._process_id != os.getpid():
            # Destroying the parent's channels could block.
            _inherited_channels.append(self._channels)
            self._reset_connections()

    def _reset_connections(self) -> None:
        self._lock = threading.Lock()
        self._pools: Any = urllib3.PoolManager(num_pools=1000, maxsize=self._pool_size, ca_certs=self._ca_file)
        self._channels: dict[str, Any] = {}
        self._process_id = os.getpid()


_inherited_channels: list[object] = []


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _convert_error(response: Any, url: str) -> NodeFailure | EpochstoreError:
    """Only the code NOT_FOUND proves absence: a proxy or a wrong path also gives the status 404."""
    try:
        document = json.loads(response.read(MAX_ERROR_BYTES))
        code, message = str(document["code"]), f"{url}: {document['message']}"
    except (ValueError, KeyError, TypeError):
        code, message = f"HTTP_{response.status}", f"{url}: {response.reason}"
    if response.status in RETRIABLE_STATUSES:
        return NodeFailure(f"{code}: {message}")
    if code == "NOT_FOUND":
        return BlobNotFoundError(message)
    return DigestMismatchError(message) if code == "DIGEST_MISMATCH" else RequestError(code, message)
