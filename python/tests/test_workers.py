import json
import os
import select
import signal
import subprocess
import sys

import pytest
from support import compute_digest, describe_directory, wait_until, write_random_files

from epochstore import Blob, BlobNotFoundError, FileEntry, _transfers, _workers
from epochstore._tree_format import encode_directory

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="workers need 2 CPUs")

SCRIPT_START = """
import json, os, signal, socket, subprocess, sys, threading
import epochstore
epochstore._transfers.MIN_ITEM_COUNT_PER_WORKER = 100
epochstore._workers.START_TIMEOUT_SECONDS = 120
client = epochstore.Client(**json.loads(sys.argv[1]), process_count=2)
"""


@pytest.fixture
def worker_processes(monkeypatch):
    """Makes 200 files enough for workers, and records those that start."""
    processes = []
    start_process = _workers.Worker.start_process

    def record_process(worker):
        is_started = start_process(worker)
        if is_started:
            processes.append(worker._process)
        return is_started

    monkeypatch.setattr(_transfers, "MIN_ITEM_COUNT_PER_WORKER", 100)
    monkeypatch.setattr(_workers, "START_TIMEOUT_SECONDS", 120)
    monkeypatch.setattr(_workers.Worker, "start_process", record_process)
    return processes


@pytest.fixture
def source(tmp_path):
    return write_random_files(tmp_path / "source", 400, 8)


def create_command(cluster, directory, script):
    (directory / "script.py").write_text(SCRIPT_START + script)
    return [sys.executable, directory / "script.py", json.dumps(cluster.get_options())]


def test_workers_transfer_a_tree_and_report_its_progress(
    cluster, source, tmp_path, worker_processes, completed_requests
):
    total_bytes = sum(path.stat().st_size for path in source.glob("*/*"))
    reports = []
    cluster.run_command("namespace", "create", "workers")
    with cluster.create_client(process_count=2, namespace="workers") as client:
        digest = client.put_tree(source)
        client.get_tree(digest, tmp_path / "copy", progress=lambda *counts: reports.append(counts))
        # The files, 7 directories and the root.
        assert len(list(client.list_blobs())) == len({path.read_bytes() for path in source.glob("*/*")}) + 8

    assert [process.returncode for process in worker_processes] == [0] * 6
    # The parent transfers only the directories.
    assert sum("/cas/" in url for _, url in completed_requests) == 2 * 8
    assert reports[-1] == (total_bytes, total_bytes)
    assert describe_directory(tmp_path / "copy") == describe_directory(source)
    assert cluster.run_command("put", "--tree", source)[:64] == digest


def test_host_application_is_not_run_again(cluster, source, tmp_path):
    """The script has no main guard, calls from a thread, and has the settings of an application that embeds Python."""
    script = """
print("main", flush=True)
sys.executable = os.path.abspath("host-application")
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
socket.setdefaulttimeout(30)
sys.addaudithook(lambda name, arguments: name == "subprocess.Popen" and os.write(1, b"worker\\n"))
thread = threading.Thread(target=lambda: client.get_tree(client.put_tree("source"), "copy"))
thread.start()
thread.join()
"""
    (tmp_path / "host-application").write_text("#!/bin/sh\ntouch second-host\n")
    (tmp_path / "host-application").chmod(0o755)

    output = subprocess.check_output(create_command(cluster, tmp_path, script), cwd=tmp_path, text=True)

    assert output.split() == ["main"] + ["worker"] * 6
    assert not (tmp_path / "second-host").exists()
    assert describe_directory(tmp_path / "copy") == describe_directory(source)


@pytest.mark.parametrize("interpreter", [None, "/absent/python3", "/bin/false"])
def test_threads_replace_workers_that_cannot_start(
    client, source, tmp_path, monkeypatch, worker_processes, interpreter
):
    monkeypatch.setattr(_workers, "find_interpreter", lambda: interpreter)
    client.get_tree(client.put_tree(source), tmp_path / "copy")
    assert not worker_processes
    assert describe_directory(tmp_path / "copy") == describe_directory(source)


def test_paths_of_descriptors_stay_in_the_process(client, source, worker_processes):
    descriptor = os.open(source, os.O_RDONLY)
    try:
        digest = client.put_tree(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)
    assert not worker_processes
    assert digest == client.put_tree(source)


def test_error_of_a_worker_is_raised(client, source, tmp_path, worker_processes):
    files = [entry for entry in client.list_tree(client.put_tree(source)).values() if isinstance(entry, FileEntry)]
    absent_digest = compute_digest(os.urandom(32))
    digest = client.put_bytes(encode_directory([FileEntry("absent", Blob(absent_digest, 5)), *files]))
    worker_processes.clear()

    with pytest.raises(BlobNotFoundError, match=absent_digest):
        client.get_tree(digest, tmp_path / "copy")

    assert worker_processes and all(process.returncode == 0 for process in worker_processes)
    assert set(os.listdir(tmp_path / "copy")) <= {file.name for file in files}


def test_killed_worker_fails_the_call_and_a_repeat_completes(client, source, tmp_path, monkeypatch, worker_processes):
    digest = client.put_tree(source)
    run_task = _workers.Worker.run_task

    def kill_and_run_task(worker, *arguments):
        worker._process.kill()
        return run_task(worker, *arguments)

    with monkeypatch.context() as patch, pytest.raises(ChildProcessError, match="without a result"):
        patch.setattr(_workers.Worker, "run_task", kill_and_run_task)
        client.get_tree(digest, tmp_path / "copy")
    client.get_tree(digest, tmp_path / "copy")

    assert describe_directory(tmp_path / "copy") == describe_directory(source)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_workers_end_with_their_parent(cluster, tmp_path, signal_number):
    """The workers hash 1 TiB, which would take minutes."""
    (tmp_path / "file").write_bytes(bytes(64 << 20))
    for index in range(16384):
        os.link(tmp_path / "file", tmp_path / f"link-{index}")
    script = """
signal.signal(signal.SIGINT, signal.default_int_handler)
run_task = epochstore._workers.Worker.run_task
def report_and_run_task(worker, *arguments):
    os.write(1, b"%d\\n" % worker._process.pid)
    return run_task(worker, *arguments)
epochstore._workers.Worker.run_task = report_and_run_task
client.put_files([f"link-{index}" for index in range(16384)])
"""
    command = create_command(cluster, tmp_path, script)
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as parent:
        pids = [int(parent.stdout.readline()) for _ in range(2)]
        descriptors = [os.pidfd_open(pid) for pid in pids]
        # A worker has more threads once it runs its task.
        wait_until(lambda: all(len(os.listdir(f"/proc/{pid}/task")) >= 3 for pid in pids), "the workers' threads")
        parent.send_signal(signal_number)
        for descriptor in descriptors:
            assert select.select([descriptor], [], [], 60)[0]
            os.close(descriptor)
        assert parent.wait(60) == -signal_number
