"""A gRPC client on curl's HTTP/2, the command line, a Java runner and checksum-preserving damage, for lib.faults
clusters.
"""

import os
import re
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.faults import HEADER_BYTES, FaultCluster
from lib.harness import require

IS_CONTROL = "control" in sys.argv[1:]
CAS_SERVICE = "/build.bazel.remote.execution.v2.ContentAddressableStorage/"
ACTION_CACHE_SERVICE = "/build.bazel.remote.execution.v2.ActionCache/"
CRC32C_POLYNOMIAL = 0x105EC76F1  # Bit-reflected, 33 bits.
CRC32_POLYNOMIAL = 0x1DB710641


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, value: bytes | int) -> bytes:
    if isinstance(value, int):
        return bytes([number << 3]) + encode_varint(value)
    return bytes([number << 3 | 2]) + encode_varint(len(value)) + value


def encode_digest(digest: str, size: int) -> bytes:
    return encode_field(1, digest.encode()) + encode_field(2, size)


def decode_varint(data: bytes, index: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value, shift, index = value | (data[index] & 127) << shift, shift + 7, index + 1
        if data[index - 1] < 128:
            return value, index


def decode_fields(message: bytes, number: int) -> list:
    """Returns every value of the field `number`. Supports varint and length-delimited fields."""
    values, index = [], 0
    while index < len(message):
        tag, index = decode_varint(message, index)
        value, index = decode_varint(message, index)
        if tag & 7 == 2:
            value, index = message[index : index + value], index + value
        if tag >> 3 == number:
            values.append(value)
    return values


def call_grpc(url: str, method: str, *requests: bytes) -> tuple[int, list[bytes]]:
    """Returns grpc-status (-1 if absent) and the response messages."""
    with tempfile.NamedTemporaryFile() as header_file:
        body = subprocess.run(
            [
                "curl",
                "-s",
                "--noproxy",
                "*",
                "--max-time",
                "60",
                "--http2-prior-knowledge",
                "-D",
                header_file.name,
                "-H",
                "content-type: application/grpc",
                "-H",
                "te: trailers",
                "--data-binary",
                "@-",
                url + method,
            ],
            input=b"".join(struct.pack(">BI", 0, len(request)) + request for request in requests),
            capture_output=True,
        ).stdout
        match = re.search(rb"grpc-status: (\d+)", header_file.read())
    messages = []
    while body:
        end = 5 + int.from_bytes(body[1:5], "big")
        messages.append(body[5:end])
        body = body[end:]
    return int(match[1]) if match else -1, messages


def find_missing_blobs(url: str, sized_digests: list[tuple[str, int]]) -> list[str]:
    status, messages = call_grpc(
        url, CAS_SERVICE + "FindMissingBlobs", b"".join(encode_field(2, encode_digest(*pair)) for pair in sized_digests)
    )
    require(status == 0, f"setup: FindMissingBlobs has grpc-status={status}")
    return [decode_fields(digest, 1)[0].decode() for digest in decode_fields(messages[0], 2)]


def update_action_result(url: str, action_digest: str, output_digest: str, output_size: int) -> int:
    result = encode_field(2, encode_field(1, b"output") + encode_field(2, encode_digest(output_digest, output_size)))
    return call_grpc(
        url,
        ACTION_CACHE_SERVICE + "UpdateActionResult",
        encode_field(2, encode_digest(action_digest, 1)) + encode_field(3, result),
    )[0]


def is_action_hit(url: str, action_digest: str) -> bool:
    return (
        call_grpc(url, ACTION_CACHE_SERVICE + "GetActionResult", encode_field(2, encode_digest(action_digest, 1)))[0]
        == 0
    )


def read_stream(url: str, digest: str, size: int, offset: int = 0, limit: int = 0) -> tuple[int, bytes]:
    status, messages = call_grpc(
        url,
        "/google.bytestream.ByteStream/Read",
        encode_field(1, f"blobs/{digest}/{size}".encode()) + encode_field(2, offset) + encode_field(3, limit),
    )
    return status, b"".join(data for message in messages for data in decode_fields(message, 10))


def run_cli(cluster: FaultCluster, *arguments: object) -> subprocess.CompletedProcess:
    return subprocess.run(
        [cluster.launcher, *map(str, arguments), "--dir", cluster.directory],
        capture_output=True,
        text=True,
        timeout=120,
    )


def read_status(cluster: FaultCluster) -> str:
    """Returns the output of `epochstore status` as one line."""
    result = run_cli(cluster, "status")
    return " ".join((result.stdout + result.stderr).split())


def run_java(cluster: FaultCluster, source_name: str, *arguments: object, heap: str = "384m") -> str:
    root_directory = cluster.launcher.parents[1]
    lib_directory = max([*root_directory.glob("lib"), *root_directory.glob(".build/lib-*")], key=os.path.getmtime)
    result = subprocess.run(
        [
            os.path.realpath(f"/proc/{cluster.list_running()[0]['pid']}/exe"),
            "--enable-native-access=ALL-UNNAMED",
            f"-Xmx{heap}",
            "-XX:+UseSerialGC",
            "-cp",
            f"{lib_directory}/*",
            Path(__file__).parent / "java" / source_name,
            *map(str, arguments),
        ],
        capture_output=True,
        text=True,
        timeout=200,
    )
    require(result.returncode == 0, f"setup: {source_name} exited {result.returncode}: {result.stderr[-400:]!r}")
    return result.stdout


def multiply_polynomials(left: int, right: int) -> int:
    product = 0
    for bit_index in range(right.bit_length()):
        product ^= (right >> bit_index & 1) * left << bit_index
    return product


def xor_content(cluster: FaultCluster, name: str, digest: str, content_offset: int, pattern: int) -> bytes:
    """XORs pattern into the first chunk of the copy on `name`, and returns the 32 bytes now at content_offset."""
    ((path, record_offset),) = cluster.list_records(name, digest)
    original = cluster.contents[digest][content_offset : content_offset + 32]
    damaged = (int.from_bytes(original, "little") ^ pattern).to_bytes(32, "little")
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), damaged, record_offset + HEADER_BYTES + content_offset)
        os.fsync(file.fileno())
    return damaged


def start_process(
    cluster: FaultCluster, name: str, java_options: str = "-Xmx256m -Xms64m -Xmn32m -XX:TieredStopAtLevel=1"
) -> subprocess.Popen:
    """Starts a stopped member or node from its configuration file, without waiting until it is ready."""
    with (cluster.directory / "logs" / f"{name}.log").open("ab") as log_file:
        process = subprocess.Popen(
            [
                *cluster.get_group_prefix(name),
                cluster.launcher,
                "ledger" if name.startswith("ledger") else "server",
                "--config",
                cluster.directory / "config" / f"{name}.conf",
            ],
            stdout=log_file,
            stderr=log_file,
            env=os.environ | {"EPOCHSTORE_JAVA_OPTIONS": java_options},
        )
    cluster.extra_processes.append(process)
    return process


def get_leader(cluster: FaultCluster, member: str = "ledger-1") -> str | None:
    response = cluster.send_member_request(member, "GET", "/v1/ledger/members")
    return response.parse_json()["leader"] if response.status == 200 else None
