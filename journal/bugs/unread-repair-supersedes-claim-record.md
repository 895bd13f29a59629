# A start dropped a claim after read errors had ended

**Found by** a search of random seeds: seed 16004566 violated `DURABLE_COPY`.

**Symptom.** A node's segments were unreadable through several starts. The first start that could read them lacked one claim of a blob, and reported the partition's records as lost. The other replicas had the claim, so no answer was wrong.

**Cause.** A repair wrote the content with the claim, which superseded the claim's own record. The next start could not read that repair, so it listed the claim record again, and a second repair relied on it.
Once all was readable, the replay dropped the claim record for the first repair, and the first repair for the second.

**Fix.** If a claim is left only in a replaced copy, and an earlier record of that claim exists, `PartitionBuilder` replays the partition without that copy. The checkpoint's hash still decides whether a loss is reported.

**Cost.** One pass over each partition's entries at a start, and a second replay only in this case.

**Test.** `RescanTest.keepsClaimWhoseUnreadRepairWasReplaced`.
