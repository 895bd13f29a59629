# Replicas that were frozen with their clocks answer "not found" (open)

**Found by** a model's reading of the [failure model's limits](failure-model-limits.md).

**Symptom.** Three replicas were paused, cut off and declared lost. A preloaded library hid the pause from both of their clocks. When they resumed, a gateway on
their side answered 404 for all 17 blobs that the other nodes had saved meanwhile. With running clocks it answered 503.

**Cause.** "Absent" from three members with an epoch lease proves the map fresh, and no clock had shown the leases' end.

**Attempt.** `AbsenceProof.provesAbsent` accepted only a linearizable read, and `ReplicaAnswers.needsLedgerRead` always asked for one. The script then passed, in one run.
Of the client's 240 tests, 3 failed: `ordinaryMissAsksOnlyTheThreeMembers`, `answersNotFoundFromThreeMembersWithoutTheLedger` and
`checksTheLargestBatchInOrderWithoutWriting`.

**Why it is still open.** A fix is possible, but that one is unfinished. It adds a round trip and a majority probe to every miss, which was not measured, and it was
not run in the simulator, whose seeded defects of the lease need replacements. Clients of 0.2.0 would keep trusting the lease.

**Test.** It is expected to fail: `bin/reproduce frozen-replicas-answer-not-found`.
