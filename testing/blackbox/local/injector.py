"""The steps that faults and scenarios are made of."""

import collections
import contextlib
import random
import signal

from blackbox.checks.faults import MINORITY_PARTITION
from blackbox.events import NOT_FOUND, OK, Kind, get_time
from blackbox.local import disks
from blackbox.polling import wait_until
from blackbox.workload.blobs import create_blob, get_partition_index
from blackbox.workload.operators import OUT_OF_SERVICE_STATES, select_names

REPLICA_COUNT = 3
RECOVERY_TIMEOUT_SECONDS = 120
# Above a request's deadline of 5 s, so that a request is repeated after the first has failed.
OBSERVATION_SECONDS = 6
FAST_SCRUB_RATE = "256MiB"


class AssertionTimeout(Exception):
    """An assertion has failed and is in the record. Further faults could exceed the failure model."""

    def __init__(self, event):
        super().__init__(event.details["expectation"])
        self.event = event


class Injector:
    def __init__(self, cluster, recorder, timeout_seconds):
        self.cluster = cluster
        self.recorder = recorder
        self.admin = recorder.admin
        self._timeout_seconds = timeout_seconds
        self._lost_blobs = set()

    @contextlib.contextmanager
    def record_interval(self, fault_type, names, start=None):
        """Records a fault from `start`, or now, to the end of the block, which may add to the yielded details."""
        start = start or get_time()
        details = {"type": fault_type, "targets": names}
        try:
            yield details
        finally:
            self.recorder.log.append(Kind.FAULT, start, details=details)

    @contextlib.contextmanager
    def record_fault(self, fault_type, names, faulty_copy_count=0):
        """Records a fault that lasts for the block, and then until each process in `names` is ready or retired.

        If it makes up to `faulty_copy_count` copies of a blob faulty, a second fault lasts until their repair. That
        one has no targets, and so excuses no failed request.
        """
        with contextlib.ExitStack() as stack:
            if faulty_copy_count:
                stack.enter_context(self.record_interval("faulty_copies", []))["faulty_copy_count"] = faulty_copy_count
            with self.record_interval(fault_type, names) as details:
                yield details
                self.wait_until_ready(names)
            if faulty_copy_count:
                self.wait_for_repair()

    def record_lost_blobs(self, surviving_names):
        """Before a declaration of loss, records the blobs that have no intact copy on `surviving_names`."""
        blobs = self.list_saved_blobs()
        copy_counts = self.count_intact_copies(surviving_names)
        for blob in blobs:
            if not copy_counts[blob.digest]:
                self._lost_blobs.add(blob)
                self.recorder.log.append(Kind.LOSS, get_time(), digest=blob.digest)

    def expect(self, expectation, get_result, timeout_seconds=None, promise="recovery", evidence=None):
        """Records whether `get_result` returns a truthy result within `timeout_seconds`, and returns that result.

        `get_result` may update the dict `evidence`, which is recorded too.
        """
        start = get_time()
        result = wait_until(get_result, self._timeout_seconds if timeout_seconds is None else timeout_seconds)
        details = {"promise": promise, "expectation": expectation} | (evidence or {})
        if not result:
            details["cluster"] = self.admin.get_fresh("/v1/cluster")
            details["nodes"] = self.admin.get_fresh("/v1/nodes")
        event = self.recorder.log.append(Kind.ASSERTION, start, outcome=OK if result else "TIMEOUT", details=details)
        if not result:
            raise AssertionTimeout(event)
        return result

    def expect_invariant(self, expectation, is_kept, promise, duration_seconds=OBSERVATION_SECONDS):
        """Records whether `is_kept` returns true at every poll for `duration_seconds`."""
        self.expect(expectation, lambda: not wait_until(lambda: not is_kept(), duration_seconds), 0, promise)

    def run_command(self, *arguments, promise="recovery", side_name=None):
        """Runs `epochstore` once, and requires the exit code 0."""
        result = self.cluster.run_command(*arguments, f"--timeout={self._timeout_seconds}s", side_name=side_name)
        expectation = f"`{' '.join(map(str, arguments))}` succeeds"
        evidence = {"exit_code": result.returncode, "error": result.stderr}
        self.expect(expectation, lambda: result.returncode == 0, 0, promise, evidence)

    def get_fresh(self, path):
        return self.expect(f"the ledger answers {path}", lambda: self.admin.get_fresh(path))

    def list_nodes(self):
        return self.get_fresh("/v1/nodes")["nodes"]

    def list_node_names(self):
        return select_names(self.list_nodes(), "ACTIVE", *OUT_OF_SERVICE_STATES)

    def list_ready_clients(self):
        return [client for client in self.recorder.http_clients if client.endpoint.is_ready()]

    def list_member_names(self):
        return [member.name for member in self.admin.members]

    def get_node(self, name):
        return next(node for node in self.list_nodes() if node["name"] == name)

    def get_state(self, name):
        return self.get_node(name)["state"]

    def locate_digest(self, digest):
        return self.get_fresh(f"/v1/blobs/{digest}")

    def list_saved_blobs(self):
        return [blob for blob in self.recorder.list_acknowledged_blobs() if blob not in self._lost_blobs]

    def count_intact_copies(self, names):
        """Returns by digest how many of the nodes `names` have an intact copy on their disk."""
        copy_counts = collections.Counter()
        for name in names:
            copies = disks.list_intact_copies(self.cluster.get_data_directory(name))
            copy_counts.update({copy.digest for copy in copies})
        return copy_counts

    def get_leader(self):
        return self.expect("a leader is elected", lambda: self.get_fresh("/v1/ledger/members")["leader"])

    def restart_processes(self, names):
        self.cluster.kill_processes(names, signal.SIGTERM)
        self.cluster.start_processes(names)
        self.wait_until_ready(names)

    def wait_until_listening(self, name):
        endpoint = self.cluster.get_endpoint(name)
        self.expect(f"{name} serves HTTP", lambda: endpoint.send_request("GET", "/healthz").outcome == OK)

    def wait_until_ready(self, names):
        """A node that was retired meanwhile exits, which is not an error."""
        for endpoint in map(self.cluster.get_endpoint, names):
            self.expect(
                f"{endpoint.name} becomes ready",
                lambda: endpoint.is_ready() or endpoint.name in select_names(self.list_nodes(), "RETIRED"),
            )

    def wait_for_health(self, names, *healths):
        def has_health():
            nodes = [node for node in self.list_nodes() if node["name"] in names and node["state"] != "RETIRED"]
            return all(node["health"] in healths for node in nodes)

        self.expect(f"the health of {names} is one of {healths}", has_health, promise="true-status")

    def wait_for_reconnection(self, names):
        """A node is ready throughout a network fault, which therefore lasts until it serves writes and misses."""
        self.wait_for_health(names, "UP")
        for client in self.list_ready_clients():
            self.expect(
                f"{client.endpoint.name} serves a write and a miss",
                lambda: self.get_state(client.endpoint.name) == "RETIRED"
                or (client.write_blob(create_blob()) == OK and client.read_blob(create_blob()) == NOT_FOUND),
            )

    def submit_operation(self, operation_type, names, **fields):
        """Repeats the request until the ledger accepts it, and returns the operation's ID."""

        def try_submit():
            event = self.admin.submit_operation(random.choice(self.admin.members), operation_type, names, **fields)
            return event.outcome == OK and event.details["answer"]

        return self.expect(f"{operation_type} of {names} is accepted", try_submit)["id"]

    def wait_for_operation(self, operation_id):
        path = f"/v1/operations/{operation_id}"
        self.expect(f"operation {operation_id} completes", lambda: self.get_fresh(path)["state"] == "done")

    def resume_nodes(self, states):
        """Submits `resume` for each node in one of `states`, until there is no such node."""

        def try_resume():
            names = select_names(self.list_nodes(), *states)
            for name in names:
                self.admin.submit_operation(random.choice(self.admin.members), "resume", [name])
            return not names

        self.expect(f"every node in {states} returns to service", try_resume)

    def wait_for_full_redundancy(self):
        def is_redundant():
            status = self.get_fresh("/v1/cluster")
            return status["min_live_copies"] >= 3 and not status["unsettled_partitions"] and not status["operations"]

        self.expect("all operations end and every partition has 3 copies", is_redundant)

    def wait_for_intact_copies(self, blobs):
        """Waits until each of `blobs` is intact on the disks of its 3 current replicas."""
        partition_count = self.get_fresh("/v1/cluster")["partition_count"]
        digests_by_partition = collections.defaultdict(list)
        for blob in blobs:
            digests_by_partition[get_partition_index(blob, partition_count)].append(blob.digest)
        evidence = {}

        def are_intact():
            copy_counts = {node.name: self.count_intact_copies([node.name]) for node in self.cluster.list_nodes()}
            missing_copies = [
                (name, digest)
                for digests in digests_by_partition.values()
                for name in self.locate_digest(digests[0])["current"]
                for digest in digests
                if not copy_counts[name][digest]
            ]
            evidence.update(missing_copy_count=len(missing_copies), first_missing_copy=missing_copies[:1])
            return not missing_copies

        self.expect("each blob is intact on its 3 replicas", are_intact, promise="intact-copies", evidence=evidence)

    def wait_for_repair(self):
        """Returns every node to service, and waits until no copy is faulty, so that a later fault may damage one."""
        with self.change_settings(scrub_rate=FAST_SCRUB_RATE), self.take_exclusive_control():
            self.wait_for_intact_copies(self.list_saved_blobs())

    @contextlib.contextmanager
    def take_exclusive_control(self):
        """Suspends the random operators, and returns every node to service."""
        with self.recorder.suspend_operators():
            self.resume_nodes(OUT_OF_SERVICE_STATES)
            self.wait_for_full_redundancy()
            yield

    @contextlib.contextmanager
    def isolate_minority(self, names):
        """Cuts `names` off for the block. Their HTTP ports stay open, and the Java client is on the other side."""
        with self.record_interval(MINORITY_PARTITION, names) as details, self.cluster.isolate_processes(names):
            start = get_time()
            try:
                yield
            finally:
                details.update(in_force=(start, get_time()), reaches_both_sides=True)

    @contextlib.contextmanager
    def limit_capacity(self, name, free_bytes):
        """Restarts the node `name` with space for `free_bytes` more, and after the block with its own capacity."""
        capacity_kib = (self.get_node(name)["used_bytes"] + free_bytes) >> 10
        self.cluster.kill_processes([name])
        self.cluster.start_processes([name], f"--capacity={capacity_kib}KiB")
        yield
        self.cluster.kill_processes([name])
        self.cluster.start_processes([name])

    @contextlib.contextmanager
    def change_settings(self, **settings):
        previous_settings = self.get_fresh("/v1/settings")["settings"]
        self._set_settings(settings)
        yield
        self._set_settings({key: previous_settings[key] for key in settings})

    def _set_settings(self, settings):
        def try_set():
            return random.choice(self.admin.members).send_request("PATCH", "/v1/settings", settings).outcome == OK

        self.expect(f"settings={settings} are accepted", try_set)
