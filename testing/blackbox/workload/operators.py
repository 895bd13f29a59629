"""An operator who sends random requests to one ledger member."""

import random

MAINTENANCE_STATES = ("ENTERING_MAINTENANCE", "MAINTENANCE")
OUT_OF_SERVICE_STATES = (*MAINTENANCE_STATES, "DRAINING", "DRAINED")
# Retiring is permanent, so by default it stops at this number of nodes.
MIN_NODE_COUNT = 6


def select_names(nodes, *states):
    return [node["name"] for node in nodes if node["state"] in states]


class Operator:
    def __init__(self, admin, member, min_node_count):
        self._min_node_count = min_node_count
        self._admin = admin
        self._member = member
        self._cluster = None
        self._nodes = []
        self._last_event = None

    def send_random_request(self):
        """Acts on the last fresh view, so that a member without a majority still receives requests."""
        cluster = self._admin.get_fresh("/v1/cluster", self._member)
        listing = cluster and self._admin.get_fresh("/v1/nodes", self._member)
        if listing:
            self._cluster, self._nodes = cluster, listing["nodes"]
        weights = {
            self._remove_from_service: 5,
            self._resume_nodes: 6,
            self._add_nodes: 1,
            self._retire_node: 1,
            self._cancel_operation: 2,
            self._drain_and_cancel: 1,
            self._drain_at_epoch: 1,
            self._send_unsafe_request: 2,
            self._repeat_last_request: 2,
        }
        if self._cluster:
            random.choices(list(weights), list(weights.values()))[0]()

    def _remove_from_service(self):
        nodes = self._choose_names(random.choice((1, 1, 1, 2, 3)), "ACTIVE")
        self._submit(random.choice(("drain", "maintenance")), nodes, dry_run=random.random() < 0.1)

    def _drain_and_cancel(self):
        self._submit("drain", self._choose_names(1, "ACTIVE"))
        if self._last_event and (operation_id := self._last_event.details["answer"]["id"]):
            self._admin.cancel_operation(self._member, operation_id)

    def _resume_nodes(self):
        self._submit("resume", self._choose_names(2, *OUT_OF_SERVICE_STATES))

    def _drain_at_epoch(self):
        """Expects the last epoch that this operator saw, or an earlier one."""
        expected_epoch = self._cluster["epoch"] - random.randint(0, 1)
        self._submit("drain", self._choose_names(1, "ACTIVE"), expected_epoch=expected_epoch)

    def _add_nodes(self):
        self._submit("add", self._choose_names(2, "PENDING"))

    def _retire_node(self):
        is_retiring = any(operation["type"] == "retire" for operation in self._cluster["operations"])
        if not is_retiring and len(select_names(self._nodes, "ACTIVE", *OUT_OF_SERVICE_STATES)) > self._min_node_count:
            nodes = self._choose_names(1, "ACTIVE", "DRAINED")
            self._submit("retire", nodes, expected_epoch=self._cluster["epoch"])

    def _cancel_operation(self):
        if self._cluster["operations"]:
            self._admin.cancel_operation(self._member, random.choice(self._cluster["operations"])["id"])

    def _send_unsafe_request(self):
        """Asks to leave a single node in service. `expected_epoch` excludes that others were added meanwhile."""
        nodes = select_names(self._nodes, "ACTIVE")[1:] + select_names(self._nodes, *OUT_OF_SERVICE_STATES)
        if len(select_names(self._nodes, "ACTIVE")) > 1:
            operation_type = random.choice(("drain", "retire"))
            self._submit(operation_type, nodes, is_unsafe=True, expected_epoch=self._cluster["epoch"])

    def _repeat_last_request(self):
        if self._last_event:
            details = self._last_event.details
            self._admin.send_operation(self._member, details["request"], details["is_unsafe"])

    def _choose_names(self, max_count, *states):
        names = select_names(self._nodes, *states)
        return random.sample(names, min(max_count, len(names)))

    def _submit(self, operation_type, nodes, **options):
        if nodes:
            self._last_event = self._admin.submit_operation(self._member, operation_type, nodes, **options)
