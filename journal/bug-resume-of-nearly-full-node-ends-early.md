# The resume of a nearly full node is done without a partition (open)

**Found by** an independent model-run test of the store, in the fix of `resume-overfills-former-holder`, before any release.

**Symptom.** A drained node was 92% full, and the cluster had grown by 0.4%. Its resume was done within 3 s, with 0 partitions. It deleted its copies, and the
balancer copied 8 partitions to it again.

**Cause,** by reading. `Layout.canTakeBack` counts the node's own former partitions against the limit of 90%, so none that lacks a byte is restored.

**Not attempted yet.** The limit should omit the partitions that the node would release. The fix that caused this stays, since a filled disk was worse.

**Test.** `bin/reproduce resume-of-nearly-full-node-ends-early`, which is expected to fail.
