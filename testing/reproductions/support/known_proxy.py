"""A TCP proxy that delays each direction and can limit its rate, inserted by nftables DNAT in the private network
namespace of lib.faults.
"""

import contextlib
import queue
import socket
import threading
import time

from lib.faults import FIRST_GROUP_ID, FaultCluster, run_nft


class DelayingProxy:
    """Carries the connections of sender_names to target_ports. Bytes in flight are delivered even if their sender
    exits.
    """

    def __init__(
        self,
        cluster: FaultCluster,
        sender_names: list[str],
        target_ports: list[int],
        round_trip_s: float = 0,
        bytes_per_second: float | None = None,
    ) -> None:
        self.round_trip_s, self.bytes_per_second = round_trip_s, bytes_per_second
        group_ids = ", ".join(str(FIRST_GROUP_ID + cluster.list_ports(name)[0]) for name in sender_names)
        rules = [
            "add table ip proxy",
            "add chain ip proxy translate { type nat hook output priority -100; }",
            "add chain ip proxy disconnect { type filter hook output priority 10; }",
        ]
        for port in target_ports:
            listener = socket.create_server(("127.0.0.1", 0))
            threading.Thread(target=self.accept_connections, args=(listener, port), daemon=True).start()
            match = f"meta skgid {{ {group_ids} }} tcp dport {port}"
            rules += [
                f"add rule ip proxy translate {match} dnat to 127.0.0.1:{listener.getsockname()[1]}",
                f"add rule ip proxy disconnect {match} reject with tcp reset",
            ]  # Ends the connections that predate the proxy.
        run_nft("\n".join(rules) + "\n")

    def accept_connections(self, listener: socket.socket, port: int) -> None:
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", port))
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
                threading.Thread(target=self.receive_segments, args=(source, segments), daemon=True).start()
                threading.Thread(target=self.send_segments, args=(target, segments), daemon=True).start()

    def receive_segments(self, source: socket.socket, segments: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                segments.put((time.monotonic() + self.round_trip_s / 2, data))
                if self.bytes_per_second:
                    time.sleep(len(data) / self.bytes_per_second)
        segments.put((time.monotonic() + self.round_trip_s / 2, b""))

    def send_segments(self, target: socket.socket, segments: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while True:
                due_time, data = segments.get()
                time.sleep(max(0.0, due_time - time.monotonic()))
                if not data:
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
