# A leader that had appended its own removal prevented every election

**Found by** an independent model-run test of the ledger.

**Symptom.** With one of 4 members down, the leader restarted during its removal. The 3 running members elected nobody.

**Cause.** The others needed its vote, which it refused since it had the longest log. Ratis lets only the new voters be candidates.

**Fix.** An outgoing member is a candidate until it knows that its removal is committed, as in section 4.2.2 of Ongaro's dissertation. It needs the same majorities as any other. If it wins, it completes the removal and exits.
A member that starts during its addition or removal also starts its election timer by itself. It used to wait for a vote request, which the admission's bound refuses if the candidate's log is shorter.

**Rejected.** Yielding the leadership before the removal. It leaves the same state reachable under a leader of 0.4.0, and a request without a key could not be continued.

**Cost.** One more election if the outgoing member wins. Members of 0.4.0 already vote for such a candidate.

**Test.** `MemberLifeCycleTest.isElectedWhileItsRemovalIsUncommitted`.
