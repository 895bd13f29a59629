# One lagging node made the safety check quadratic

**Found by** an independent model-run test of operations.

**Symptom.** With 65,536 partitions and one node that lagged in all of them, a maintenance got 504 after 12 s. Its refusal took 34 to 120 CPU seconds on the leader, which stepped down.

**Cause.** The check scanned the node's list of lagging partitions for each partition. The leader also evaluated the whole request every 25 or 200 ms while it waited for a sync, in about ten passes each time.

**Fix.** A binary search. The leader evaluates again only when the state or the evidence has changed, and computes each result once.

| Three simulated nodes, 65,536 partitions, one run each | One node lags (s) | None does (s) |
|---|---|---|
| Binary search alone | 27.9 | 14.2 |
| **Also no repeated evaluation** | 2.8 | 2.5 |

Those are the leader's computing times on shared CPUs, with evaluations that take no simulated time, and so repeat more often than real ones. One evaluation is still linear in the request's partitions, as are the sync that proves
them and the epoch that replaces their sets.

**Test.** `AdmissionCostTest`.
