# A relabel showed no blocker while nodes were silent

**Found by** a search of random seeds: seed 24024793 violated `OPERATION_PROGRESS`.

**Symptom.** All nodes were stopped, and still `UP` in the map. A relabel stayed `running`, and named no cause.

**Cause.** An add or relabel with a deficit is not done while an active node is silent, since the balancer may move partitions once it answers. Only `DOWN` homes, and an add's own nodes, were blockers.

**Fix.** The silent nodes are its blocker.

**Test.** `RelabelTest.relabelNamesTheSilentNodesThatItWaitsFor`.
