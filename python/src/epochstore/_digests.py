"""SHA-256 digests, as 64 lower-case hexadecimal digits."""

import hashlib
import re
from typing import NamedTuple

from epochstore._tasks import check_cancellation

DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
EMPTY_DIGEST = hashlib.sha256().hexdigest()
MAX_BLOB_BYTES = 64 << 30
CHUNK_BYTES = 1 << 20


class Blob(NamedTuple):
    digest: str
    size: int


def parse_digest(text: str) -> str:
    digest = text.lower()
    if not DIGEST_PATTERN.fullmatch(digest):
        raise ValueError(f"invalid digest={text!r:.100}, expected 64 hexadecimal digits")
    return digest


def hash_content(content: bytes) -> Blob:
    return Blob(hashlib.sha256(content).hexdigest(), len(content))


def hash_file(path: str) -> Blob:
    hasher = hashlib.sha256()
    size = 0
    with open(path, "rb", buffering=0) as file:
        while chunk := file.read(CHUNK_BYTES):
            check_cancellation()
            hasher.update(chunk)
            size += len(chunk)
    return Blob(hasher.hexdigest(), size)
