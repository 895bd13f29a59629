"""Lets a call with many blobs continue after the failure of some."""

import contextlib
from collections.abc import Iterator, Sequence

from epochstore.errors import BlobNotFoundError, DigestMismatchError, EpochstoreError, UnavailableError

# A thread that has found this many blobs in a row unavailable, on average, takes that for an outage of all.
MAX_UNAVAILABLE_COUNT_PER_THREAD = 4
MAX_NAMED_ERROR_COUNT = 100


class BlobFailures:
    """Thread-safe."""

    def __init__(self, thread_count: int) -> None:
        self.errors: list[EpochstoreError] = []
        self._max_unavailable_count = MAX_UNAVAILABLE_COUNT_PER_THREAD * thread_count
        self._unavailable_count = 0

    @contextlib.contextmanager
    def record_outcome(self) -> Iterator[None]:
        """Suppresses an error that may concern only the blobs of the enclosed request."""
        try:
            yield
            self.record_success()
        except (BlobNotFoundError, DigestMismatchError) as error:
            self.errors.append(error.with_traceback(None))
        except UnavailableError as error:
            self._unavailable_count += 1
            if error.is_unreachable or self._unavailable_count >= self._max_unavailable_count:
                raise
            self.errors.append(error)

    def record_success(self) -> None:
        self._unavailable_count = 0


def raise_errors(errors: Sequence[EpochstoreError]) -> None:
    """Raises the first, if there is one, with notes that name the others."""
    if errors:
        errors[0].add_note(f"{len(errors)} blobs have failed, and all others are complete")
        for error in errors[1:MAX_NAMED_ERROR_COUNT]:
            errors[0].add_note(f"{type(error).__name__}: {error}")
        raise errors[0]
