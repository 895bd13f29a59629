# One corrupt record kept a purged blob in a releasing node's file

**Found by** an independent model-run test of the core.

**Symptom.** 70 s after a purge, the secret was whole in the segment of a node that was being retired.

**Cause.** The compaction could not move a corrupt record, and so kept the segment until a repair. A releasing node repairs nothing.

**Fix.** `PurgeErasure` overwrites the purged content in such a segment.

**Test.** `PurgeTest.erasesABlobBesideACopyThatIsNeverRepaired`, and `bin/reproduce damaged-record-keeps-purged-blob`.
