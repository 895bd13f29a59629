"""One partition at which a scenario aims its writes, reads and damage."""

import concurrent.futures
import itertools
import random

from blackbox.events import NOT_FOUND, OK
from blackbox.local import disks
from blackbox.workload.blobs import create_blob, get_partition_index
from blackbox.workload.http_client import HttpClient

SMALL_SIZES = (1000, 1000, 60 << 10, 200 << 10)
# Above 1 MiB, a blob has its own file.
LARGE_SIZES = ((1 << 20) + 5000,)
MIXED_SIZES = SMALL_SIZES + LARGE_SIZES


class Partition:
    """A random partition. The load does not know its blobs, and so neither discovers nor repairs their damage."""

    def __init__(self, injector):
        self._injector = injector
        self._partition_count = injector.get_fresh("/v1/cluster")["partition_count"]
        location = injector.locate_digest(create_blob().digest)
        self._index = location["partition"]
        self.replica_names = random.sample(location["current"], len(location["current"]))
        self.other_names = [name for name in injector.list_node_names() if name not in self.replica_names]

    def create_blob(self, size):
        candidates = map(create_blob, itertools.repeat(size))
        return next(blob for blob in candidates if get_partition_index(blob, self._partition_count) == self._index)

    def create_client(self, endpoint):
        recorder = self._injector.recorder
        return HttpClient(endpoint, recorder.log, recorder.directed_pool)

    def save_blobs(self, sizes, gateway_name):
        """Returns new blobs of `sizes`, after repeating the write of each until it succeeds."""
        blobs = [self.create_blob(size) for size in sizes]
        self.upload_blobs(blobs, gateway_name)
        return blobs

    def save_replicated_blobs(self, sizes):
        blobs = self.save_blobs(sizes, self.replica_names[0])
        self._injector.wait_for_intact_copies(blobs)
        return blobs

    def upload_blobs(self, blobs, gateway_name):
        client = self._create_gateway_client(gateway_name)
        for blob in blobs:
            self._injector.expect(f"a write through {gateway_name} succeeds", lambda: client.write_blob(blob) == OK)

    def read_blobs(self, blobs, gateway_names):
        """Reads each blob through each gateway concurrently, and returns the set of outcomes."""
        requests = list(itertools.product(map(self._create_gateway_client, gateway_names), blobs))
        with concurrent.futures.ThreadPoolExecutor(len(requests)) as executor:
            return set(executor.map(HttpClient.read_blob, *zip(*requests)))

    def expect_readable(self, blobs, gateway_names, promise="read-availability"):
        expectation = f"the blobs are readable through {gateway_names}"
        self._injector.expect(expectation, lambda: self.read_blobs(blobs, gateway_names) == {OK}, promise=promise)

    def expect_never_absent(self, blobs, gateway_names):
        self._injector.expect_invariant(
            f"no read of a saved blob through {gateway_names} answers not-found",
            lambda: NOT_FOUND not in self.read_blobs(blobs, gateway_names),
            "read-after-write",
        )

    def expect_intact_copies(self, blobs, names, min_copy_count):
        """Requires that each blob has `min_copy_count` intact copies on the disks of `names` at this moment."""
        copy_counts = self._injector.count_intact_copies(names)
        actual_counts = [copy_counts[blob.digest] for blob in blobs]
        expectation = f"each blob has {min_copy_count} intact copies on {names}, found {actual_counts}"
        self._injector.expect(expectation, lambda: min(actual_counts) >= min_copy_count, 0, "intact-copies")

    def damage_copies(self, blobs, names, damage_copy=disks.Copy.corrupt_content):
        digests = {blob.digest for blob in blobs}
        for name in names:
            copies = disks.list_intact_copies(self._injector.cluster.get_data_directory(name))
            if missing_digests := digests - {copy.digest for copy in copies}:
                raise RuntimeError(f"{name} has no intact copy of digests={sorted(missing_digests)} to damage")
            for copy in copies:
                if copy.digest in digests:
                    damage_copy(copy)

    def _create_gateway_client(self, name):
        return self.create_client(self._injector.cluster.get_endpoint(name))
