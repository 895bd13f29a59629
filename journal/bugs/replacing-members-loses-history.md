# Replacing all members lost part of the history

Found by an independent model-run test of the store. With slow disks on the new members, `/v1/history` lacked 23,552 of 80,005 epochs
afterwards.

**Cause.** New members copy the archived history after they have become voters, and the removal did not wait for that.

**Fix.** `HistoryHandover` holds back a removal until a majority of the new voters, or all that are voters and answer, have every chunk. It
uses a call that 0.2.0 has too.

**Cost.** A removal waits for the copy. At first it [gave up after 8 s](slow-member-change-ends-unknown.md).

**Test.** `HistoryRetentionTest`.
