"""Network faults, as nftables rules in a network namespace that holds only this run."""

import contextlib
import ctypes
import itertools
import shutil
import subprocess

CLONE_NEWNET = 0x40000000
MAX_EMPTY_PACKET_BYTES = 80
CLIENT_MARK = 0
# Marks each server's connections and datagrams with its group ID. A closed socket has no group ID. Its pending
# requests are dropped, since the kernel would otherwise deliver a killed process's writes after a partition.
MARKING_RULES = f"""
table ip marking {{
  map marks {{ typeof meta skgid : meta mark; }}
  chain output {{
    type filter hook output priority 0
    meta l4proto udp meta mark set meta skgid map @marks
    meta l4proto tcp ct direction original ct mark set meta skgid map @marks
    meta skgid >= 0 accept
    meta l4proto tcp ct direction original meta length > {MAX_EMPTY_PACKET_BYTES} drop
  }}
}}
"""


def enter_private_network():
    """Moves the calling thread to a new network namespace. Returns its Firewall, or None without root or nftables."""
    if not (shutil.which("nft") and shutil.which("ip")) or ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        return None
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    _run_nft(MARKING_RULES)
    return Firewall()


class Firewall:
    """Each fault has its own table, so faults can overlap."""

    def __init__(self):
        self._table_ids = itertools.count()

    def register_group(self, group_id):
        _run_nft(f"add element ip marking marks {{ {group_id} : {group_id} }}\n")

    def isolate_groups(self, group_ids, internal_ports, http_ports):
        """Cuts off the processes that have `group_ids` and listen on the ports. Clients still reach `http_ports`."""
        groups, ports = _format_set(group_ids), _format_set([*internal_ports, *http_ports])
        http_groups = _format_set([*group_ids, CLIENT_MARK])
        return self._drop_packets(
            f"meta mark {groups} udp dport != {ports}",
            f"meta mark != {groups} udp dport {ports}",
            f"meta l4proto tcp ct mark {groups} ct original proto-dst != {ports}",
            f"meta l4proto tcp ct mark != {groups} ct original proto-dst {_format_set(internal_ports)}",
            f"meta l4proto tcp ct mark != {http_groups} ct original proto-dst {_format_set(http_ports)}",
        )

    def block_tcp_port(self, port):
        return self._drop_packets(f"tcp dport {port}")

    @contextlib.contextmanager
    def _drop_packets(self, *matches):
        table = f"table ip fault_{next(self._table_ids)}"
        rules = "".join(f"{match} drop\n" for match in matches)
        _run_nft(f"{table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
        try:
            yield
        finally:
            _run_nft(f"delete {table}\n")


def _format_set(values):
    return "{ " + ", ".join(map(str, values)) + " }"


def _run_nft(script):
    result = subprocess.run(["nft", "--file", "-"], input=script, stderr=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"nft exited with {result.returncode}: {result.stderr}")
