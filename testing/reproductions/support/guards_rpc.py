"""A minimal client of the RPC protocol in docs/wire-protocol.md."""

import hashlib
import socket
import ssl
import struct
import time
from pathlib import Path

FAILURE_TAG = 1
TIMEOUT_MS = 5000


def encode_integer(value: int) -> bytes:
    encoded = b""
    while value > 0x7F:
        encoded += bytes([value & 0x7F | 0x80])
        value >>= 7
    return encoded + bytes([value])


def encode_string(text: str) -> bytes:
    return encode_integer(len(text.encode())) + text.encode()


def encode_heartbeat(node_id: int, epoch: int) -> bytes:
    # The tag, node ID, incarnation, epoch and disk health; 2 empty lists, 15 statistics, and 12 empty or null fields.
    return bytes([31]) + encode_integer(node_id) + b"\1" + encode_integer(epoch) + b"\1" + bytes(2 + 15 + 12)


def encode_request(body: bytes) -> bytes:
    return struct.pack(">IQII", 16 + len(body), 1, int(time.monotonic() * 1000) & 0xFFFFFFFF, TIMEOUT_MS) + body


def create_machine_context(machine_directory: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=machine_directory / "ca.pem")
    context.load_cert_chain(machine_directory / "server.pem", machine_directory / "server-key.pem")
    return context


class RpcConnection:
    def __init__(self, port: int, ssl_context: ssl.SSLContext | None = None, token: str = "") -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), 20)
        if ssl_context:
            self.socket = ssl_context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.reader = self.socket.makefile("rb")
        token_hash = hashlib.sha256(token.encode()).hexdigest() if token else ""
        hello = (
            b"EPST\0\4\0\0" + encode_string(token_hash) + b"\0" + encode_string("") + encode_string("test") + b"\4\4"
        )
        self.socket.sendall(struct.pack(">IQ", 8 + len(hello), 0) + hello)
        self.read_body()

    def read_body(self) -> bytes:
        return self.reader.read(int.from_bytes(self.reader.read(4), "big"))[8:]

    def send_request(self, body: bytes) -> bytes:
        self.socket.sendall(encode_request(body))
        return self.read_body()

    def close(self) -> None:
        self.reader.close()
        self.socket.close()
