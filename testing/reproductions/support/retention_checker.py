"""Checks the events of record_retention.py against the promises N1 to N11 of promises.md."""
import collections
import math
from collections.abc import Callable
from typing import Any, NamedTuple

RETENTION_S = 12
UNDO_PERIOD_S = 3
QUOTA_BYTES = 1 << 20
ERASURE_TIMEOUT_S = 60
USAGE_DELAY_S = 15

Event = dict[str, Any]
Mutation = tuple[str, Callable[[Event], object], Callable[[Event], object]]


class Retention(NamedTuple):
    """A period throughout which a blob must be retained."""

    namespace: str
    start: float
    end: float


def is_quota_refusal(event: Event) -> bool:
    return "QUOTA_EXCEEDED" in (event.get("message") or "")


class RetentionChecker:
    def __init__(
        self,
        events_by_kind: dict[str, list[Event]],
        check_rule: Callable[[str, object, Event], None],
        count_faulty_processes: Callable[[Event], float],
    ) -> None:
        self.events_by_kind, self.check_rule = events_by_kind, check_rule
        self.count_faulty_processes = count_faulty_processes
        self.operations = events_by_kind["retention_operation"]
        self.purges = {event["digests"][0]: event for event in self.operations if event["type"] == "purge"}
        self.requests = events_by_kind["claim_put"] + events_by_kind["claim_exists"]
        self.sizes = {event["digest"]: event["size"] for event in self.requests}
        self.endings = self.list_endings()
        self.requests_by_claim: dict[tuple[str, str], list[Event]] = collections.defaultdict(list)
        self.retentions: dict[str, list[Retention]] = collections.defaultdict(list)
        for event in self.requests:
            self.requests_by_claim[event["namespace"], event["digest"]].append(event)
            if event["outcome"] == "ok":
                self.retentions[event["digest"]].append(
                    Retention(event["namespace"], event["end"], self.compute_earliest_end(event))
                )

    def list_endings(self) -> list[Event]:
        """Returns the sweeps and deletions that may have been applied.

        Each ends the claims of all requests that ended before `all_before`, and of none that started after `none_after`.
        """
        endings: list[Event] = []
        opening: Event = {}
        for event in self.operations:
            opening = event if event["type"] == "open_generation" else opening
            if event["type"] in ("sweep", "delete_namespace") and event["state"] not in ("cancelled", "refused"):
                boundary = opening if event["type"] == "sweep" else event
                endings.append(event | {"all_before": boundary["start"], "none_after": boundary["end"]})
        return endings

    def compute_earliest_end(self, request: Event) -> float:
        end_times: list[float] = [
            ending["start"] + UNDO_PERIOD_S
            for ending in self.endings
            if ending["namespace"] == request["namespace"] and request["start"] < ending["none_after"]
        ]
        if request["namespace"] == "expiring":
            end_times.append(request["start"] + RETENTION_S)
        if request["digest"] in self.purges:
            end_times.append(self.purges[request["digest"]]["start"])
        return min(end_times, default=math.inf)

    def is_retained(self, digest: str, event: Event, namespace: str | None = None) -> bool:
        return any(
            retention.start < event["start"] and event["end"] < retention.end
            for retention in self.retentions.get(digest, [])
            if namespace in (None, retention.namespace)
        )

    def is_purged(self, event: Event) -> bool:
        purge = self.purges.get(event["digest"])
        return bool(purge and purge["state"] == "done" and purge["end"] < event["start"])

    def may_have_claim(self, digest: str, event: Event) -> bool:
        """Whether the namespace has had a write of the blob, since its last deletion."""
        deletion_time = max(
            (
                ending["start"]
                for ending in self.endings
                if (ending["type"], ending["namespace"], ending["state"])
                == ("delete_namespace", event["namespace"], "done")
                and ending["end"] < event["start"]
            ),
            default=0,
        )
        # The replicas may execute a request after its client has given up.
        return any(
            request["start"] < event["end"] and (request["end"] > deletion_time or request["outcome"] != "ok")
            for request in self.requests_by_claim.get((event["namespace"], digest), [])
            if request["kind"] == "claim_put"
        )

    def may_be_refused(self, event: Event) -> bool:
        is_purged = event["digest"] in self.purges and self.purges[event["digest"]]["start"] < event["end"]
        is_unknown = event["namespace"] == "show" and "namespace" in (event.get("message") or "").lower()
        is_new = event["namespace"] == "limited" and not self.is_retained(event["digest"], event, "limited")
        is_removed = "removed during the transfer" in (event.get("message") or "").replace("_", " ")
        has_ended = is_removed and not self.is_retained(event["digest"], event)  # N6
        return is_purged or is_new or has_ended or (is_unknown and self.overlaps_closure(event))

    def overlaps_closure(self, event: Event) -> bool:
        changes = [operation for operation in self.operations if operation.get("namespace") == event["namespace"]]
        return any(
            change["start"] < event["end"]
            and event["start"] < (following if change["state"] == "done" else change)["end"]
            for change, following in zip(changes, [*changes[1:], {"end": math.inf}])
            if change["type"] == "delete_namespace"
        )

    def is_closed(self, event: Event) -> bool:
        return any(
            operation["accepted_time"] + UNDO_PERIOD_S < event["start"]
            and event["end"] < (operation["cancel_time"] or operation["end"])
            for operation in self.operations
            if (operation["type"], operation.get("namespace")) == ("delete_namespace", event["namespace"])
            and operation["state"] != "refused"
        )

    def check_request(self, event: Event) -> None:
        kind, digest, outcome = event["kind"], event["digest"], event["outcome"]
        is_retained = self.is_retained(digest, event, None if kind == "claim_get" else event["namespace"])
        if kind != "claim_put" and is_retained:
            self.check_rule(f"N1 N2 N3 N4 no miss of a retained blob in {kind}", outcome != "not_found", event)
        if kind == "claim_get" and outcome == "ok":
            self.check_rule("N6 content of a read in a namespace", event["value"] == digest[:16], event)
        if kind == "claim_exists" and outcome == "ok":
            self.check_rule("N5 a check finds only its namespace's blobs", self.may_have_claim(digest, event), event)
        if self.is_purged(event):
            self.check_rule(f"N8 a purged blob is absent in {kind}", outcome != "ok", event)
        if kind != "claim_get" and self.is_closed(event):
            self.check_rule("N9 a closed namespace refuses writes and checks", outcome != "ok", event)
        if kind != "claim_get" and (is_retained or event["namespace"] != "limited"):
            self.check_rule("N11 a quota refuses only new blobs of its namespace", not is_quota_refusal(event), event)
        faulty_count = self.count_faulty_processes(event)
        if faulty_count <= 1 and not self.may_be_refused(event):
            has_failed = outcome in ("error", "exception", "undecided") or (is_retained and outcome == "missing")
            self.check_rule(f"A15 no failure of {kind} with {faulty_count} faulty processes", not has_failed, event)

    def check_listing(self, event: Event) -> None:
        digests, namespace = [digest for digest, _ in event["blobs"]], event["namespace"]
        summary = {key: value for key, value in event.items() if key != "blobs"}
        if event["is_final"] or (self.count_faulty_processes(event) <= 1 and not self.overlaps_closure(event)):
            self.check_rule("A15 no failure of a listing", event["outcome"] == "ok", summary)
        if event["outcome"] != "ok":
            return
        omitted = [digest for digest in self.retentions.keys() - digests if self.is_retained(digest, event, namespace)]
        self.check_rule("N7 a listing has every retained blob", not omitted, summary | {"omitted": omitted[:3]})
        foreign = [
            digest
            for digest, size in event["blobs"]
            if self.sizes.get(digest) != size or not self.may_have_claim(digest, event)
        ]
        self.check_rule(
            "N5 N7 a listing has only its namespace's blobs", not foreign, summary | {"foreign": foreign[:3]}
        )
        self.check_rule("N7 a listing ascends", digests == sorted(set(digests)), summary)
        if event["is_final"]:
            ended = [digest for digest in digests if self.has_ended(digest, namespace)]
            self.check_rule("N2 N10 claims end", not ended, summary | {"ended": ended[:3]})

    def has_ended(self, digest: str, namespace: str) -> bool:
        """Whether the claim must have ended by the final listing."""
        requests = self.requests_by_claim.get((namespace, digest), [])
        # The replicas may execute a request up to 30 s after its client has given up. After an acknowledgment, the
        # client may repeat the third copy in a later generation until its timeout.
        last_time = max((request["end"] + (6 if request["outcome"] == "ok" else 30) for request in requests), default=0)
        return (
            namespace == "expiring"
            or self.purges.get(digest, {}).get("state") == "done"
            or any(
                last_time < ending["all_before"]
                for ending in self.endings
                if (ending["namespace"], ending["state"]) == (namespace, "done")
            )
        )

    def check_usage(self, event: Event) -> None:
        """Bounds the counts of the namespaces that only a purge shrinks."""
        interval = {"start": event["start"] - USAGE_DELAY_S, "end": event["end"]}
        for namespace in event["document"]["namespaces"]:
            name = namespace["name"]
            if name not in ("permanent", "limited"):
                continue
            digests = [digest for owner, digest in self.requests_by_claim if owner == name]
            retained = [digest for digest in digests if self.is_retained(digest, interval, name)]
            written = [digest for digest in digests if self.may_have_claim(digest, event | {"namespace": name})]
            summary = interval | {"usage": namespace, "retained_count": len(retained), "written_count": len(written)}
            is_in_bounds = len(retained) <= namespace["blob_count"] <= len(written)
            self.check_rule("N15 a complete usage counts the retained blobs", is_in_bounds, summary)
            if name == "limited" and sum(self.sizes[digest] for digest in retained) >= QUOTA_BYTES:
                self.check_rule("N11 a full quota is flagged", namespace["over_quota"], summary)

    def check_final_usage(self, event: Event) -> None:
        listings = {listing["namespace"]: listing for listing in self.events_by_kind["listing"] if listing["is_final"]}
        for namespace in event["document"]["namespaces"]:
            if listing := listings.get(namespace["name"]):
                expected = [len(listing["blobs"]), sum(size for _, size in listing["blobs"])]
                self.check_rule(
                    "N15 the final usage equals the listing",
                    [namespace["blob_count"], namespace["byte_count"]] == expected,
                    {"usage": event["document"]["usage"], "namespace": namespace, "expected": expected},
                )

    def check_final_copies(self, event: Event) -> None:
        # The scan of the files has preceded the final reads.
        scan = self.events_by_kind["final_status"][0]
        for digest in filter(lambda digest: self.is_retained(digest, scan), self.retentions):
            racks = event["racks"].get(digest, [])
            self.check_rule("N1 a retained blob ends in 3 racks", len(set(racks)) >= 3, {"digest": digest})
        for digest, purge in self.purges.items():
            if purge["state"] == "done" and purge["end"] + ERASURE_TIMEOUT_S < scan["start"]:
                self.check_rule("N8 no file has a purged blob", digest not in event["racks"], purge)

    def check_record(self) -> None:
        for event in self.events_by_kind["admin"]:
            if (event["path"], event["status"]) == ("/v1/namespaces", 200) and not event["document"]["stale"]:
                if event["document"]["usage"] == "complete":
                    self.check_usage(event)
        for event in self.events_by_kind["final_usage"]:
            if event["document"]["usage"] == "complete":
                self.check_final_usage(event)
        for event in self.events_by_kind["final_copies"]:
            self.check_final_copies(event)
        for event in self.requests + self.events_by_kind["claim_get"]:
            self.check_request(event)
        for event in self.events_by_kind["listing"]:
            self.check_listing(event)
        for event in self.operations:
            self.check_rule("N10 an operation ends within 120 s", event["state"] in ("done", "cancelled"), event)
        for event in self.endings:
            self.check_rule(
                "N10 an operation waits for undo_period", event["end"] > event["start"] + UNDO_PERIOD_S, event
            )

    def list_mutations(self) -> list[Mutation]:
        """Returns the rule, the filter and the change of each error that `record-check plant` inserts."""

        def plant_miss(kind: str, namespace: str) -> Mutation:
            return (
                f"no miss of a retained blob in {kind}",
                lambda event: event["kind"] == kind
                and event["outcome"] == "ok"
                and (kind == "claim_get" or event["namespace"] == namespace)
                and self.is_retained(event["digest"], event, namespace),
                lambda event: event.update(outcome="not_found"),
            )

        def plant_success(rule: str, kind: str, matches: Callable[[Event], bool]) -> Mutation:
            return (
                rule,
                lambda event: event["kind"] == kind and event["outcome"] != "ok" and matches(event),
                lambda event: event.update(outcome="ok", value=event["digest"][:16]),
            )

        def plant_in_listing(rule: str, namespace: str, change: Callable[[list[Any]], object]) -> Mutation:
            return (
                rule,
                lambda event: event["kind"] == "listing"
                and (event["namespace"], event["outcome"]) == (namespace, "ok"),
                lambda event: change(event["blobs"]),
            )

        def is_limited_renewal(event: Event) -> bool:
            is_limited = event["kind"] == "claim_exists" and event["namespace"] == "limited"
            return is_limited and self.is_retained(event["digest"], event, "limited")

        def plant_in_files(rule: str, change: Callable[[dict[str, list[str]]], object]) -> list[Mutation]:
            """All such errors are in one event."""
            return [(rule, lambda event: event["kind"] == "final_copies", lambda event: change(event["racks"]))]

        def set_usage(event: Event) -> None:
            for namespace in event["document"]["namespaces"]:
                namespace.update(blob_count=10**9)

        permanent = [digest for digest, items in self.retentions.items() if any(item.end == math.inf for item in items)]
        purged = [digest for digest, purge in self.purges.items() if purge["state"] == "done"]
        return [
            *(permanent and plant_in_files("ends in 3 racks", lambda racks: racks[permanent[0]].clear())),
            *(purged and plant_in_files("no file has a purged", lambda racks: racks.update({purged[0]: ["rack-1"]}))),
            ("quota refuses only", is_limited_renewal, lambda event: event.update(message="QUOTA_EXCEEDED")),
            (
                "final usage",
                lambda event: event["kind"] == "final_usage" and event["document"]["usage"] == "complete",
                set_usage,
            ),
            (
                "complete usage",
                lambda event: event.get("path") == "/v1/namespaces"
                and event["status"] == 200
                and (event["document"]["stale"], event["document"]["usage"]) == (False, "complete"),
                set_usage,
            ),
            plant_miss("claim_get", "expiring"),
            plant_miss("claim_exists", "swept"),
            plant_success("purged blob is absent in claim_get", "claim_get", self.is_purged),
            plant_success("purged blob is absent in claim_put", "claim_put", self.is_purged),
            plant_success("closed namespace", "claim_put", self.is_closed),
            plant_success(
                "check finds only", "claim_exists", lambda event: not self.may_have_claim(event["digest"], event)
            ),
            plant_in_listing("every retained blob", "permanent", list.clear),
            plant_in_listing("listing ascends", "permanent", list.reverse),
            plant_in_listing("listing has only", "swept", lambda blobs: blobs.append(["f" * 64, 1])),
            plant_in_listing("claims end", "expiring", lambda blobs: blobs.append(["f" * 64, 1])),
        ]
