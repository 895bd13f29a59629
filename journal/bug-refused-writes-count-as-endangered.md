# Refused writes kept `BELOW_TWO_COPIES` failing

**Found by** an independent model-run test of the store.

**Symptom.** On a full cluster, 9 partitions had 1 live copy, although every saved blob had 2.

**Cause.** Writes that only the largest node stored made the other two lag, and have lower blob counts.

**Fix.** Lag and counts no longer lower what the write quorum proves. See [the copy rule](copy-rule.md).

**Still open** once both full nodes have restarted, which the script does. They cannot fetch the unsaved writes, and so never sync again. To
the ledger, such a write looks exactly like a saved blob whose second copy was lost with an old disk, so 1 is the highest safe count. It ends
when they have space.

**Test.** `CopyCountTest.writesThatTwoFullNodesRefusedEndangerNoSavedBlob`. `bin/reproduce refused-writes-count-as-endangered` shows it on
real processes.
