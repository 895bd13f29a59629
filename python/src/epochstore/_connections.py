"""The HTTP requests and gRPC calls to the nodes, with TLS, the token and the cluster's identity."""

import contextlib
import http.client
import ipaddress
import json
import os
import ssl
import time
import urllib.parse
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from epochstore import _pools
from epochstore._credentials import Token, TrustedCertificates
from epochstore._responses import OVERLOAD_CODES, NodeFailure, Response, convert_socket_errors
from epochstore._tasks import check_cancellation
from epochstore.errors import EpochstoreError, RequestError

CLUSTER_HEADER = "epochstore-cluster"
USER_AGENT = "epochstore-python"
POLL_INTERVAL_SECONDS = 0.5


class Connections:
    """Thread-safe. A forked process opens its own connections."""

    # gRPC does not work in the child of a process that has used it.
    _grpc_process_id: int | None = None

    def __init__(self, token: Token, certificates: TrustedCertificates, allow_http: bool) -> None:
        self._token = token
        self._certificates = certificates
        self._allow_http = allow_http
        # Has CLUSTER_HEADER once a node has named its cluster. `setdefault` lets the first one win.
        self._cluster_headers: dict[str, str] = {}
        # For the URL of each node of any placement so far, whether the last one has it.
        self._memberships: dict[str, bool] = {}
        self._channels = _pools.ChannelPool()
        self._owner = object()
        weakref.finalize(self, _pools.close_connections, self._owner)

    def __reduce__(self) -> tuple[object, ...]:
        """A worker process gets the settings and the cluster, and opens its own connections."""
        state = {"_cluster_headers": self._cluster_headers.copy(), "_memberships": self._memberships}
        return Connections, (self._token, self._certificates, self._allow_http), state

    def is_permitted(self, url: str) -> bool:
        """Whether requests may go to `url`, by the command line's rule for a token without TLS."""
        parts = urllib.parse.urlsplit(url)
        if parts.scheme == "https" or self._allow_http:
            return True
        return self._certificates.path is None and (self._token.value is None or _is_loopback(parts.hostname or ""))

    def record_members(self, urls: Iterable[str]) -> None:
        self._memberships = dict.fromkeys(self._memberships, False) | dict.fromkeys(urls, True)

    def close(self) -> None:
        _pools.close_connections(self._owner)
        self._channels.close_channels()

    @contextlib.contextmanager
    def send_request(
        self,
        method: str,
        url: str,
        timeout: float,
        headers: Mapping[str, str] | None = None,
        body: Iterable[bytes] = (),
        response_delay: float = 0,
        check_node: Callable[[], object] | None = None,
    ) -> Iterator[Response]:
        """Yields a 2xx response. Raises NodeFailure, also for a failed read of the body, or an EpochstoreError.

        `timeout` limits each wait for the socket. The response may take `response_delay` seconds more, unless
        `check_node`, which is called twice in each `timeout`, raises an exception. A `body` needs a content-length.
        """
        path_index = url.index("/", len("https://"))
        origin, token = url[:path_index], self._token.value
        connection = _pools.take_connection(self._owner, origin) or self._open_connection(origin, timeout)
        is_reusable = False
        try:
            connection.sock.settimeout(timeout)
            all_headers = {
                "user-agent": USER_AGENT,
                CLUSTER_HEADER: "*",
                **self._create_headers(token),
                **(headers or {}),
            }
            is_sent = _write_request(connection, method, url, url[path_index:], all_headers, body)
            connection.response_class = http.client.HTTPResponse
            if response_delay >= POLL_INTERVAL_SECONDS:
                connection.response_class = _create_delayed_response(connection, timeout, response_delay, check_node)
            with convert_socket_errors(url):
                raw_response = connection.getresponse()
            with raw_response:
                response = Response(raw_response, url)
                error = response.read_error() if response.status >= 300 else None
                if not isinstance(error, NodeFailure):
                    self._check_cluster(response, origin)
                if error is not None:
                    is_reusable = is_sent and response.discard_body()
                    raise self._explain_refusal(error, token) if response.status == 401 else error
                yield response
                is_reusable = is_sent and response.discard_body()
        except NodeFailure as failure:
            if failure.is_unreachable:
                # If the node's machine has rebooted, each of them would cost another failure.
                _pools.close_connections(self._owner, origin)
            raise
        finally:
            if is_reusable:
                _pools.release_connection(self._owner, origin, connection)
            else:
                connection.close()

    def request_json(
        self,
        url: str,
        timeout: float,
        document: object = None,
        response_delay: float = 0,
        check_node: Callable[[], object] | None = None,
    ) -> Any:
        """Sends GET, or POST if there is a `document`."""
        method, body = ("GET", []) if document is None else ("POST", [json.dumps(document).encode()])
        headers = {"content-type": "application/json", "content-length": str(len(body[0]))} if body else {}
        with self.send_request(method, url, timeout, headers, body, response_delay, check_node) as response:
            return response.read_json()

    def probe_node(self, url: str, timeout: float) -> None:
        """Raises NodeFailure only if the node is unreachable."""
        try:
            with self.send_request("GET", f"{url}/v1/node", timeout):
                pass
        except NodeFailure as failure:
            if failure.is_unreachable:
                raise
        except EpochstoreError:
            pass

    def can_use_grpc(self) -> bool:
        return Connections._grpc_process_id in (None, os.getpid())

    def call_storage_method(self, url: str, method: str, request: bytes, timeout: float) -> bytes:
        """Calls a method of the gRPC service ContentAddressableStorage. Raises NodeFailure for any error."""
        import grpc

        start_time = time.monotonic()
        with self._channels.use_channel(url, self._create_channel) as channel:
            call = channel.unary_unary(f"/build.bazel.remote.execution.v2.ContentAddressableStorage/{method}")
            try:
                metadata = tuple(self._create_headers(self._token.value).items())
                response: bytes = call(request, timeout=timeout, metadata=metadata)
            except grpc.RpcError as error:
                raise NodeFailure(
                    f"{url}: {method}: {error.code().name}: {error.details()}",
                    is_overload=(error.details() or "").startswith(OVERLOAD_CODES),
                    # A connection attempt that times out gives UNAVAILABLE.
                    is_timeout=time.monotonic() - start_time > 0.9 * timeout,
                ) from error
        return response

    def _create_headers(self, token: str | None) -> dict[str, str]:
        return self._cluster_headers | ({} if token is None else {"authorization": f"Bearer {token}"})

    def _check_cluster(self, response: Response, origin: str) -> None:
        """Raises NodeFailure unless the response may be from the cluster that has answered first."""
        expected_id, cluster_id = self._cluster_headers.get(CLUSTER_HEADER), response.headers.get(CLUSTER_HEADER)
        if cluster_id is not None and (expected_id is not None or self._memberships.get(origin, True)):
            expected_id = self._cluster_headers.setdefault(CLUSTER_HEADER, cluster_id)
            is_member = cluster_id == expected_id
        else:
            # A node of 0.4.0 names no cluster, nor does a refusal of the token, so the placement must vouch for it. A
            # URL that no placement has listed may be a proxy, and passes unless the cluster is known to name itself.
            may_be_proxy = expected_id is None or not self._memberships or response.status in (401, 403)
            is_member = self._memberships.get(origin, may_be_proxy)
        if not is_member:
            raise NodeFailure(f"{origin} has {cluster_id=}, expected {expected_id}", is_unreachable=True)

    def _explain_refusal(self, error: Exception, sent_token: str | None) -> Exception:
        self._token.reload_file()
        if self._token.value != sent_token:
            return NodeFailure(f"{error}; the token file has changed meanwhile")
        if sent_token is None and isinstance(error, RequestError):
            hint = "pass a read or write token as token, token_file or EPOCHSTORE_NODE_TOKEN"
            return RequestError(error.code, f"{error.args[1]}; {hint}")
        return error

    def _open_connection(self, origin: str, timeout: float) -> http.client.HTTPConnection:
        scheme, _, address = origin.partition("://")
        if scheme == "https":
            context = self._certificates.load_context()
            connection: http.client.HTTPConnection = http.client.HTTPSConnection(
                address, timeout=timeout, context=context
            )
        else:
            connection = http.client.HTTPConnection(address, timeout=timeout)
        try:
            with convert_socket_errors(origin):
                connection.connect()
        except BaseException:
            connection.close()
            raise
        return connection

    def _create_channel(self, url: str) -> Any:
        import grpc

        Connections._grpc_process_id = os.getpid()
        parts = urllib.parse.urlsplit(url)
        # Like http.client, it ignores the proxy variables.
        options = [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 2000)]
        if parts.scheme != "https":
            return grpc.insecure_channel(parts.netloc, options)
        certificates = self._certificates.load_context().get_ca_certs(binary_form=True)
        roots = "".join(map(ssl.DER_cert_to_PEM_cert, certificates)).encode() or None
        return grpc.secure_channel(parts.netloc, grpc.ssl_channel_credentials(roots), options)


def _write_request(
    connection: http.client.HTTPConnection,
    method: str,
    url: str,
    path: str,
    headers: Mapping[str, str],
    body: Iterable[bytes],
) -> bool:
    """Returns False if the node has closed the connection before the body's end, which it does after a refusal."""
    with convert_socket_errors(url):
        connection.request(method, path, headers=headers)
    # An error of the body's source is local.
    for chunk in body:
        with convert_socket_errors(url):
            try:
                connection.sock.sendall(chunk)
            except (ConnectionError, ssl.SSLEOFError):
                return False
    return True


def _create_delayed_response(
    connection: http.client.HTTPConnection, timeout: float, delay: float, check_node: Callable[[], object] | None
) -> Any:
    """Returns a factory of responses that first waits for the head, since a read that has timed out cannot resume."""

    def has_input(response: http.client.HTTPResponse) -> bool:
        if not _pools.wait_until_readable(connection, min(POLL_INTERVAL_SECONDS, timeout / 2)):
            return False
        # The input may be only a TLS session ticket.
        connection.sock.settimeout(0)
        try:
            response.fp.peek(1)
            return True
        except ssl.SSLWantReadError:
            return False
        finally:
            connection.sock.settimeout(timeout)

    def create_response(*arguments: Any, **options: Any) -> http.client.HTTPResponse:
        response = http.client.HTTPResponse(*arguments, **options)
        start_time = check_time = time.monotonic()
        with contextlib.ExitStack() as cleanup:
            cleanup.enter_context(response)
            while not has_input(response):
                check_cancellation()
                if time.monotonic() - start_time > timeout + delay:
                    raise TimeoutError(f"no response within {timeout + delay:.0f} s")
                if check_node and time.monotonic() - check_time >= timeout / 2:
                    check_node()
                    check_time = time.monotonic()
            cleanup.pop_all()
        return response

    return create_response


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
