"""The client's exceptions. None is an OSError, which fsspec and its users may take for an absent file."""


class EpochstoreError(Exception):
    """The base class."""


class BlobNotFoundError(EpochstoreError):
    """The cluster has proven that the blob was not saved when the read began."""


class UnavailableError(EpochstoreError):
    """No node gave an answer within the timeout. The blob may be saved, and a repeat is safe."""

    # No node answered at all, not even with an error.
    is_unreachable = False


class DigestMismatchError(EpochstoreError):
    """Downloaded content does not have its digest, or a file changed during its upload."""


class InvalidTreeError(EpochstoreError):
    """A stored tree or a local directory violates the format or the limits of trees."""


class RequestError(EpochstoreError):
    """A node refused the request. `code` is that of the HTTP API, such as FORBIDDEN or NO_SPACE."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return ": ".join(self.args)
