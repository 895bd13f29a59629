"""Test blobs, and the set of those that were acknowledged."""

import dataclasses
import hashlib
import random

# The sizes lie on both sides of the documented limits of 64 KiB, 1 MiB and 4 MiB.
MAX_SIZES = (256, 8 << 10, 128 << 10, 2 << 20, 5 << 20)
MAX_SIZE_WEIGHTS = (500, 450, 45, 4, 1)
MIN_SIZE = 16
# The documented sizes at which a blob takes another path through the gateway, the network or the store.
SIZE_LIMITS = (64 << 10, 128 << 10, 256 << 10, 768 << 10, 1 << 20, 2 << 20, 4 << 20)
MAX_LARGE_SIZE = 10 << 20
HOT_BLOB_COUNT = 4
RECENT_BLOB_COUNT = 8
RECENT_LOCATED_BLOB_COUNT = 32


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()


@dataclasses.dataclass(frozen=True)
class Blob:
    seed: int
    size: int
    digest: str

    def generate_content(self):
        return random.Random(self.seed).randbytes(self.size)


def create_blob(size=None):
    """Returns a blob that no run has used, by default of a random size."""
    size = size or random.randint(MIN_SIZE, random.choices(MAX_SIZES, MAX_SIZE_WEIGHTS)[0])
    seed = random.getrandbits(128)
    return Blob(seed, size, compute_digest(random.Random(seed).randbytes(size)))


def get_partition_index(blob, partition_count):
    """The leading bits of a digest select its partition."""
    return int(blob.digest, 16) * partition_count >> 256


def create_large_blob():
    """Returns a blob within one byte of a size limit, or of a log-uniform size from 64 KiB to `MAX_LARGE_SIZE`."""
    if random.random() < 0.5:
        return create_blob(random.choice(SIZE_LIMITS) + random.randint(-1, 1))
    return create_blob(int(SIZE_LIMITS[0] * (MAX_LARGE_SIZE / SIZE_LIMITS[0]) ** random.random()))


def choose_range(blob):
    """Returns the first and last offset of a range, which often starts or ends next to a size limit."""
    offsets = [limit + delta for limit in SIZE_LIMITS for delta in (-1, 0) if limit < blob.size]
    return sorted(random.choice((random.randrange(blob.size), random.choice([0, *offsets]))) for _ in range(2))


class BlobPool:
    """The blobs that the threads of a recorder share. The lists only grow, so they need no lock."""

    def __init__(self):
        self.saved = []
        self.large = []
        self.located = []
        self.unacknowledged = []

    def add_saved(self, blob):
        self.saved.append(blob)
        if blob.size >= SIZE_LIMITS[0]:
            self.large.append(blob)

    def choose_large(self):
        """Returns a recently saved or any saved blob of at least 64 KiB, or None if there is none."""
        return random.choice(random.choice((self.large[-RECENT_BLOB_COUNT:], self.large))) if self.large else None

    def choose_saved(self):
        """Returns a hot, a recently saved, a recently located or any saved blob, or None if there is none."""
        hot, recent = self.saved[:HOT_BLOB_COUNT], self.saved[-RECENT_BLOB_COUNT:]
        candidates = random.choice((hot, recent, self.located[-RECENT_LOCATED_BLOB_COUNT:], self.saved)) or self.saved
        return random.choice(candidates) if candidates else None
