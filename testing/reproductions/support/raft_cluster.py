"""A cluster whose processes have their own group IDs, so that nftables can drop the traffic of single links."""

import contextlib
import itertools
import json
import signal
import threading
import time

from lib.configured import open_configured_cluster
from lib.harness import log_event, poll_until
from lib.namespaces import FIRST_GROUP_ID, drop_links, run_nft
from operator_cluster import OperatorCluster, require_setup
from raft_proxy import is_ratis_call

FIRST_PORT, LAST_PORT = 11000, 11199


class LedgerCluster(OperatorCluster):
    def __init__(self, directory):
        """Creates the table that drop_links needs, as lib.namespaces.mark_connections does for other ports."""
        super().__init__(directory)
        marks = ", ".join(f"{FIRST_GROUP_ID + port} : {port}" for port in range(FIRST_PORT, LAST_PORT + 1))
        run_nft(
            f"""table ip faults {{
            chain partition {{ }}
            chain output {{
                type filter hook output priority 0;
                ct direction original ct mark 0 ct mark set meta skgid map {{ {marks} }}
                jump partition
            }}
        }}\n"""
        )

    def get_group_id(self, name: str) -> int:
        return FIRST_GROUP_ID + self.addresses[name][1]

    def list_ports(self, name):
        first_port = self.addresses[name][1]
        return list(range(first_port, first_port + (3 if name.startswith("ledger") else 2)))

    def drop_links(self, *links):
        """Replaces the rules. Drops all packets between the two processes of each link, in both directions."""
        drop_links(
            ([self.addresses[sender][1]], self.list_ports(receiver), "tcp udp")
            for link in links
            for sender, receiver in (link, link[::-1])
        )

    def format_raft_address(self, name):
        """Returns the bytes by which a configuration entry names the member."""
        return ":".join(map(str, [self.addresses[name][0], *self.list_ports(name)])).encode()

    def count_configurations(self, frame, leader):
        """Returns how many voter sets with leader are in an append of leader, which itself names leader once more."""
        return frame.count(self.format_raft_address(leader)) - 1 if is_ratis_call(frame) else 0

    def find_fresh_member(self, names):
        return next((name for name in names if self.get_json("/v1/cluster", name).get("stale") is False), None)

    def advance_until_purged(self, leader):
        """Changes settings until leader has deleted the log segment that is open now."""
        (open_segment,) = (self.directory / leader).glob("raft/*/current/log_inprogress_*")
        start_index = open_segment.name.rpartition("_")[2]

        def is_purged():
            return not open_segment.exists() and not any(open_segment.parent.glob(f"log_{start_index}-*"))

        with self.change_settings(leader, 16, reason="x" * 500):
            require_setup(poll_until(is_purged, 120), f"{leader} has not purged its log")
        time.sleep(1)

    def get_members_document(self, name):
        return self.get_json("/v1/ledger/members", name)

    def list_reported_members(self, name):
        return sorted(member["name"] for member in self.get_members_document(name).get("members", []))

    def find_leader(self, names):
        """Returns the member of names that reports itself as the leader, or None."""
        return next(
            (name for name in names if self.is_running(name) and self.get_members_document(name).get("leader") == name),
            None,
        )

    def require_leader(self, names, timeout_s=30):
        leaders = []
        require_setup(
            poll_until(lambda: leaders.append(self.find_leader(names)) or leaders[-1], timeout_s),
            f"none of {names} leads after {timeout_s} s",
        )
        return leaders[-1]

    def log_members(self, label):
        for name, process in self.processes.items():
            if name.startswith("ledger"):
                if process.poll() is None:
                    document = self.get_members_document(name)
                    names = sorted(member["name"] for member in document.get("members", []))
                    state = f"leader={document.get('leader')} term={document.get('term')} members={names}"
                else:
                    state = f"exit_code={process.poll()}"
                log_event(f"{label}: {name} {state}")

    def signal_processes(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def elect_member(self, name, names):
        """Cuts all links among the other members of names until name leads, so that no other can win a term first."""
        self.drop_links(*itertools.combinations([other for other in names if other != name], 2))
        self.require_leader([name])
        self.drop_links()

    @contextlib.contextmanager
    def change_settings(self, member, thread_count=32, reason="test"):
        """Sends PATCH /v1/settings to member from thread_count threads."""
        stop_event = threading.Event()

        def send_changes(thread_index):
            for change_index in range(2000):
                if stop_event.is_set():
                    return
                body = json.dumps({"cache_size": f"{(thread_index + 1) * 10_000 + change_index}KiB"})
                self.send_request(member, "PATCH", f"/v1/settings?reason={reason}", body, 3)

        for thread_index in range(thread_count):
            threading.Thread(target=send_changes, args=(thread_index,), daemon=True).start()
        try:
            yield
        finally:
            stop_event.set()

    def crash_members(self, leader, followers, has_uncommitted_entry):
        """Pauses followers, and kills all. With has_uncommitted_entry, a read first makes leader append an entry."""
        time.sleep(2)
        self.signal_processes(signal.SIGSTOP, *followers)
        time.sleep(0.1)
        if has_uncommitted_entry:
            self.send_request(leader, "GET", "/v1/nodes", timeout_s=1)
        self.stop_processes(leader, *followers)

    def replace_member(self, removed_name, added_name):
        self.launch_processes(added_name)
        self.wait_until_listening(added_name)
        arguments = [f"--add={self.format_member(added_name)}", f"--remove={removed_name}"]
        require_setup(self.run_cli("ledger", "members", *arguments)[0] == 0, f"{removed_name} was not replaced")


def open_cluster() -> contextlib.AbstractContextManager[LedgerCluster]:
    return open_configured_cluster(LedgerCluster)
