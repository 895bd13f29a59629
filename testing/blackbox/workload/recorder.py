"""Runs the clients and operators against a cluster, and finally reads back all that was acknowledged."""

import concurrent.futures
import contextlib
import functools
import random
import threading

from blackbox.events import NOT_FOUND, OK, WRONG_CONTENT, Kind, get_time
from blackbox.polling import wait_until
from blackbox.workload.admin_client import AdminClient
from blackbox.workload.blobs import BlobPool
from blackbox.workload.http_client import HttpClient
from blackbox.workload.java_client import JavaClient
from blackbox.workload.operators import MIN_NODE_COUNT, Operator

OBSERVATION_INTERVAL_SECONDS = 0.2
OPERATION_INTERVAL_SECONDS = 2
# As a multiple of the request interval.
SPECIAL_REQUEST_INTERVAL_FACTOR = 8
FINAL_TIMEOUT_SECONDS = 120
FINAL_READ_THREAD_COUNT = 4


@contextlib.contextmanager
def _acquire_locks(locks):
    with contextlib.ExitStack() as stack:
        for lock in locks:
            stack.enter_context(lock)
        yield


class Recorder:
    """Every process has its own threads, so one that is silent does not delay the requests to the others."""

    def __init__(self, log, members, request_interval_seconds):
        self.log = log
        self.admin = AdminClient(members, log)
        self.http_clients = []
        self.pool = BlobPool()
        # The blobs of scenarios, which the load does not access.
        self.directed_pool = BlobPool()
        self.min_node_count = MIN_NODE_COUNT
        self._request_interval_seconds = request_interval_seconds
        self._stop_event = threading.Event()
        self._threads = []
        self._errors = []
        self._java_client = None
        self._operator_locks = []
        self._client_locks = []
        for member in members:
            self._start_loop(functools.partial(self._observe_member, member), OBSERVATION_INTERVAL_SECONDS)
        for action in (HttpClient.transfer_large_blobs, HttpClient.read_during_write, HttpClient.write_mismatched_blob):
            interval_seconds = SPECIAL_REQUEST_INTERVAL_FACTOR * request_interval_seconds
            self._start_loop(functools.partial(self._run_on_any_client, action), interval_seconds)

    def start_http_client(self, endpoint):
        client = HttpClient(endpoint, self.log, self.pool)
        self.http_clients.append(client)
        self._start_loop(client.send_random_write, 2 * self._request_interval_seconds)
        self._start_loop(client.send_random_read, self._request_interval_seconds)

    def start_java_client(self, installation, seeds):
        self._java_client = JavaClient(installation, seeds, self.log, self.pool)
        self._start_loop(self._java_client.write_and_read, self._request_interval_seconds)

    def start_operators(self, interval_seconds=OPERATION_INTERVAL_SECONDS):
        """The operators retire nodes down to one less than there are HTTP clients now, to keep the capacity."""
        self.min_node_count = max(MIN_NODE_COUNT, len(self.http_clients) - 1)
        for member in self.admin.members:
            operator = Operator(self.admin, member, self.min_node_count)
            self._start_loop(operator.send_random_request, interval_seconds, is_operator=True)

    def suspend_operators(self):
        return _acquire_locks(self._operator_locks)

    def suspend_clients(self):
        return _acquire_locks(self._client_locks)

    def stop_workload(self):
        """Ends all threads, and raises the first exception that ended one of them."""
        self._stop_event.set()
        for thread in self._threads:
            thread.join()
        if self._java_client:
            self._java_client.close()
            self._java_client = None
        if self._errors:
            raise self._errors.pop(0)

    def is_stopped(self):
        return self._stop_event.is_set()

    def list_acknowledged_blobs(self):
        return list({*self.pool.saved, *self.directed_pool.saved})

    def record_final_state(self, timeout_seconds=FINAL_TIMEOUT_SECONDS):
        """Records each member's whole history, and a read of every saved blob. No fault may be in force."""
        for member in self.admin.members:
            record_history = functools.partial(self.admin.record_history, member, Kind.FINAL_HISTORY, 0)
            wait_until(record_history, timeout_seconds)
        clients = [client for client in self.http_clients if client.endpoint.is_ready()] or self.http_clients
        deadline = get_time() + timeout_seconds

        def read_blob(blob):
            def try_read():
                return random.choice(clients).read_blob(blob, Kind.FINAL_READ) in (OK, NOT_FOUND, WRONG_CONTENT)

            wait_until(try_read, deadline - get_time())

        with concurrent.futures.ThreadPoolExecutor(FINAL_READ_THREAD_COUNT) as executor:
            list(executor.map(read_blob, self.list_acknowledged_blobs()))

    def _observe_member(self, member):
        self.admin.observe_member(member)
        if self.pool.saved:
            blob = random.choice((self.pool.saved[-1], random.choice(self.pool.saved)))
            if self.admin.locate_blob(member, blob):
                self.pool.located.append(blob)

    def _run_on_any_client(self, action):
        """Uses a new connection, since one that was idle during a power loss is reset at its next use."""
        if self.http_clients:
            client = random.choice(self.http_clients)
            action(client)
            client.endpoint.close_connection()

    def _start_loop(self, action, mean_interval_seconds, is_operator=False):
        lock = threading.RLock()
        (self._operator_locks if is_operator else self._client_locks).append(lock)

        def run_loop():
            try:
                while not self._stop_event.wait(random.uniform(0, 2 * mean_interval_seconds)):
                    with lock:
                        action()
            except Exception as error:
                self._errors.append(error)

        self._threads.append(threading.Thread(target=run_loop, daemon=True))
        self._threads[-1].start()
