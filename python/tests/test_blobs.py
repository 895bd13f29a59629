import json
import multiprocessing
import os
import pickle
import shutil
from pathlib import Path

import pytest
from support import Cluster, compute_digest, write_files, write_random_files

from epochstore import (
    BlobNotFoundError,
    CheckResult,
    Client,
    DigestMismatchError,
    RequestError,
    UnavailableError,
)
from epochstore._responses import NodeFailure


@pytest.mark.parametrize("size", [0, 1, 70_000, 1 << 20, 9_000_001])
def test_round_trip(client, tmp_path, size):
    content = os.urandom(size)
    digest = client.put_bytes(content)
    client.get_file(digest.upper(), tmp_path / "copy")

    assert digest == compute_digest(content)
    assert client.get_bytes(digest) == (tmp_path / "copy").read_bytes() == content
    assert client.get_size(digest) == size
    assert client.is_saved(digest)


def test_ranges(client):
    content = os.urandom(3_000_000)
    digest = client.put_bytes(content)
    for offset, length in [(0, 1), (1_000_000, 1_500_000), (2_999_990, 100), (3_000_000, 1), (0, 1 << 40)]:
        assert client.get_range(digest, offset, length) == content[offset:][:length]


def test_absent_blob(client, tmp_path):
    digest = compute_digest(os.urandom(32))
    write_files(tmp_path, {"output": b"old"})
    for read in (client.get_bytes, client.get_size, lambda digest: client.get_file(digest, tmp_path / "output")):
        with pytest.raises(BlobNotFoundError):
            read(digest)
    assert not client.is_saved(digest)
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"old"]


def test_check_of_many_blobs(client):
    saved = {client.put_bytes(os.urandom(10)) for _ in range(20)}
    missing = {compute_digest(os.urandom(32)) for _ in range(7000)}
    assert client.check_blobs(saved | missing) == CheckResult(saved, missing, set())
    assert client.check_blobs([]) == CheckResult(set(), set(), set())


def test_identical_and_saved_files_are_not_uploaded(cluster, tmp_path, completed_requests):
    client = cluster.create_client(urls=cluster.list_nodes()[0]["http_url"] + "/")
    saved, new = os.urandom(100), os.urandom(3_000_000)
    client.put_bytes(saved)
    write_files(tmp_path, {"saved": saved, "new": new, "identical": new})
    completed_requests.clear()

    digests = client.put_files(tmp_path / name for name in ("saved", "new", "identical"))

    assert digests == [compute_digest(content) for content in (saved, new, new)]
    assert [url[-64:] for method, url in completed_requests if method == "PUT"] == [digests[1]]
    assert client.get_blobs(digests) == [saved, new, new]


@pytest.mark.parametrize("new_content", [b"shorter", b"x" * 1000], ids=len)
def test_file_that_changes_after_its_hash(client, tmp_path, new_content):
    path = write_files(tmp_path, {"file": os.urandom(1000)}) / "file"
    with pytest.raises(DigestMismatchError, match="file' changed during its upload"):
        client.put_file(path, progress=lambda *_: path.write_bytes(new_content))


def test_requests_go_to_replicas(cluster, client, sent_requests, completed_requests):
    names_by_url = {node["http_url"]: node["name"] for node in cluster.list_nodes()}
    for _ in range(4):
        digest = client.put_bytes(os.urandom(10))
        client.get_bytes(digest)
        location = json.loads(cluster.run_command("locate", digest, "--json"))
        replica_names = set(location["current"])
        assert {node["name"] for node in cluster.list_replicas(digest)} == replica_names
        used_names = [names_by_url[url.split("/cas/")[0]] for _, url, _ in sent_requests if digest in url]
        assert set(used_names) <= replica_names
        assert sum(digest in url for _, url in completed_requests) == 2


def test_indirect_client_uses_only_its_url(cluster, tmp_path, sent_requests, completed_requests):
    client = cluster.create_client(direct=False)
    digests = client.put_files(write_random_files(tmp_path, 100).glob("*/*"))
    assert sum(method == "PUT" for method, _ in completed_requests) == len(set(digests))
    urls = [request[1] for request in (*sent_requests, *completed_requests)]
    assert all(url.startswith(cluster.list_nodes()[0]["http_url"] + "/") for url in urls)


def test_progress(client, tmp_path, capsys):
    path = write_files(tmp_path, {"file": os.urandom(3_000_000)}) / "file"
    reports = []
    digest = client.put_file(path, progress=lambda *report: reports.append(report))
    client.get_file(digest, tmp_path / "copy", progress=True)

    assert (1 << 20, 3_000_000) in reports and reports[-1] == (3_000_000, 3_000_000)
    assert "download: 100%" in capsys.readouterr().err


@pytest.mark.parametrize("size", [10, 50_000_000])
def test_read_token_cannot_write(cluster, size):
    with pytest.raises(RequestError) as error:
        cluster.create_client("read").put_bytes(os.urandom(size))
    assert pickle.loads(pickle.dumps(error.value)).code == "FORBIDDEN"


def test_wrong_credentials(cluster):
    with pytest.raises(RequestError, match="UNAUTHORIZED"):
        cluster.create_client(token="wrong").get_size("0" * 64)
    with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        cluster.create_client(ca_file=None, timeout=600).get_size("0" * 64)


def test_settings_from_variables_and_token_file(cluster, tmp_path, monkeypatch):
    options = cluster.get_options()
    with open(options["token_file"]) as file:
        token = file.read().strip()
    monkeypatch.setenv("EPOCHSTORE_NODE_URL", ", ".join(node["http_url"] for node in cluster.list_nodes()))
    monkeypatch.setenv("EPOCHSTORE_CA_FILE", options["ca_file"])
    monkeypatch.setenv("EPOCHSTORE_NODE_TOKEN", token)
    digest = Client().put_bytes(b"settings")
    monkeypatch.setenv("EPOCHSTORE_NODE_TOKEN", "wrong")
    write_files(tmp_path, {"token": f"\ufeff{token}\r\n".encode()})
    assert Client(token_file=tmp_path / "token").get_bytes(digest) == b"settings"


def test_variable_of_the_admin_token_is_ignored(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("EPOCHSTORE_TOKEN", Path(cluster.get_options("admin")["token_file"]).read_text().strip())
    with pytest.raises(RequestError, match="UNAUTHORIZED.*EPOCHSTORE_NODE_TOKEN"):
        cluster.create_client(token_file=None).put_bytes(b"content")


def test_replaced_token_file_is_read_again(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "token").write_text("revoked")
    client = cluster.create_client(token_file=tmp_path / "token")
    shutil.copy(cluster.get_options()["token_file"], tmp_path / "token")
    assert client.get_bytes(client.put_bytes(b"content")) == b"content"


def test_ca_file_survives_chdir_and_deletion(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    shutil.copy(cluster.get_options()["ca_file"], tmp_path / "ca.pem")
    monkeypatch.chdir(tmp_path)
    client = cluster.create_client(ca_file="ca.pem")
    monkeypatch.chdir("/")
    digest = client.put_bytes(b"content")
    (tmp_path / "ca.pem").unlink()
    client.close()
    assert client.get_bytes(digest) == b"content"


def test_node_refuses_requests_for_another_cluster(cluster: Cluster, client: Client) -> None:
    connections, url = client._connections, cluster.list_nodes()[0]["http_url"]
    cluster_id = json.loads(cluster.run_command("status", "--json"))["cluster_id"]
    assert pickle.loads(pickle.dumps(connections))._cluster_headers == {"epochstore-cluster": cluster_id}
    connections.call_storage_method(url, "BatchReadBlobs", b"", 120)

    connections._cluster_headers["epochstore-cluster"] = "00000000-0000-0000-0000-000000000001"

    with pytest.raises(NodeFailure, match="WRONG_CLUSTER"):
        connections.request_json(f"{url}/v1/find-missing", 120, {"digests": []})
    with pytest.raises(NodeFailure, match="UNAVAILABLE: the node does not belong"):
        connections.call_storage_method(url, "BatchReadBlobs", b"", 120)


@pytest.mark.parametrize("size", [10, 3_000_000])
def test_seed_outside_the_placement_is_usable(cluster: Cluster, size: int) -> None:
    """As a load balancer is. Each of its answers must name the cluster, or the client refuses it."""
    client = cluster.create_client(direct=False)
    client.is_saved("0" * 64)
    client._connections.record_members(["https://unreachable.invalid"])
    content = os.urandom(size)

    digest = client.put_bytes(content)

    assert client.get_bytes(digest) == content and client.get_size(digest) == size
    assert client.get_range(digest, 1, size) == content[1:] and client.get_range(digest, size, 1) == b""
    assert next(client.list_blobs())
    with pytest.raises(BlobNotFoundError):
        client.get_bytes("0" * 64)


def test_forked_processes(client, tmp_path):
    source = write_random_files(tmp_path / "source", 100)
    digest = client.put_tree(source)

    def restore_tree(index):
        client.get_tree(digest, tmp_path / str(index))
        assert client.put_tree(tmp_path / str(index)) == digest

    processes = [multiprocessing.get_context("fork").Process(target=restore_tree, args=[index]) for index in range(3)]
    for process in processes:
        process.daemon = True
        process.start()
    restore_tree(3)
    for process in processes:
        process.join(120)
    assert [process.exitcode for process in processes] == [0, 0, 0]
