# `mirror --rate` below 1MiB did not limit large uploads

**Found by** an independent model-run test of slow links.

**Symptom.** Six blobs of 3 MiB at `--rate=100KiB` moved at over 600 KiB/s.

**Cause.** A chunk waits at most 3 s, so that its write does not time out. The excess was to delay the next blob, but only a small blob waited for it.

**Fix.** A large blob, and the end of the run, also wait until the limiter has no debt.

**Cost.** None. One large upload still moves at 341 KiB/s or more, so only the average holds.

**Tests.** `BulkCommandTest.lowRateHoldsOnAverageForLargeUploads`, and the reproduction, which takes 3 minutes.
