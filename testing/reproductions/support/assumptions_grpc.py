"""A minimal ByteStream.Write client on curl's HTTP/2."""

import re
import struct
import subprocess
import uuid

from lib.harness import compute_digest


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_bytes_field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | 2]) + encode_varint(len(value)) + value


def compress_frame(content: bytes, *options: str) -> bytes:
    return subprocess.run(["zstd", "-c", *options], input=content, capture_output=True, check=True).stdout


def write_compressed(url: str, content: bytes, pieces: list[bytes]) -> tuple[int, str]:
    """Sends one WriteRequest for each piece of the compressed content, and returns grpc-status and grpc-message."""
    name = f"uploads/{uuid.uuid4()}/compressed-blobs/zstd/{compute_digest(content)}/{len(content)}".encode()
    body, offset = bytearray(), 0
    for index, piece in enumerate(pieces):
        message = (
            encode_bytes_field(1, name)
            + b"\x10"
            + encode_varint(offset)
            + bytes([0x18, index == len(pieces) - 1])
            + encode_bytes_field(10, piece)
        )
        body += struct.pack(">BI", 0, len(message)) + message
        offset += len(piece)
    headers = subprocess.run(
        [
            "curl",
            "-s",
            "--noproxy",
            "*",
            "--max-time",
            "30",
            "--http2-prior-knowledge",
            "-D",
            "-",
            "-o",
            "/dev/null",
            "-H",
            "content-type: application/grpc",
            "-H",
            "te: trailers",
            "--data-binary",
            "@-",
            url + "/google.bytestream.ByteStream/Write",
        ],
        input=bytes(body),
        capture_output=True,
    ).stdout.decode()
    fields = dict(re.findall(r"^(grpc-\w+): (.*?)\r?$", headers, re.MULTILINE))
    return int(fields.get("grpc-status", -1)), fields.get("grpc-message", "")
