# Blobs in use expired while their only two holders were down

**Found by** an independent model-run test of [the expiry hold](../expiry-hold.md).

**Symptom.** One replica paused for 6 s and missed writes, and the other two were then down for longer than the retention. Nothing was held, and 25 to 54 of 200 checked blobs were deleted.

**Cause.** A single member of a set counted as a holder of all its writes unless it reported lag. A node never reports lag behind peers that do not answer.

**Fix.** Only a sync report, a retained epoch or the write quorum proves that a set's writes have a holder. The hold also ends once the loss of all missing members is declared.
A member with missing records does not count, nor does one with known damage in the partition while an absent node may have the intact copy.

**Cost.** Two absent replicas of one partition hold expiry in all namespaces until one returns or both are declared lost, even if the third has every blob.

**Test.** `RenewalOutageTest`, and `ExpiryHoldStatusTest` for the damage.
