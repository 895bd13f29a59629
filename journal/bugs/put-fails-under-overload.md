# `put --tree` failed under overload

**Symptom.** One write that failed as `UNAVAILABLE` ended the whole upload, although the others were being saved. In a test, 1,500 files of 100 bytes on nodes that need 1 ms for a copy failed after 1.2 s, with a timeout of 1 s.

**Cause.** The client sheds a backlog that would outlast its timeout, which suits independent operations, but `BatchUploader` took any failure as final. It also caused such backlogs itself: `UploadWindow` counted only bytes,
so 2,048 small files started at once, and each failed write raised the limit.

**Fix.** `RetryPolicy` repeats a transient failure after 0.5 s, until 3 attempts in a row end without any success of the upload. A batch starts no further write after a failure, and repeats its unsaved ones together.
A write counts as at least 4 KiB, so 256 start at once, and a failed one raises no limit.

| Option | Verdict |
|---|---|
| Retries alone | Not enough. On nodes that do not drop expired requests, the first backlog outlasted all 3 attempts, and that test failed after 4.1 s |
| Retries before the first success too | Rejected. A wrong seed or a stopped cluster would take three timeouts to report |
| Write all blobs of an existence check that fails | Not needed. Its test passed without it, since a check returns the undecided blobs as missing |

**Cost.** An upload whose cluster stops midway fails after about three timeouts instead of one.

**Later,** [one rule for all bulk commands](../bulk-commands.md) replaced this policy.

**Tests.** `EpochstoreClientTest.treeUploadOutlastsABacklogThatExceedsTheTimeout` and `treeUploadRepeatsAWriteThatIsRefusedForLongerThanTheTimeout` fail without the fix. `treeUploadFailsOnceItMakesNoProgress` checks the end of the retries.
