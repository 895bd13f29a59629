"""Test blobs, and the set of those that were acknowledged."""

import dataclasses
import hashlib
import random

# The sizes lie on both sides of the documented limits of 64 KiB, 1 MiB and 4 MiB.
MAX_SIZES = (256, 8 << 10, 128 << 10, 2 << 20, 5 << 20)
MAX_SIZE_WEIGHTS = (500, 450, 45, 4, 1)
MIN_SIZE = 16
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


class BlobPool:
    """The blobs that the threads of a recorder share. The lists only grow, so they need no lock."""

    def __init__(self):
        self.saved = []
        self.located = []
        self.unacknowledged = []

    def choose_saved(self):
        """Returns a recently saved, a recently located or any saved blob, or None if there is none."""
        candidates = random.choice(
            (self.saved[-RECENT_BLOB_COUNT:], self.located[-RECENT_LOCATED_BLOB_COUNT:], self.saved)
        )
        candidates = candidates or self.saved
        return random.choice(candidates) if candidates else None
