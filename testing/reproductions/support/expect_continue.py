"""An upload with `Expect: 100-continue`, which a verifying existence check can answer."""

import socket
from urllib.parse import urlsplit

from lib.harness import compute_digest


def put_with_expect(url: str, content: bytes) -> int:
    address = urlsplit(url)
    with socket.create_connection((address.hostname, address.port), timeout=20) as connection:
        connection.sendall(
            f"PUT /cas/{compute_digest(content)} HTTP/1.1\r\nHost: {address.netloc}\r\n"
            f"Content-Length: {len(content)}\r\nExpect: 100-continue\r\n\r\n".encode()
        )
        reader = connection.makefile("rb")
        status = int(reader.readline().split()[1])
        if status != 100:
            return status
        while reader.readline().strip():
            pass
        connection.sendall(content)
        return int(reader.readline().split()[1])
