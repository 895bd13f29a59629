# A drained node that returns after its declared loss keeps its blobs to itself (open)

It was found by a model's reading of the code, and confirmed by an independent model-run test of the store.

**Symptom.** A drained node and all three replicas of a partition stopped, and were declared lost. The drained node returned with intact copies of 25 blobs. After
45 s, none had been copied, each read as 404 through all three other nodes, and no check mentioned them.

**Cause.** The partition has settled without that node, and a drained node has the members fetch its blobs only in the release that follows its retire.

**Attempts.** None so far. The declaration accepted the loss, and `node retire` recovers the blobs: in the control, all had 3 copies and were readable.

**Test.** It is expected to fail: `bin/reproduce declared-drained-node-keeps-blobs`.
