# Refused writes kept `BELOW_TWO_COPIES` failing

**Found by** an independent model-run test of the store.

**Symptom.** On a full cluster, 9 partitions had 1 live copy, although every saved blob had 2.

**Cause.** Writes that only the largest node stored made the other two lag, and have lower blob counts.

**Fix.** Lag and counts no longer lower what the write quorum proves. See [the copy rule](copy-rule.md).

**Cost.** None.

**Test.** `CopyCountTest.writesThatTwoFullNodesRefusedEndangerNoSavedBlob`. `bin/reproduce refused-writes-count-as-endangered` shows it on
real processes.
