# A saved blob read as "not found" during a handover

**Found by** an independent model-run test of release 0.4.0.

**Symptom.** Three replicas were declared lost while a drained node was being retired. A gateway paused for 3.8 s in the middle of reads, and 36 to 64 of 400 got 404. Existence checks and listings had the same race.

**Cause.** The cover of a declared loss (P5d) is the only one that includes former holders, and those delete blobs within one map. The reader had "absent" from the members, the holder handed the blob over, and then answered "absent" too.

**Fix.** On both sides, since neither suffices:

| Change | Alone, it misses |
|---|---|
| `ReplicaAnswers` discards the members' "absent" answers, also those in flight, when it needs a former holder's. Reads, checks and listings share it | Clients of 0.4.0, and the cover that sync pulls |
| `Releaser` starts no release on a retiring node while a set has a declared member. The members pull its log instead | Nodes of 0.4.0, and a holder whose map predates the declaration |

**Cost.** In such a partition, a miss takes one more round trip, and the retire waits until the set has settled. No format changes.

**Test.** `HandoverLookupTest`, `ReleaseTest.retiringHolderKeepsItsBlobsWhileItIsPartOfTheCoverOfADeclaredLoss`, and the cases `read-overtaken-by-handover-answers-not-found` and `check-overtaken-by-handover-proves-absence`.
