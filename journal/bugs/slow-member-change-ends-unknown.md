# A slow change of members ended with an unknown outcome

**Found by** `replacing-members-loses-history` on a saturated machine: `ledger members` exited with 5 and "an earlier attempt is in progress".

**Cause.** Three limits assumed a change of a few seconds.

- A member forwards a request for 12 s, and the client repeats one for 5 s from its start. So the client asked each other member once and gave up, while the change went on.
- The wait for the history's copy ended after 8 s, even if files were arriving.
- If the change removed every member that the client knew, those exited, and no repeat could learn the result.

**Fix.** A repeat gets the running attempt's step in `progress`. The client continues until 60 s have passed without a step that it has not seen; a repeat that restarts a
failed step therefore does not extend the wait. The copy's limit is 8 s without a new file. The command line also asks the added members.

**Rejected.** A longer timeout, since the history grows without bound. A fixed wait after every unknown outcome, which would delay the error of a ledger that has lost its majority.

**Test.** `bin/reproduce slow-member-change-ends-unknown`, which failed with that message after 22 s and now succeeds after 38 s, and `AdminClientTest`.
