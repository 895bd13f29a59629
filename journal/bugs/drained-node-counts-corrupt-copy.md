# A drained node was safe to stop although one of the two other live copies was corrupt

**Found by** an independent model-run test of the store.

**Symptom.** A peer had corrupt copies that nothing had read. A node was drained, and the third replica crashed. The drained node stayed safe to stop.
After its stop and one more crash, the blobs were unreadable.

**Cause.** [The verification](safe-to-stop-with-one-corrupt-copy.md) ran only for a node that enters maintenance.

**Fix.** A draining or drained former holder needs 3 other copies of the settled blobs, of which the failure model lets one be faulty, or 2 verified ones.
The peers verify a partition only while the map shows fewer than 3, and once for each settle. Verifying at every drain was rejected: it reads three times the
node's data when nothing is wrong, and says little about a node that is stopped weeks later. No message, record or result of the state machine changes.
It needs [upgraded nodes](old-peer-counts-corrupt-copy.md).

**Cost.** While a member is absent, its peers read the partitions that it shares with a drained node, which is not safe to stop until then. After that,
`safe_to_stop` is false from each epoch until the peers' next heartbeats. A member that is live but damaged starts no verification, so the drained
node is not safe to stop, and its drain shows `TOO_FEW_COPIES`, until that member recovers or is `DOWN`.

**Test.** `MaintenanceVerificationTest.drainedNodeIsSafeToStopWithTwoLiveCopiesOnlyOnceTheyAreVerified`; `bin/reproduce drained-node-counts-corrupt-copy`.
