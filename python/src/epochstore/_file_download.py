"""Downloads one blob to local files."""

import functools
from collections.abc import Callable, Sequence

from epochstore._digests import CHUNK_BYTES
from epochstore._files import FileReplacement, repeat_if_deleted
from epochstore._http_api import HttpApi
from epochstore._progress import ByteCounter

# The path and the mode.
OutputFile = tuple[str, int]


def download_to_files(
    http: HttpApi, digest: str, outputs: Sequence[OutputFile], check_size: Callable[[int], None], add_bytes: ByteCounter
) -> None:
    """Replaces each output once the blob is verified."""
    written_bytes = 0

    def reset_progress() -> None:
        nonlocal written_bytes
        if written_bytes:
            add_bytes(-written_bytes)
            written_bytes = 0

    def download_blob() -> None:
        def write_chunk(chunk: bytes) -> None:
            nonlocal written_bytes
            written_bytes += file.write(chunk)
            add_bytes(len(chunk))

        def discard_chunks() -> None:
            file.discard_content()
            reset_progress()

        reset_progress()
        with FileReplacement(*outputs[0]) as file:
            http.download_blob(digest, write_chunk, check_size, discard_chunks)
            for output in outputs[1:]:
                repeat_if_deleted(functools.partial(_copy_file, file, output))

    repeat_if_deleted(download_blob)


def _copy_file(source: FileReplacement, output: OutputFile) -> None:
    with FileReplacement(*output) as copy:
        offset = 0
        while chunk := source.read_chunk(offset, CHUNK_BYTES):
            offset += copy.write(chunk)
