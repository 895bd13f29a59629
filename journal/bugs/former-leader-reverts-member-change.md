# A former leader reverted an acknowledged change of the members

**Found by** `record-load overlap 9110`. Release 0.3.0 has the same Ratis code.

**Symptom.** A leader was cut off with uncommitted entries, while the others replaced a member. After the network had healed it was elected again, and committed the old voters. The new member exited as removed, which left two live
members of three. No blob or epoch was lost in that run, but after two such changes its majority need not overlap the real one.

**Cause.** Ratis 3.3.1 keeps a follower's configurations in memory. An append first removes them from its first index, and adds its own. The log then truncates the conflicting entries, and removes the configurations from each of those again,
the new ones included. The log was right, so a restart cured it. A repeated append likewise removed the configurations of later entries that stayed in the log.

**Fix.** `ConfigurationTracker` replaces Ratis's table. During an append it removes configurations once, from the first entry that the log lacks.

**Rejected.** Reading the configurations from the log again after each append. The member would have the old voters during the fsync, and could start an election with them after a pause.

**A second fault** stopped that reproduction in 7 of 13 runs: a removed follower that had received the final configuration never exited, since it waited for a leader with a newer one. The same one now suffices.

**Tests.** `bin/reproduce former-leader-reverts-member-change`, and three in `MemberLifeCycleTest`.
