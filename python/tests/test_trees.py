import fcntl
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support import TIMEOUT_SECONDS, Cluster, compute_digest, describe_directory, write_files, write_random_files

from epochstore import (
    Blob,
    BlobNotFoundError,
    Client,
    DirectoryEntry,
    FileEntry,
    InvalidTreeError,
    LinkEntry,
    RestoreResult,
)
from epochstore._files import FileReplacement
from epochstore._tree_format import encode_directory

EMPTY_BLOB = Blob(compute_digest(b""), 0)


def put_directory(client, *entries):
    content = encode_directory(entries)
    return Blob(client.put_bytes(content), len(content))


def test_digest_and_restore_match_the_command_line(cluster, client, tmp_path):
    source = write_random_files(tmp_path / "source", 300, 2)
    large_content = os.urandom(2_000_000)
    names = ["Z", "a b", "\uff5e", "\U0001f600", "e\u0301", "\u00e9", "line\nbreak", "x" * 255]
    write_files(source, {name: b"same" for name in names})
    write_files(source, {"empty": b"", "run": b"#!/bin/sh", "p/large": large_content, "q/large": large_content})
    (source / "run").chmod(0o744)
    (source / "nested/empty").mkdir(parents=True)
    for name, target in {"directory-link": "d0/", "dangling": "../absent", "absolute": str(tmp_path)}.items():
        os.symlink(target, source / name)

    digest = client.put_tree(source)
    cluster.run_command("get", "--tree", digest, "-o", tmp_path / "by-command")
    client.get_tree(digest, tmp_path / "by-client")

    assert cluster.run_command("put", "--tree", source)[:64] == digest
    assert describe_directory(tmp_path / "by-command") == describe_directory(source)
    assert describe_directory(tmp_path / "by-client") == describe_directory(source)
    assert client.list_tree(digest).keys() == describe_directory(source).keys()


def test_small_files_travel_in_batches(client, tmp_path, sent_requests):
    digest = client.put_tree(write_random_files(tmp_path / "source", 1000))
    client.get_tree(digest, tmp_path / "copy")
    assert describe_directory(tmp_path / "copy") == describe_directory(tmp_path / "source")
    assert len(sent_requests) < 200


def test_update_downloads_only_changes(client, tmp_path):
    source = write_files(tmp_path / "source", {"same": b"1", "edited": b"22", "mode": b"333", "d/new": b"4444"})
    output = write_files(tmp_path / "output", {"same": b"1", "edited": b"xx", "mode": b"333", "unrelated": b"5"})
    (source / "mode").chmod(0o755)
    (output / "edited").chmod(0o600)
    digest = client.put_tree(source)
    old_description = describe_directory(output)
    expected = RestoreResult(["d", "d/new"], ["edited", "mode"], 9)

    assert client.get_tree(digest, output, dry_run=True) == expected
    assert describe_directory(output) == old_description
    write_files(output, {".epochstore-restore-0123456789abcdef": b"left by a killed restore"})
    assert client.get_tree(digest, output) == expected
    assert describe_directory(output) == describe_directory(source) | {"unrelated": old_description["unrelated"]}
    assert (output / "edited").stat().st_mode & 0o777 == 0o600
    assert client.get_tree(digest, output) == RestoreResult([], [], 0)


def test_restore_ignores_a_lock_on_its_directory(client: Client, tmp_path: Path) -> None:
    digest = client.put_tree(write_files(tmp_path / "source", {"file": b"content"}))
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    with ThreadPoolExecutor(1) as executor:
        try:
            assert executor.submit(client.get_tree, digest, tmp_path).result(TIMEOUT_SECONDS).added_paths == ["file"]
        finally:
            os.close(descriptor)


@pytest.mark.parametrize("is_command_line", [False, True])
def test_restores_share_temporary_files(
    cluster: Cluster, client: Client, tmp_path: Path, is_command_line: bool
) -> None:
    digest = client.put_tree(write_files(tmp_path / "source", {"file": b"content"}))
    output = write_files(tmp_path / "output", {".epochstore-0123456789abcdef.part": b"left by a killed restore"})
    with FileReplacement(str(output / "running"), 0o666):
        if is_command_line:
            cluster.run_command("get", "--tree", digest, "-o", output)
        else:
            client.get_tree(digest, output)
    assert sorted(os.listdir(output)) == ["file", "running"]


def test_concurrent_restores_to_one_directory(client: Client, tmp_path: Path) -> None:
    source = write_random_files(tmp_path / "source", 100, 2)
    os.symlink("d0", source / "link")
    digest = client.put_tree(source)
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(client.get_tree, [digest] * 3, [tmp_path / "copy"] * 3))
    assert describe_directory(tmp_path / "copy") == describe_directory(source)


def test_restore_continues_after_absent_blobs(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    absent_digests = [compute_digest(os.urandom(32)) for _ in range(2)]
    absent_entries = [FileEntry(digest, Blob(digest, 5)) for digest in absent_digests]
    root = put_directory(client, *absent_entries, FileEntry("saved", Blob(client.put_bytes(b"x"), 1)))
    with pytest.raises(BlobNotFoundError) as error:
        cluster.create_client(thread_count=1).get_tree(root.digest, tmp_path)
    assert os.listdir(tmp_path) == ["saved"]
    assert all(digest in f"{error.value} {error.value.__notes__}" for digest in absent_digests)


def test_restore_writes_through_no_link(client, tmp_path):
    source = write_files(tmp_path / "source", dict.fromkeys(["d/file", "d/same", "symbolic", "hard"], b"new"))
    outside = write_files(tmp_path / "outside", {"file": b"old", "same": b"new"})
    old_description = describe_directory(outside)
    output = tmp_path / "output"
    output.mkdir()
    os.symlink(outside, output / "d")
    os.symlink(outside / "file", output / "symbolic")
    os.link(outside / "file", output / "hard")

    client.get_tree(client.put_tree(source), output)

    assert describe_directory(output) == describe_directory(source)
    assert describe_directory(outside) == old_description


def test_conflict_changes_nothing(client, tmp_path):
    digest = client.put_tree(write_files(tmp_path / "source", {"a": b"new", "d/z": b"file"}))
    output = write_files(tmp_path / "output", {"a": b"old", "d/z/work": b"unsaved"})
    old_description = describe_directory(output)
    with pytest.raises(IsADirectoryError, match="d/z"):
        client.get_tree(digest, output)
    assert describe_directory(output) == old_description


@pytest.mark.parametrize(
    "content",
    [
        b"hi",
        encode_directory([FileEntry("a", EMPTY_BLOB)])[:-1],
        *(encode_directory([FileEntry(name, EMPTY_BLOB)]) for name in ("", "..", "../x", "a\0", "x" * 256)),
        encode_directory([LinkEntry("a", ".."), DirectoryEntry("a", EMPTY_BLOB)]),
        encode_directory([FileEntry("a", Blob("../v1/node", 1))]),
    ],
    ids=compute_digest,
)
def test_invalid_tree_writes_nothing(client, tmp_path, content):
    with pytest.raises(InvalidTreeError):
        client.get_tree(client.put_bytes(content), tmp_path / "output")
    assert not list(tmp_path.iterdir())


def test_limit_applies_to_the_expanded_tree(client, tmp_path):
    blob = EMPTY_BLOB
    for _ in range(5):
        blob = put_directory(client, *(DirectoryEntry(str(index), blob) for index in range(200)))
    with pytest.raises(InvalidTreeError, match="1000000 entries"):
        client.get_tree(blob.digest, tmp_path)


@pytest.mark.parametrize("error_type", [InvalidTreeError, BlobNotFoundError])
def test_faulty_entry_in_a_batch(client, tmp_path, error_type):
    entries = client.list_tree(client.put_tree(write_random_files(tmp_path / "source", 100)))
    files = [entry for entry in entries.values() if isinstance(entry, FileEntry)]
    digest = client.put_bytes(b"four") if error_type is InvalidTreeError else compute_digest(os.urandom(32))
    root = put_directory(client, FileEntry("faulty", Blob(digest, 5)), *files)
    with pytest.raises(error_type, match=digest):
        client.get_tree(root.digest, tmp_path / "output")
    assert set(os.listdir(tmp_path / "output")) <= {file.name for file in files}


@pytest.mark.parametrize("create_entry", [os.mkfifo, lambda path: os.mkdir(os.fsencode(path) + b"\xff")])
def test_unsupported_source_stores_nothing(client, tmp_path, sent_requests, create_entry):
    create_entry(write_random_files(tmp_path, 3) / "faulty")
    with pytest.raises(InvalidTreeError, match="faulty"):
        client.put_tree(tmp_path)
    assert not sent_requests
