# Each maintenance discards the progress of a release (open)

**Found by.** An independent model-run test of the store.

**Symptom.** With a maintenance every 8 s, the surplus stayed at 5,089 copies for 80 s, while the nodes read 785 MiB.

**Cause.** Each new replica set had all three members verify the log from its start.

**Failed attempt.** Commit 66ed2a42 kept the prefix that each member had verified, and a later check only looked those pages up in the member's index. The script
passed. But the simulator's invariant `RELEASE` had to be relaxed, and an independent model-run review rejected that: a verification could be of any age, so a release
could delete an intact copy after silent damage to a member's. That is worse than late reclamation, so the change is undone.

**Test.** It is expected to fail: `bin/reproduce release-restarts-at-each-maintenance`.
