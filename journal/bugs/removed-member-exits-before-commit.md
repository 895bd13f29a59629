# An outgoing member exited before its removal was committed

**Found by** an independent model-run test of the ledger.

**Symptom.** The leader crashed while the last entry of a removal was delayed. The outgoing member had exited with 0, so the joint configuration had no majority.

**Cause.** The member took the leader's newest configuration as final. By reading, a joining member likewise exited once a new leader's first entry had named it, if the next leader overwrote that.

**Fix.** It exits only once the leader has applied the configuration without it, and only if it has itself applied one that names it.

**Cost.** A member that never learns of its addition's commit keeps running after its removal, as one that waits to be added.

**Tests.** `MemberLifeCycleTest`: `exitsOnlyOnceTheLeaderHasAppliedItsRemoval` and `keepsRunningIfTheLastEntryOfItsAdditionIsOverwritten`.
