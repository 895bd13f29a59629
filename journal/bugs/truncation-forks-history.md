# After a truncation, a minority elected a leader with former voters

**Found by** an independent model-run test of the ledger. `truncation-forks-history`, `truncation-reverts-member-change` and `truncation-leaves-no-leader` show three effects of it.

**Symptom.** A leader crashed with an uncommitted entry, and returned after the others had changed the members. It kept the former voters. Depending on who else ran, it reverted the change, blocked
an election, or formed a second majority with one founder.

**Cause.** That of [former-leader-reverts-member-change](former-leader-reverts-member-change.md), whose `ConfigurationTracker` makes all three scripts pass. A snapshot could make the voters differ
from the log as well; see [snapshot-stores-uncommitted-voters](snapshot-stores-uncommitted-voters.md).

**Fix.** As a second guard, `ElectionAdapter` compares the voters with the log before each pre-vote and vote. While they differ, or an append is in progress, the member stays a follower.

**Cost.** Each election reads the entry headers since the snapshot, from memory, and the configuration entries.

**Tests.** `MemberLifeCycleTest.isNotElectedWhileItsVotersDifferFromItsLog`, and the [campaign](../raft-campaign.md).
