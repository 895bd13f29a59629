# An outage of storage nodes expired blobs that were in use

**Found by** an independent model-run test of retention.

**Symptom.** Three of six nodes were down for longer than the retention. A client checked all blobs throughout, and 31 to 47 of 200 were deleted when the nodes returned.

**Cause.** The ledger time ran whenever two nodes answered, although no check could renew the blobs of the absent replicas. The undo periods of sweeps ran likewise.

**Fix.** The leader measures the time in which some partition cannot renew, and each tick takes that time off the periods. [expiry-hold](../expiry-hold.md) has the rule and the rejected options.

**Cost.** One such partition holds all namespaces. The leader visits the irregular partitions, and those of absent nodes, twice a second while a period runs. The tick has a new field in version 5; before that commit, the leader postpones
the whole tick, and with it the deletions of namespaces.

**Test.** `RenewalOutageTest`.
