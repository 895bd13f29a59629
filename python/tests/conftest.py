import contextlib
import os
from collections.abc import Iterator
from typing import Any

import pytest
from support import Cluster, start_cluster, wait_for_placement

from epochstore import Client
from epochstore._connections import Connections

for variable_name in (
    "EPOCHSTORE_URL",
    "EPOCHSTORE_NODE_URL",
    "EPOCHSTORE_TOKEN",
    "EPOCHSTORE_NODE_TOKEN",
    "EPOCHSTORE_CA_FILE",
):
    os.environ.pop(variable_name, None)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The fault tests come last, since they leave the shared cluster degraded."""
    items.sort(key=lambda item: item.path.name == "test_faults.py")


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster"), "--nodes=5", "--racks=5", "--partitions=64") as cluster:
        yield cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with cluster.create_client() as client:
        wait_for_placement(client)
        yield client


@pytest.fixture
def sent_requests(monkeypatch: pytest.MonkeyPatch) -> list[tuple[str, str, dict[str, str]]]:
    """Records the method, URL and headers of each HTTP request, except for probes and placements."""
    requests = []
    send_request = Connections.send_request

    def record_request(self, method, url, timeout, headers=None, *arguments):
        if not url.endswith(("/v1/node", "/v1/placement")):
            requests.append((method, url, headers or {}))
        return send_request(self, method, url, timeout, headers, *arguments)

    monkeypatch.setattr(Connections, "send_request", record_request)
    return requests


@pytest.fixture
def completed_requests(monkeypatch: pytest.MonkeyPatch) -> list[tuple[str, str]]:
    """Records the method and URL of each HTTP request that has succeeded. So only a failure's repeat is not counted."""
    requests = []
    send_request = Connections.send_request

    @contextlib.contextmanager
    def record_request(self: Connections, method: str, url: str, *arguments: Any, **options: Any) -> Iterator[Any]:
        with send_request(self, method, url, *arguments, **options) as response:
            yield response
        requests.append((method, url))

    monkeypatch.setattr(Connections, "send_request", record_request)
    return requests
