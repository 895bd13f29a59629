"""A mock of a faulty storage node: a proxy that replaces RPC responses of a real one, in a cluster without TLS."""

import contextlib
import queue
import socket
from collections.abc import Callable

from known_proxy import DelayingProxy
from lib.faults import FaultCluster

REQUEST_ID_BYTES = 8


class RewritingProxy(DelayingProxy):
    """Passes the body of each response from node_name to sender_names through rewrite_response."""

    def __init__(
        self, cluster: FaultCluster, sender_names: list[str], node_name: str, rewrite_response: Callable[[bytes], bytes]
    ) -> None:
        self.rpc_port, self.rewrite_response = cluster.list_ports(node_name)[0], rewrite_response
        super().__init__(cluster, sender_names, [self.rpc_port])

    def receive_segments(self, source: socket.socket, segments: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            if source.getpeername()[1] != self.rpc_port:
                return super().receive_segments(source, segments)
            reader = source.makefile("rb")
            while frame := reader.read(int.from_bytes(reader.read(4), "big")):
                request_id, body = frame[:REQUEST_ID_BYTES], frame[REQUEST_ID_BYTES:]
                if any(request_id):  # A handshake has request ID 0.
                    frame = request_id + self.rewrite_response(body)
                segments.put((0, len(frame).to_bytes(4, "big") + frame))
        segments.put((0, b""))
