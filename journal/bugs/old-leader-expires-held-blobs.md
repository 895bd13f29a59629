# During an upgrade, status reported a hold that the leader did not enforce

**Found by** an independent model-run test of [the expiry hold](../expiry-hold.md).

**Symptom.** A follower of 0.5.0 showed `EXPIRY_HELD` during an outage, while the leader of 0.4.0 expired 12 to 21 of 100 checked blobs.

**Cause.** Each member derived the check, and the blocker of a sweep, from its own observations, whatever the leader's release.

**Fix.** Below cluster version 5, only the leader reports a hold. A follower shows `RENEWALS_FAILING`, which says that blobs may expire and advises `deletion_paused=1`.
The members' last known versions were rejected as evidence, since they can be outdated after a rollback. A leader of 0.4.0 still expires such blobs.

**Cost.** Until the commit, a follower gives the weaker answer even if all members run 0.5.0.

**Test.** `ExpiryHoldStatusTest`.
