"""Faults that corrupt several copies of the same blobs in the files of running nodes.

The scrub is off, since on so little data it would find the damage within seconds.
"""

import random

from blackbox.local.injector import REPLICA_COUNT
from blackbox.local.partition import Partition

# One for each documented read path: on the event loop, on a thread, with sendfile, and in chunks.
BLOB_SIZES = (1000, 60 << 10, 100 << 10, 200 << 10, 1 << 20, (3 << 20) + 5000)
READ_ROUND_COUNT = 4


def damage_two_copies(injector):
    """One intact copy must serve every read, also after a drain that has met the damaged ones."""
    with injector.take_exclusive_control(), injector.change_settings(scrub_rate="0"):
        partition = Partition(injector)
        blobs = partition.save_replicated_blobs(BLOB_SIZES)
        with injector.record_fault("damage_two_copies", [], faulty_copy_count=2):
            for blob in blobs:
                partition.damage_copies([blob], random.sample(partition.replica_names, 2))
            _read_blobs(injector, blobs[::2] * READ_ROUND_COUNT)
            injector.wait_for_operation(injector.submit_operation("drain", partition.replica_names[:1]))
            _read_blobs(injector, blobs * READ_ROUND_COUNT)


def damage_all_copies(injector):
    """Reads may fail, but not be wrong. An upload saves a blob again, whether or not a read has found the damage."""
    with injector.take_exclusive_control(), injector.change_settings(scrub_rate="0"):
        partition = Partition(injector)
        blobs = partition.save_replicated_blobs(BLOB_SIZES)
        with injector.record_fault("damage_all_copies", partition.replica_names, faulty_copy_count=REPLICA_COUNT):
            partition.damage_copies(blobs, partition.replica_names)
            _read_blobs(injector, random.sample(blobs, 2))
            partition.upload_blobs(blobs, random.choice(injector.list_node_names()))
            partition.expect_intact_copies(blobs, injector.list_node_names(), 2)
            partition.expect_readable(blobs, partition.replica_names)


def _read_blobs(injector, blobs):
    clients = injector.list_ready_clients()
    for blob in blobs:
        client = random.choice(clients)
        for read in random.sample((client.read_range, client.read_blob), 2):
            read(blob)
