# A finished removal of the leader was later reported as refused

**Found by** an independent model-run test of the admin API.

**Symptom.** A replacement of the leader got a final 200. After another change, its repeat got a final 409 `SUPERSEDED`.

**Cause.** A leader that has removed itself, or lost its term, cannot store the result. It answered 200 regardless, and the key stayed `Started`.

**Fix.** It repeats the request at the next leader, which finds no step left and stores the result, and passes that answer on. Without a leader in 8 s, the answer is `OUTCOME_UNKNOWN`.
A removed leader exits only after its answer, which a follower that had forwarded the request often missed.

**Rejected.** Always answering `OUTCOME_UNKNOWN`: every removal of a leader would need a repeat, without any fault.

**Cost.** The answer waits for an election, and the process exits 2 s after it.

**Test.** `RepeatedChangeTest.keepsTheResultOfALeadersRemovalAfterALaterChangeHasUndoneIt`.
