# `put --tree` ended at its first shed request

**Found by** an independent model-run test of bulk commands under load.

**Symptom.** With nodes that ran for a fifth of the time, the command failed after 600 to 2,300 of 8,000 files.

**Cause.** See [put-fails-under-overload](put-fails-under-overload.md), which fixed uploads. `get`, `renew` and the reads of directories had no retries.

**Fix.** All of them follow [the rule for bulk commands](../bulk-commands.md).

**Cost.** See there.

**Tests.** `EpochstoreClientTest.treeUploadOutlastsABacklogThatExceedsTheTimeout`, `BulkCommandTest.downloadRepeatsAReadThatFailsWhileOthersSucceed`, and the reproduction.
