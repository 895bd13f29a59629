import os
import signal
from typing import Any

import fsspec
import numpy
import pytest
from support import (
    Cluster,
    compute_digest,
    describe_directory,
    pause_nodes,
    write_files,
    write_random_files,
)

from epochstore import Client, UnavailableError
from epochstore._router import Failover


@pytest.fixture(autouse=True)
def settle_cluster(cluster: Cluster) -> None:
    cluster.wait_until_settled()


def find_first_replica(cluster: Cluster, client: Client, digest: str) -> dict[str, Any]:
    """Returns the node to which the client's next request for `digest` goes."""
    url = Failover(client._router, digest).choose_node()
    return next(node for node in cluster.list_nodes() if node["http_url"] == url)


def create_trigger(action):
    """Returns a progress callback that runs `action` once, after a tenth of a transfer, and a list of its results."""
    results = []

    def report_progress(completed_bytes, total_bytes):
        if not results and completed_bytes > total_bytes / 10:
            results.append(action())

    return report_progress, results


def test_unreachable_replicas_are_no_absence(cluster, client, tmp_path):
    """The first fault, since after one a substitute may hold a further copy."""
    digest = client.put_tree(write_files(tmp_path, {"file": os.urandom(100)}))
    replicas = cluster.list_replicas(digest)
    other_url = next(node["http_url"] for node in cluster.list_nodes() if node not in replicas)
    options = cluster.get_options() | {"urls": other_url, "direct": False, "timeout": 8}
    filesystem = fsspec.filesystem("epochstore", **options)
    with pause_nodes(replicas):
        for read in (filesystem.client.is_saved, filesystem.exists):
            with pytest.raises(UnavailableError):
                pytest.fail(f"{read.__name__} returned {read(digest)}")


def test_paused_replica_costs_only_time(cluster, client, sent_requests):
    content = os.urandom(100)
    digest = client.put_bytes(content)
    node = find_first_replica(cluster, client, digest)
    sent_requests.clear()
    with pause_nodes([node]):
        assert client.get_bytes(digest) == content
    assert any(url.startswith(node["http_url"] + "/") for _, url, _ in sent_requests)
    assert not sent_requests[-1][1].startswith(node["http_url"] + "/")


def test_upload_leaves_a_paused_node(cluster, client, sent_requests):
    content = os.urandom(30_000_000)
    node = find_first_replica(cluster, client, compute_digest(content))
    sent_requests.clear()
    with pause_nodes([node]):
        assert client.get_bytes(client.put_bytes(content)) == content
    assert any(url.startswith(node["http_url"] + "/") for _, url, _ in sent_requests)


def test_download_continues_after_its_node_crashes(cluster, client, tmp_path, sent_requests):
    content = os.urandom(100_000_000)
    digest = client.put_bytes(content)

    def kill_node():
        node = next(node for node in cluster.list_nodes() if sent_requests[-1][1].startswith(node["http_url"] + "/"))
        os.kill(node["pid"], signal.SIGKILL)
        return node["name"]

    report_progress, killed_names = create_trigger(kill_node)
    client.get_file(digest, tmp_path / "copy", progress=report_progress)
    cluster.run_command("cluster", "restart", *killed_names)

    assert (tmp_path / "copy").read_bytes() == content
    assert "range" in sent_requests[-1][2]


def test_numpy_slices_survive_a_drain_and_the_crash_of_their_node(cluster, client, tmp_path, sent_requests):
    array = numpy.random.default_rng().random((8192, 1024))
    numpy.save(tmp_path / "array.npy", array)
    path = f"{client.put_tree(tmp_path)}/array.npy"
    # A cached instance may have the placement from before an earlier fault, and so read through a non-replica.
    filesystem = fsspec.filesystem("epochstore", skip_instance_cache=True, **cluster.get_options("read"))
    digest = filesystem.info(path)["digest"]
    sent_requests.clear()

    with filesystem.open(path) as file:
        numpy.lib.format.read_magic(file)
        numpy.lib.format.read_array_header_1_0(file)
        data_offset = file.tell()
        # This node is a replica, unless a substitute has ended just now.
        last_url = sent_requests[-1][1]
        killed_node = next(node for node in cluster.list_nodes() if last_url.startswith(node["http_url"] + "/"))
        drained_node = next(node for node in cluster.list_replicas(digest) if node["name"] != killed_node["name"])
        cluster.run_command("node", "drain", drained_node["name"], "--no-wait")
        os.kill(killed_node["pid"], signal.SIGKILL)
        for row_index in (2000, 5000, 8000):
            file.seek(data_offset + row_index * array[0].nbytes)
            assert numpy.array_equal(numpy.frombuffer(file.read(array[0].nbytes)), array[row_index])
    cluster.run_command("cluster", "restart", killed_node["name"])
    cluster.run_command("node", "resume", drained_node["name"])

    ranges = [headers["range"][6:].split("-") for _, url, headers in sent_requests if url.endswith(digest)]
    assert 0 < sum(int(last) + 1 - int(first) for first, last in ranges) < array.nbytes / 5


def test_tree_survives_a_drain_and_the_crash_of_the_only_seed(cluster, client, tmp_path):
    source = write_random_files(tmp_path / "source", 3000, 8)
    seed, drained_node = cluster.list_nodes()[:2]
    client.put_files(source.glob("d0/*"))
    cluster.run_command("node", "drain", drained_node["name"], "--no-wait")
    # The hash of all files has a larger total than the upload that follows.
    total_bytes = sum(path.stat().st_size for path in source.glob("*/*"))
    report_upload, kills = create_trigger(lambda: os.kill(seed["pid"], signal.SIGKILL))

    digest = client.put_tree(source, progress=lambda done, total: total < total_bytes and report_upload(done, total))
    client.get_tree(digest, tmp_path / "copy")

    assert kills
    assert describe_directory(tmp_path / "copy") == describe_directory(source)
