# A full cluster could not be marked, and so not be swept

**Found by** an independent model-run test of retention.

**Symptom.** Writes filled six equal nodes. `renew` then left about half of the blobs undecided, at every attempt.

**Cause.** A full substitute kept its slot while its home was full. With two or three such slots, the older blobs had too few holders in the current set.

**Fix.** A nearly full node no longer takes a slot that would leave fewer than two members with all blobs, so equal nodes do not reach that state. Where it arises all the same, full substitutes yield to the nodes with
the older blobs. [expiry-hold](../expiry-hold.md#full-clusters) has the options, and what remains.

**Cost.** A partition whose three homes are full refuses writes although nodes with under 10% free could take them. With two full homes, its new blobs get 2 copies.

**Test.** `RenewalOutageTest.fullClusterIsMarkedAndSwept` and `FullNodeTest.nearlyFullNodesLeaveEachPartitionTwoMembersWithAllItsBlobs`.
