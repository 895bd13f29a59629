"""Faults that invert a byte of a blob's content in the files of running nodes."""

import contextlib
import mmap
import os
import random
import time

from blackbox.events import OK
from blackbox.workload.blobs import BlobPool, create_blob
from blackbox.workload.http_client import HttpClient

# One for each documented read path: on the event loop, on a thread, with sendfile, and in chunks.
BLOB_SIZES = (1000, 60 << 10, 100 << 10, 200 << 10, 1 << 20, (3 << 20) + 5000)
# The content is located by this many bytes at a multiple of this offset, so they never span two chunks.
PATTERN_SIZE = 64
REPLICA_COUNT = 3
READ_ROUND_COUNT = 4
TIMESTAMP_MARGIN_SECONDS = 1


def damage_two_copies(injector):
    """One intact copy must serve every read, also after a drain that has met the damaged ones."""
    with injector.take_exclusive_control(), _create_damaged_blobs(injector, REPLICA_COUNT - 1) as (clients, blobs):
        with injector.record_fault("damage_two_copies", []):
            _read_blobs(clients, blobs[::2])
            name = random.choice(injector.get_fresh(f"/v1/blobs/{blobs[-1].digest}")["current"])
            injector.wait_for_operation(injector.submit_operation("drain", [name]))
            _read_blobs(clients, blobs)


def damage_all_copies(injector):
    """Reads may fail, but not with other bytes or not-found. A new upload makes each blob readable again."""
    with injector.take_exclusive_control(), _create_damaged_blobs(injector, REPLICA_COUNT) as (clients, blobs):
        with injector.record_fault("damage_all_copies", injector.list_node_names()):
            for blob in blobs:
                client = random.choice(clients)
                client.read_range(blob)
                client.read_blob(blob)
                injector.expect("an upload succeeds", lambda: client.write_blob(blob, is_duplicate=True) == OK)
                injector.expect(f"{blob.digest} is readable after its upload", lambda: client.read_blob(blob) == OK)


@contextlib.contextmanager
def _create_damaged_blobs(injector, damaged_copy_count):
    """Yields clients, and blobs that only these know. Later faults need 3 copies, so the bytes are restored at exit."""
    pool = BlobPool()
    clients = [HttpClient(client.endpoint, injector.recorder.log, pool) for client in injector.list_ready_clients()]
    blobs = [create_blob(size) for size in BLOB_SIZES]
    with contextlib.ExitStack() as stack:
        for blob in blobs:
            start_time = time.time() - TIMESTAMP_MARGIN_SECONDS
            injector.expect("a write succeeds", lambda: random.choice(clients).write_blob(blob) == OK)
            holders = injector.expect(f"{blob.digest} gets 3 copies", lambda: _find_all_holders(injector, blob))
            offset = PATTERN_SIZE * random.randrange(blob.size // PATTERN_SIZE)
            pattern = blob.generate_content()[offset : offset + PATTERN_SIZE]
            for name in random.sample(holders, damaged_copy_count):
                stack.enter_context(_invert_byte(injector.cluster.get_data_directory(name), pattern, start_time))
        try:
            yield clients, blobs
        finally:
            for blob in blobs:
                injector.recorder.pool.add_saved(blob)


def _find_all_holders(injector, blob):
    location = injector.get_fresh(f"/v1/blobs/{blob.digest}")
    return location["current"] if set(location["current"]) <= set(location["holders"]) else None


@contextlib.contextmanager
def _invert_byte(directory, pattern, start_time):
    """Inverts the first byte of `pattern` for the block, in a file of `directory` modified after `start_time`."""
    for path in (*directory.rglob("*.blob"), *directory.rglob("*.segment")):
        with contextlib.ExitStack() as stack:
            try:
                file = stack.enter_context(open(path, "r+b"))
            except FileNotFoundError:
                continue
            status = os.fstat(file.fileno())
            if status.st_mtime < start_time or status.st_size == 0:
                continue
            with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                offset = content.rfind(pattern)
            if offset >= 0:
                os.pwrite(file.fileno(), bytes([pattern[0] ^ 0xFF]), offset)
                stack.callback(os.pwrite, file.fileno(), pattern[:1], offset)
                yield
                return
    raise RuntimeError(f"no recent file in {directory} has the content of a blob that the node holds")


def _read_blobs(clients, blobs):
    for blob in blobs * READ_ROUND_COUNT:
        client = random.choice(clients)
        for read in random.sample((client.read_range, client.read_blob), 2):
            read(blob)
