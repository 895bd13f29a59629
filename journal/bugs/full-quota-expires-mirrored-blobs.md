# A full quota ended `mirror` before it had renewed its target

**Found by** an independent model-run test of the backup tools.

**Symptom.** With the quota exceeded and 1,000 new blobs, each run renewed only about the first 4,096 digests. Half of 8,000 confirmed blobs expired.

**Cause.** The first refused write ended the run, and the run's existence checks are the only renewal.

**Fix.** After `QUOTA_EXCEEDED`, or 32 times `NO_SPACE` without a saved blob, the run stops copying and goes on checking. `put` does the same for files of up to 1 MiB, and tries each larger one. A local error concerns one blob.

**Rejected.** A line for each refused blob. The reproduction reads the output only at the end, so 1,000 lines filled the pipe and stopped the renewals. One line names the cause now.

**Cost.** None without a fault.

**Tests.** `BulkCommandTest.mirrorChecksEveryBlobAfterTheQuotaHasRefusedOne`, `uploadSavesAllFilesButARefusedOneAndNoRoot`, and the reproduction.
