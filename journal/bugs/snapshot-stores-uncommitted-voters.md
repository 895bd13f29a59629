# A snapshot stored uncommitted voters, and the member never started again

**Found by** an independent model-run test of the ledger.

**Symptom.** A member installed a snapshot during a joint configuration, which the next leader overwrote. After a crash, each start failed with "cannot load the Raft log".

**Cause.** Ratis sends its newest configuration with a snapshot. The follower stores it in `raft-meta.conf`, and at a start treats it as an entry of its log, with which it may conflict.

**Fix.** The leader sends its last applied configuration. That alone is not enough: a leader of 0.4.0 still sends the newest, and a crash during the installation leaves a committed configuration beside
an overwritten entry of the same index. So `ConfigurationTracker` takes the last configuration that follows the snapshot in the log, and the file's only if there is none. A directory that 0.4.0 left in this state starts again.

Reading that code showed two more faults, which their tests reproduce:

- The first append after a snapshot removed the snapshot's voters, if their index was higher. The member fell back to older ones until that entry arrived.
- Ratis keeps a log that conflicts with a snapshot but extends beyond it. The overwritten entries before the snapshot's index stayed, and a later leader could have replicated them. `SnapshotTransfer` now truncates such a log, so Ratis purges it.

**Cost.** One more fsync for each installed snapshot. No format changes.

**Tests.** In `MemberLifeCycleTest`: `sendsItsAppliedVotersWithASnapshot`, `prefersTheVotersOfItsLogToThoseOfASnapshotAfterARestart`, `keepsTheVotersOfASnapshotWhileItAppendsTheEntriesBeforeThem` and
`dropsALogThatConflictsWithASnapshotAndExtendsBeyondIt`.
