# An add was done without any partition, after a pause of two nodes

**Found by** an independent model-run test of operations.

**Symptom.** Within 20 s of a pause of two replicas, an add was done in 1.5 s, with 0 of its 21 partitions.

**Cause.** The leader postpones the return of a home that has just been silent. The balancer cannot move such partitions, the plan had no move, and the add took its deficit for one of racks or space.

**Fix.** The balance is not final while a home is about to return. That also applies to a relabel.

**Cost.** Such an add waits for the end of the hold, at most 20 s after the last silence.

**Test.** `CompletionTest.addWaitsForThePostponedReturnsOfPausedNodes`.
