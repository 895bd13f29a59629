"""Recorded traffic in namespaces, beside the operations that end its claims. See retention_checker.py."""
import itertools
import random
import time
import uuid
from collections.abc import Callable
from typing import Any

from lib.harness import compute_digest, log_event, poll_until, require
from record_cluster import MIB
from record_traffic import Blob, GrpcInterface, HttpInterface, JavaInterface, SharedTable, Traffic
from retention_checker import QUOTA_BYTES, RETENTION_S, UNDO_PERIOD_S

RETENTION_SETTINGS = ["retention_tick=1s", f"undo_period={UNDO_PERIOD_S}s"]
NAMESPACES = ["permanent", "swept", "show", "expiring", "limited"]
NAMESPACE_WEIGHTS = [1, 3, 3, 5, 2]
NAMESPACE_LIMITS: dict[str, Any] = {
    "expiring": {"retention": f"{RETENTION_S}s"},
    "limited": {"quota": f"{QUOTA_BYTES}B"},
}
JAVA_CLIENT = "client-3"

Interface = HttpInterface | GrpcInterface | JavaInterface


class RetentionTraffic:
    """All namespaces draw on the same blobs, so that many have several claims. None is written to `default`."""

    def __init__(self, traffic: Traffic) -> None:
        self.traffic, self.cluster, self.blobs = traffic, traffic.cluster, SharedTable()
        self.actions: list[tuple[str, str, list[Blob]]] = []

    def start_load(self, request_interval_s: float) -> None:
        for name in NAMESPACES:
            fields = NAMESPACE_LIMITS.get(name, {})
            require(self.run_operation("create_namespace", namespace=name, **fields), f"cannot create {name}")
        process = self.traffic.launch_java_client(JAVA_CLIENT)

        def start_threads() -> None:
            traffic, replies, request_ids = self.traffic, self.traffic.start_reply_reader(process), itertools.count()
            for instance, interval_s in [("busy", 1.25 * request_interval_s)] * 3 + [("idle", 6)]:
                java = JavaInterface(traffic, JAVA_CLIENT, process, replies, request_ids, instance)
                for interface in (java, HttpInterface(traffic), GrpcInterface(traffic)):
                    traffic.start_thread(interval_s, self.run_step, interface)
            traffic.start_thread(
                1.25 * request_interval_s, self.run_action_step, HttpInterface(traffic), GrpcInterface(traffic)
            )
            for name in NAMESPACES:
                traffic.start_thread(1.5, self.record_listing, name)
            for step in (self.sweep_namespace, self.delete_show, self.purge_blob):
                traffic.start_thread(8, step)

        self.traffic.start_worker(start_threads)

    def choose_blob(self) -> Blob:
        """Most blobs are soon unused, so that their claims end."""
        blob: Blob = self.blobs.choose_blob(random.choice([3, 30, 300, 300, 1000, 1 << 20])) or self.create_blob()
        return blob

    def create_blob(self) -> Blob:
        sizes = [random.randint(16, 4000), 100_000, MIB + 9]
        blob: Blob = self.traffic.create_blob(random.choices(sizes, [96, 3, 1])[0])
        self.blobs.append_blob(blob)
        return blob

    def record_results(
        self, kind: str, interface: Interface, namespace: str, blobs: list[Blob], send: Callable[[], Any]
    ) -> None:
        interface.select_namespace(namespace)
        start = time.monotonic()
        for blob, result in zip(blobs, send()):
            fields = {"via": interface.name, "namespace": namespace, "digest": blob.digest, "size": blob.size}
            self.traffic.record_event(kind, start, **fields, **result)

    def write_blob(self, interface: Interface, namespace: str, blob: Blob) -> None:
        self.record_results("claim_put", interface, namespace, [blob], lambda: interface.put_blobs([blob]))

    def check_blobs(self, interface: Interface, namespace: str, blobs: list[Blob]) -> None:
        should_verify = random.random() < 0.5
        self.record_results(
            "claim_exists", interface, namespace, blobs, lambda: interface.check_existence(blobs, should_verify)
        )

    def read_blob(self, interface: Interface, blob: Blob) -> None:
        self.record_results(
            "claim_get", interface, "permanent", [blob], lambda: [interface.read_blob(blob, "get", 0, 0)]
        )

    def run_step(self, interface: Interface) -> None:
        draw, namespace = random.random(), random.choices(NAMESPACES, NAMESPACE_WEIGHTS)[0]
        if draw < 0.4:
            blob = self.create_blob() if draw < 0.25 else self.choose_blob()
            self.write_blob(interface, namespace, blob)
            self.read_blob(interface, blob)
        elif draw < 0.6:
            self.check_blobs(interface, namespace, [self.choose_blob() for _ in range(random.choice([1, 4]))])
        else:
            self.read_blob(interface, self.choose_blob())

    def run_action_step(self, http: HttpInterface, grpc: GrpcInterface) -> None:
        """A lookup is recorded as an existence check of each output: a hit must renew them, and a miss may."""
        if not self.actions or random.random() < 0.3:
            namespace, blob = random.choices(NAMESPACES, NAMESPACE_WEIGHTS)[0], self.create_blob()
            self.write_blob(http, namespace, blob)
            key, outputs = compute_digest(uuid.uuid4().bytes), [blob] + [self.choose_blob()] * (random.random() < 0.2)
            http.send_request("PUT", f"/ac/{key}", grpc.create_action_result(outputs).SerializeToString())
            self.actions.append((namespace, key, outputs))
            return
        namespace, key, outputs = random.choice(self.actions[-100:])

        def look_up_action() -> list[Any]:
            result = http.send_request("GET", f"/ac/{key}")[1] | {"method": "action"}
            return [result if result["outcome"] == "ok" else result | {"outcome": "action_miss"}] * len(outputs)

        self.record_results("claim_exists", http, namespace, outputs, look_up_action)

    def record_listing(self, namespace: str, is_final: bool = False) -> None:
        interface, start, blobs, query = HttpInterface(self.traffic), time.monotonic(), [], ""
        interface.select_namespace(namespace)
        while True:
            response, result = interface.send_request("GET", f"/v1/blobs?limit={random.choice([50, 1000])}{query}")
            if response.status != 200:
                break
            page = response.parse_json()
            blobs += [[blob["digest"], blob["size"]] for blob in page["blobs"]]
            if not page["next_after"]:
                break
            query = f"&after={page['next_after']}"
        self.traffic.record_event("listing", start, namespace=namespace, blobs=blobs, is_final=is_final, **result)

    def send_change(self, path: str, body: dict[str, Any] | None) -> Any:
        """Repeats the request until its outcome is known. Returns None if it is refused."""
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        for _ in range(120):
            status = self.cluster.get_json("/v1/ledger/members") or {"members": []}
            if names := [member["name"] for member in status["members"]]:
                response = self.cluster.send_request(random.choice(names), "POST", path, body, headers)
                if 200 <= response.status < 500:
                    return response.parse_json() if response.status < 300 else None
            time.sleep(0.5)
        raise TimeoutError(f"no answer to {path} {body}")

    def run_operation(self, operation_type: str, should_cancel: bool = False, **fields: Any) -> Any:
        """Records the request, and returns the operation if it is done."""
        start, body = time.monotonic(), {"type": operation_type, **fields}
        operation = self.send_change("/v1/operations", body)
        accepted_time, cancel_time = time.monotonic(), None
        if operation and should_cancel:
            time.sleep(random.uniform(0, UNDO_PERIOD_S + 5))
            cancel_time = time.monotonic()
            self.send_change(f"/v1/operations/{operation['id']}/cancel", None)
        while operation and operation["state"] in ("running", "blocked") and time.monotonic() < accepted_time + 120:
            time.sleep(0.2)
            operation = self.cluster.get_json(f"/v1/operations/{operation['id']}") or operation
        state = operation["state"] if operation else "refused"
        self.traffic.record_event(
            "retention_operation", start, state=state, accepted_time=accepted_time, cancel_time=cancel_time, **body
        )
        log_event(f"{body}: {state} after {time.monotonic() - start:.1f} s")
        return operation if state == "done" else None

    def sweep_namespace(self) -> None:
        if operation := self.run_operation("open_generation", namespace="swept"):
            self.check_blobs(HttpInterface(self.traffic), "swept", [self.choose_blob() for _ in range(200)])
            generation = operation["effect"]["generation"]
            self.run_operation("sweep", random.random() < 0.3, namespace="swept", generation=generation)

    def delete_show(self) -> None:
        """Reuses the name at once, so that clients with a stale map send the former namespace's ID."""
        if self.run_operation("delete_namespace", random.random() < 0.4, namespace="show"):
            self.run_operation("create_namespace", namespace="show")

    def purge_blob(self) -> None:
        """Reads the blob often beforehand, so that the gateways cache it."""
        interface, blob = HttpInterface(self.traffic), self.traffic.create_blob(random.choice([500, 100_000, MIB + 9]))
        self.blobs.append_blob(blob)
        self.write_blob(interface, "permanent", blob)
        for _ in range(30):
            self.read_blob(interface, blob)
        self.run_operation("purge", digests=[blob.digest])
        for _ in range(20):
            self.read_blob(interface, blob)
        self.write_blob(interface, "expiring", blob)
        self.check_blobs(interface, "permanent", [blob])

    def record_final_listings(self) -> None:
        """Follows the load by more than the retention."""
        interface = HttpInterface(self.traffic)
        interface.select_namespace("expiring")
        poll_until(lambda: b'"blobs":[]' in interface.send_request("GET", "/v1/blobs")[0].body, 2 * RETENTION_S)
        for name in NAMESPACES:
            self.record_listing(name, is_final=True)
        for blob in self.blobs.list_blobs():
            self.read_blob(interface, blob)

    def record_final_usage(self) -> None:
        """Drained nodes keep old copies, which make the usage an estimate."""
        if names := [name for name, node in self.cluster.list_nodes().items() if node["state"] == "DRAINED"]:
            self.cluster.run_operation("resume", *names)
        start = time.monotonic()
        poll_until(lambda: (self.cluster.get_json("/v1/namespaces") or {}).get("usage") == "complete", 45)
        time.sleep(5)  # The usage trails the last expiry.
        self.traffic.record_event("final_usage", start, document=self.cluster.get_json("/v1/namespaces"))
