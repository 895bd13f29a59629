# A follower acknowledged an entry, and voted for a candidate that lacked it

**Found by** an independent model-run test of the ledger.

**Symptom.** With only delayed messages, a new leader overwrote a committed entry. A final refusal was later accepted under the same key, and the former leader accepted no further entry.

**Cause.** Ratis 3.3.1 checks the leader's term under the server's lock, and appends after releasing it. A vote in between compared the log without the entry.

**Fix.** A vote, and a heartbeat of a higher term, take the lock that appends already held. A member starts no election during an append. So the term cannot rise between the check and the append.

**Rejected.** Reading the term again after the append, and withdrawing the acknowledgment. The former leader's entries would still enter the log in the new term. By reading, they could then replace an entry
that the new leader's heartbeat has just declared committed.

**Cost.** A vote waits for the fsync of an append in progress. Pre-votes and ordinary heartbeats take no lock.

**Tests.** `MemberLifeCycleTest.keepsItsTermUntilAnAcceptedAppendIsInItsLog`. The script lost nothing in 19 deliveries.
