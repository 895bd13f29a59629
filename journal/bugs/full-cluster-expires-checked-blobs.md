# A full cluster expired blobs that were in use

**Found by** an independent model-run test of retention.

**Symptom.** The homes filled, and then their substitutes. Every check was undecided, and after the retention all 20 blobs were gone.

**Cause.** Only current members renewed. Those were the substitutes, which had neither the older blobs nor the space to fetch them.

**Fix.** Every live node of the partition's sets renews the claims that it has, although only current members acknowledge. A full member that lacks a written blob has them do so too. The planner also [gives the slots back](full-cluster-cannot-be-marked.md) to the nodes with the older blobs.

**Cost.** During a move, the leaving member appends a claim record that it would otherwise have fetched. Each write that a full member of a split partition refuses costs a request to each other holder.

**Test.** `RenewalOutageTest.fullClusterRenewsTheBlobsOfHomesAndOfSubstitutesAndExpiresOthers` and `writeThatAFullClusterRefusesKeepsItsBlobFromExpiring`.
