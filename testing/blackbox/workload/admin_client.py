"""A client of the ledger's admin API, which records every request that a check needs."""

import random
import uuid

from blackbox.events import NO_RESPONSE, OK, Kind, get_time

HISTORY_OVERLAP_EPOCHS = 3
MAX_HISTORY_LIMIT = 100_000


class AdminClient:
    def __init__(self, members, log):
        self.members = members
        self._log = log
        # These are asked last, since a paused member delays each request by its whole timeout.
        self._silent_members = set()
        self._last_history_epochs = {member.name: 0 for member in members}

    def get_fresh(self, path, member=None):
        """Returns an answer to `GET path` that is not stale, from `member` or else from any, or None."""
        candidates = sorted(random.sample(self.members, len(self.members)), key=self._silent_members.__contains__)
        for candidate in [member] if member else candidates:
            response = candidate.send_request("GET", path)
            (self._silent_members.add if response.outcome == NO_RESPONSE else self._silent_members.discard)(candidate)
            answer = response.parse_json()
            if response.outcome == OK and not answer["stale"]:
                return answer
        return None

    def observe_member(self, member):
        """Records the epoch of `member` and the end of its history. Returns whether that history was fresh."""
        start = get_time()
        response = member.send_request("GET", "/v1/cluster")
        answer = response.parse_json()
        details = {"stale": answer.get("stale")}
        self._log.append(
            Kind.STATUS, start, target=member.name, outcome=response.outcome, epoch=answer.get("epoch"), details=details
        )
        after_epoch = max(0, self._last_history_epochs[member.name] - HISTORY_OVERLAP_EPOCHS)
        return self.record_history(member, Kind.HISTORY, after_epoch)

    def record_history(self, member, kind, after_epoch):
        """Returns whether `member` gave a fresh answer."""
        start = get_time()
        response = member.send_request("GET", f"/v1/history?after_epoch={after_epoch}&limit={MAX_HISTORY_LIMIT}")
        if response.outcome != OK:
            return False
        answer = response.parse_json()
        self._log.append(kind, start, target=member.name, details=answer | {"after_epoch": after_epoch})
        if answer["entries"]:
            self._last_history_epochs[member.name] = answer["entries"][-1]["epoch"]
        return not answer["stale"]

    def locate_blob(self, member, blob):
        """Records the holders of `blob`, and returns the answer of `member`, or None if it was not fresh."""
        start = get_time()
        answer = self.get_fresh(f"/v1/blobs/{blob.digest}", member)
        if answer:
            self._log.append(Kind.LOCATE, start, target=member.name, digest=blob.digest, details=answer)
        return answer

    def submit_operation(self, member, operation_type, nodes, is_unsafe=False, **fields):
        """Submits a request whose unique `reason` identifies it in the history, and returns its event."""
        request = {"type": operation_type, "nodes": nodes, "reason": str(uuid.uuid4()), **fields}
        return self.send_operation(member, request, is_unsafe)

    def send_operation(self, member, request, is_unsafe):
        start = get_time()
        response = member.send_request("POST", "/v1/operations", request, {"Idempotency-Key": request["reason"]})
        answer = {key: response.parse_json().get(key) for key in ("id", "state", "epoch", "message")}
        details = {"request": request, "is_unsafe": is_unsafe, "answer": answer}
        return self._log.append(Kind.OPERATION, start, target=member.name, outcome=response.outcome, details=details)

    def cancel_operation(self, member, operation_id):
        start = get_time()
        response = member.send_request("POST", f"/v1/operations/{operation_id}/cancel")
        self._log.append(Kind.CANCEL, start, target=member.name, outcome=response.outcome, details={"id": operation_id})
