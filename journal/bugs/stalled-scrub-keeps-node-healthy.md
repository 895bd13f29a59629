# A disk whose reads hung stayed healthy without client reads

**Found by** an independent model-run test of the store.

**Symptom.** After 45 s the node was `UP` and counted as a live copy, and a maintenance waited for its verification.

**Cause.** Only clients' reads were reported to `ReadWatchdog`.

**Fix.** Verifications and the scrub report too. After 3 s without progress, the probe reads a header of that copy past the page cache. A hanging compaction blocks the thread of the scrub and the checkpoints, and so shows there.

**Test.** `ReadStallTest.hangingVerificationIsAStallWithoutAnyClientRead`, and `bin/reproduce stalled-scrub-keeps-node-healthy`.
