"""The choice of nodes, the timeouts and the connections, on mock nodes."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from mock_cluster import Answer, MockNode, create_error, serve_node
from support import TIMEOUT_SECONDS, compute_digest, wait_for_placement, wait_until, write_files

from epochstore import Client, UnavailableError, _pools, _router, _transfers
from epochstore._connections import Connections
from epochstore._messages import MESSAGES
from epochstore._responses import NodeFailure

CONTENT = b"content"
DIGEST = compute_digest(CONTENT)

NodeStarter = Callable[..., list[MockNode]]


@pytest.fixture
def start_nodes() -> Iterator[NodeStarter]:
    with contextlib.ExitStack() as stack:

        def start_cluster(node_count: int, cluster_id: str | None = "own") -> list[MockNode]:
            blobs, members = {DIGEST: CONTENT}, []
            for _ in range(node_count):
                members.append(MockNode(cluster_id, blobs, members))
                stack.enter_context(serve_node(members[-1]))
            return list(members)

        yield start_cluster


@pytest.fixture
def block_request() -> Iterator[Callable[[str], object]]:
    """The interceptor of a silent node."""
    end_of_test = threading.Event()
    yield lambda path: end_of_test.wait() and create_error(503, "UNAVAILABLE")
    end_of_test.set()


def connect_client(node: MockNode, **options: Any) -> Client:
    client = Client(node.url, **{"timeout": TIMEOUT_SECONDS} | options)
    wait_for_placement(client)
    return client


def find_first_node(client: Client, nodes: list[MockNode]) -> MockNode:
    url = _router.Failover(client._router, DIGEST).choose_node()
    return next(node for node in nodes if node.url == url)


@pytest.mark.parametrize("own_id, other_id", [("own", "other"), ("own", None), (None, "other"), (None, None)])
def test_client_stays_with_its_cluster(
    start_nodes: NodeStarter, monkeypatch: pytest.MonkeyPatch, own_id: str | None, other_id: str | None
) -> None:
    seed, member = start_nodes(2, own_id)
    client = connect_client(seed)
    monkeypatch.setattr(_router, "PLACEMENT_LIFETIME_SECONDS", 0)
    del member.members[0]
    wait_until(lambda: client._router.get_placement().node_urls == [member.url], "the seed's retire")
    seed.cluster_id, seed.blobs, seed.members = other_id, {}, [seed]

    assert client.get_bytes(DIGEST) == CONTENT
    assert client.put_bytes(b"new") in member.blobs
    member.intercept_request = lambda path: create_error(503, "UNAVAILABLE")
    client._router.timeout = 1
    for call in (lambda: client.get_bytes(DIGEST), lambda: client.put_bytes(b"unsaved")):
        with pytest.raises(UnavailableError):
            call()


def test_silent_nodes_cost_one_timeout_together(
    start_nodes: NodeStarter, block_request: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The seed is no replica, and has just refused a write."""
    *silent_nodes, seed = start_nodes(7)
    client = connect_client(seed)
    client._router.health.record_failure(seed.url, NodeFailure("NO_QUORUM"))
    monkeypatch.setattr(_router, "INITIAL_ATTEMPT_TIMEOUT_SECONDS", 3)
    monkeypatch.setattr(_router, "PROBE_WAIT_SECONDS", TIMEOUT_SECONDS)
    for node in silent_nodes:
        node.intercept_request = block_request

    assert client.get_bytes(DIGEST) == CONTENT

    assert sum(f"/cas/{DIGEST}" in node.paths for node in silent_nodes) <= 1


def test_node_is_used_again_once_it_answers_a_probe(start_nodes: NodeStarter, monkeypatch: pytest.MonkeyPatch) -> None:
    nodes = start_nodes(3)
    client = connect_client(nodes[0])
    node = find_first_node(client, nodes)
    monkeypatch.setattr("epochstore._health.AVOIDANCE_SECONDS", 0)
    client._router.health.record_failure(node.url, NodeFailure("refused", is_unreachable=True))

    wait_until(lambda: find_first_node(client, nodes) is node, "the node's return")

    assert "/v1/node" in node.paths


def test_no_attempt_outlasts_the_timeout(start_nodes: NodeStarter, monkeypatch: pytest.MonkeyPatch) -> None:
    client = connect_client(start_nodes(3)[0], timeout=30)
    durations = []
    monkeypatch.setattr(_router.time, "monotonic", lambda now=_router.time.monotonic: now() + sum(durations))

    def time_out(url: str, timeout: float) -> None:
        durations.append(timeout)
        raise NodeFailure(url, is_timeout=True)

    with pytest.raises(UnavailableError):
        client._router.run_with_failover(DIGEST, time_out)

    assert sum(durations) <= 10 + 30 + 1


@pytest.mark.parametrize(
    "answer", [create_error(503, "UNAVAILABLE"), create_error(507, "NO_SPACE", "use another node")]
)
def test_upload_leaves_a_node_with_a_full_spool(start_nodes: NodeStarter, answer: Answer) -> None:
    nodes = start_nodes(3)
    client = connect_client(nodes[0])
    find_first_node(client, nodes).intercept_request = lambda path: answer
    nodes[0].blobs.clear()

    assert client.put_bytes(CONTENT) in nodes[0].blobs


def test_check_asks_another_node_for_undecided_blobs(start_nodes: NodeStarter) -> None:
    nodes = start_nodes(3)
    client = connect_client(nodes[0])
    answer = (200, {"missing": [DIGEST], "undecided": [DIGEST]})
    find_first_node(client, nodes).intercept_request = lambda path: answer if "find-missing" in path else None

    assert client.is_saved(DIGEST)


def test_check_waits_while_its_node_answers_probes(start_nodes: NodeStarter, monkeypatch: pytest.MonkeyPatch) -> None:
    (node,) = start_nodes(1)
    client = connect_client(node)
    monkeypatch.setattr(_router, "INITIAL_ATTEMPT_TIMEOUT_SECONDS", 0.5)
    # The probe of a busy machine must not time out.
    probe_node = Connections.probe_node
    monkeypatch.setattr(Connections, "probe_node", lambda self, url, _: probe_node(self, url, TIMEOUT_SECONDS))
    node.intercept_request = lambda path: (
        wait_until(lambda: node.paths.count("/v1/node") >= 5, "the probes") if "find-missing" in path else None
    )

    assert client.is_saved(DIGEST)

    assert node.paths.count("/v1/find-missing") == 1


def test_check_leaves_a_silent_node(
    start_nodes: NodeStarter, block_request: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes = start_nodes(3)
    client = connect_client(nodes[0])
    monkeypatch.setattr(_router, "INITIAL_ATTEMPT_TIMEOUT_SECONDS", 1)
    find_first_node(client, nodes).intercept_request = block_request

    assert client.is_saved(DIGEST)


def test_failed_batch_of_a_check_cancels_no_other(start_nodes: NodeStarter, monkeypatch: pytest.MonkeyPatch) -> None:
    client = connect_client(start_nodes(1)[0], thread_count=1)
    digests = {client.put_bytes(os.urandom(10)) for _ in range(3)}
    monkeypatch.setattr(_transfers, "MAX_CHECK_BLOB_COUNT", 1)
    find_missing, errors = client._transfers.http.find_missing, [UnavailableError("too few replicas")]

    def fail_once(*arguments: Any) -> Any:
        if errors:
            raise errors.pop()
        return find_missing(*arguments)

    monkeypatch.setattr(client._transfers.http, "find_missing", fail_once)

    result = client.check_blobs(digests)

    assert (len(result.saved), len(result.undecided)) == (2, 1)


@pytest.mark.parametrize("is_overload", [True, False])
def test_failed_batch_stays_a_batch(
    start_nodes: NodeStarter, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_overload: bool
) -> None:
    (node,) = start_nodes(1)
    client = connect_client(node)
    # The mock stores no batch, so the check after a long upload would find its blobs absent.
    monkeypatch.setattr(_transfers, "MAX_UNCONFIRMED_SECONDS", float("inf"))
    failures = [NodeFailure("UNAVAILABLE", is_overload=is_overload)] * 3
    batch_sizes = []

    def call_method(self: Connections, url: str, method: str, request: bytes, timeout: float) -> bytes:
        if failures:
            raise failures.pop()
        response = MESSAGES["BatchUpdateBlobsResponse"]()
        for item in MESSAGES["BatchUpdateBlobsRequest"].FromString(request).requests:
            response.responses.add(digest=item.digest)
        batch_sizes.append(len(response.responses))
        return response.SerializeToString()

    monkeypatch.setattr(Connections, "call_storage_method", call_method)

    client.put_files(write_files(tmp_path, {str(index): os.urandom(10) for index in range(100)}).iterdir())

    assert batch_sizes == [99] and len(node.blobs) == 2


def test_idle_connections_are_limited_across_clients(start_nodes: NodeStarter, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_pools, "MAX_IDLE_COUNT", 2)
    clients = [Client(node.url, direct=False, timeout=TIMEOUT_SECONDS) for node in start_nodes(8)]
    _pools.close_connections()
    initial_count = len(os.listdir("/proc/self/fd"))

    assert all(client.get_bytes(DIGEST) == CONTENT for client in clients)

    # Both ends of each connection are in this process.
    wait_until(lambda: len(os.listdir("/proc/self/fd")) <= initial_count + 2 * 2, "the connections to close")


@pytest.mark.parametrize("is_tree", [False, True])
def test_long_upload_saves_its_expired_files_again(
    start_nodes: NodeStarter, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_tree: bool
) -> None:
    monkeypatch.setattr(_transfers, "MAX_UNCONFIRMED_SECONDS", 0)
    (node,) = start_nodes(1)
    paths = [tmp_path / "old", tmp_path / "new"]
    paths[0].write_bytes(CONTENT)
    paths[1].write_bytes(b"new")

    def expire_old_file(path: str) -> None:
        if path.endswith(compute_digest(b"new")):
            node.blobs.pop(DIGEST, None)

    node.intercept_request = expire_old_file
    with Client(node.url, timeout=TIMEOUT_SECONDS) as client:
        client.put_tree(tmp_path) if is_tree else client.put_files(paths)

    assert node.blobs.get(DIGEST) == CONTENT
