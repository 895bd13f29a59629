# A leader that had removed itself deadlocked with its next proposal

**Found by** a thread dump of the [campaign](../raft-campaign.md), in which 175 removed leaders were still closing.

**Symptom.** The proposal waited for its timeout of 8 s, which delayed the answer to the removal, and Ratis never finished closing.

**Cause.** Ratis closes a removed leader under the server's lock, and waits there for its client executor, whose request waits for that lock.

**Fix.** A leader sends Ratis no proposal and no change of members once its log has the configuration without it. They are refused as by any non-leader.

**Cost.** Proposals are refused one commit earlier. A request that is suspended between this check and the lock for a whole commit can still wait for its timeout.

**Test.** `MemberLifeCycleTest.refusesAProposalAfterItHasRemovedItself`.
