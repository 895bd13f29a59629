import errno
import itertools
import os
import pickle
from pathlib import Path

import fsspec
import numpy
import pytest
from support import Cluster, compute_digest, describe_directory, write_files

from epochstore import Blob, BlobNotFoundError, Client, FileEntry, InvalidTreeError, RequestError, UnavailableError
from epochstore._tree_format import encode_directory
from epochstore.filesystem import TreeFileSystem


@pytest.fixture
def filesystem(cluster):
    return fsspec.filesystem("epochstore", **cluster.get_options("read"))


@pytest.fixture
def tree(client, tmp_path):
    source = write_files(tmp_path / "source", {"a.txt": b"0123456789", "d/b.txt": b"b", "d/empty": b""})
    for name, target in {"d/link": "../a.txt", "d/parent": "..", "outside": "../a.txt", "loop": "loop"}.items():
        os.symlink(target, source / name)
    return client.put_tree(source)


def test_listing(filesystem, tree):
    items = [(item["name"], item["type"], item["size"]) for item in filesystem.ls(f"epochstore://{tree}/d/")]
    assert items == [
        (f"{tree}/d/b.txt", "file", 1),
        (f"{tree}/d/empty", "file", 0),
        (f"{tree}/d/link", "file", 10),
        (f"{tree}/d/parent", "link", 0),
    ]
    assert filesystem.glob(f"{tree}/*/*.txt") == [f"{tree}/d/b.txt"]
    assert filesystem.isdir(tree) and filesystem.isfile(f"{tree}/d/parent/d/link")


def test_reading(cluster, filesystem, tree):
    assert filesystem.cat(f"{tree}/d/link") == b"0123456789"
    assert filesystem.cat(f"{tree}/d/empty") == b""
    assert filesystem.cat_file(f"{tree}/a.txt", -4, -1) == b"678"
    assert pickle.loads(pickle.dumps(filesystem)).cat_file(f"{tree}/a.txt", 8, 100) == b"89"
    with fsspec.open(f"epochstore://{tree}/a.txt", "rt", **cluster.get_options("read")) as file:
        assert file.read() == "0123456789"


def test_recursive_download(filesystem, tree, client, tmp_path):
    source = write_files(tmp_path / "plain", {"a": b"1", "d/e/b": b"2"})
    filesystem.get(client.put_tree(source), str(tmp_path / "copy"), recursive=True)
    assert describe_directory(tmp_path / "copy") == describe_directory(source)


@pytest.mark.parametrize("path", ["absent", "a.txt/x", "outside", "loop", ".."])
def test_absent_path(filesystem, tree, path):
    assert not filesystem.exists(f"{tree}/{path}")
    with pytest.raises(FileNotFoundError):
        filesystem.open(f"{tree}/{path}")


def test_changes_are_refused(filesystem, tree):
    for change in (filesystem.rm, filesystem.mkdir, filesystem.touch, lambda path: filesystem.pipe(path, b"")):
        with pytest.raises(OSError, match="cannot be changed"):
            change(f"{tree}/a.txt")


def test_absent_blob_is_no_absent_key(filesystem, client):
    tree = client.put_bytes(encode_directory([FileEntry("chunk", Blob(compute_digest(os.urandom(32)), 1))]))
    mapper = filesystem.get_mapper(tree)
    assert mapper.get("other") is None
    with pytest.raises(BlobNotFoundError):
        mapper.get("chunk")
    assert mapper.getitems(["other"], on_error="omit") == {}
    with pytest.raises(BlobNotFoundError):
        mapper.getitems(["other", "chunk"], on_error="omit")
    with pytest.raises(BlobNotFoundError):
        filesystem.cat([f"{tree}/chunk"], on_error="omit")
    with pytest.raises(BlobNotFoundError):
        filesystem.cat_ranges([f"{tree}/chunk"], [0], [1])


def test_walk_follows_links_to_directories(filesystem: TreeFileSystem, client: Client, tmp_path: Path) -> None:
    source = write_files(tmp_path / "source", {"a/x": b"x", "b/y": b"y"})
    for name, target in {"a/b": "../b", "b/a": "../a", "b/root": "..", "b/absolute": "/usr", "b/dangling": "z"}.items():
        os.symlink(target, source / name)
    tree = client.put_tree(source)
    expected_contents = {"a/x": b"x", "a/b/y": b"y", "b/y": b"y", "b/a/x": b"x"}

    filesystem.get(tree, str(tmp_path / "copy"), recursive=True)

    assert filesystem.glob(f"{tree}/a/*/y") == [f"{tree}/a/b/y"]
    assert dict(filesystem.get_mapper(tree)) == expected_contents
    assert len(filesystem.cat(tree, recursive=True)) == len(expected_contents)
    assert describe_directory(tmp_path / "copy") == describe_directory(write_files(tmp_path / "all", expected_contents))


def test_open_accepts_a_size(filesystem: TreeFileSystem, tree: str) -> None:
    with filesystem.open(f"{tree}/a.txt", size=10) as file:
        assert file.read() == b"0123456789"


def test_cached_instance_follows_the_variables(cluster: Cluster, tree: str, monkeypatch: pytest.MonkeyPatch) -> None:
    options = cluster.get_options("read")
    token = Path(options.pop("token_file")).read_text()
    monkeypatch.setenv("EPOCHSTORE_NODE_TOKEN", "revoked")
    with pytest.raises(RequestError, match="UNAUTHORIZED"):
        fsspec.filesystem("epochstore", **options).exists(tree)
    monkeypatch.setenv("EPOCHSTORE_NODE_TOKEN", token)
    assert fsspec.filesystem("epochstore", **options).exists(tree)


def test_numpy_reads_a_slice_without_the_rest(filesystem, client, tmp_path, sent_requests):
    array = numpy.random.default_rng().random((8192, 1024))
    numpy.save(tmp_path / "array.npy", array)
    tree = client.put_tree(tmp_path)
    sent_requests.clear()

    with filesystem.open(f"{tree}/array.npy") as file:
        numpy.lib.format.read_magic(file)
        shape, _, dtype = numpy.lib.format.read_array_header_1_0(file)
        row_bytes = shape[1] * dtype.itemsize
        file.seek(5000 * row_bytes, os.SEEK_CUR)
        rows = numpy.frombuffer(file.read(10 * row_bytes), dtype).reshape(10, -1)

    assert numpy.array_equal(rows, array[5000:5010])
    digest = filesystem.info(f"{tree}/array.npy")["digest"]
    ranges = [headers["range"][6:].split("-") for _, url, headers in sent_requests if url.endswith(digest)]
    assert 0 < sum(int(last) + 1 - int(first) for first, last in ranges) < array.nbytes / 20


def test_walk_of_mutual_links_is_refused(filesystem: TreeFileSystem, client: Client, tmp_path: Path) -> None:
    names = [f"package-{index}" for index in range(7)]
    source = write_files(tmp_path, {f"{name}/index.js": name.encode() for name in names})
    for name, other_name in itertools.permutations(names, 2):
        os.symlink(f"../{other_name}", source / name / other_name)
    root = client.put_tree(source)

    with pytest.raises(InvalidTreeError, match="behind two or more links"):
        filesystem.find(root)
    assert len(filesystem.find(root, maxdepth=3)) == 7 * 7


def test_lack_of_descriptors_omits_no_directory(
    cluster: Cluster, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    root = client.put_tree(write_files(tmp_path, {"a": b"1", "d/b": b"2"}))
    filesystem = TreeFileSystem(skip_instance_cache=True, **cluster.get_options("read"))
    filesystem.ls(root)

    def fail_read(*arguments: object) -> bytes:
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(filesystem._http, "read_blob", fail_read)

    with pytest.raises(UnavailableError, match="Too many open files"):
        filesystem.find(root)
