# Each maintenance discarded the progress of a release

**Found by.** An independent model-run test of the store.

**Symptom.** With a maintenance every 8 s, the surplus stayed at 5,089 copies for 80 s, while the nodes read 785 MiB.

**Cause.** Each new replica set had all three members verify the log from its start.

**Fix.** `ReleaseProgress` keeps the prefix that each member's incarnation has verified. A later check looks those pages up in the member's
index, which shows a release or known damage, and always has the last page verified. Pages end at 4 MiB.

**Cost.** A verification can be older at the deletion. It expires after a day without progress, and when a check was blocked. The
simulator's invariant `RELEASE` accordingly dates such a copy from the check that verified it. No format changes, and it needs no `upgrade
commit 3`.

**Test.** `ReleaseTest.releaseOutlastsItsReplicaSetsAndNoticesCopiesThatAMemberHasDroppedSince`.
