# Concurrent revocations left a token valid

**Found by** an independent model-run test of credentials and defaults.

**Symptom.** Four `credentials token revoke` commands exited with 0, and a revoked token still wrote blobs.

**Cause.** Each read, filtered and replaced the shared files, so the last one restored the lines that others had removed.

**Fix.** Every change holds `DirectoryLock`, a lock on the file `.lock`, from its first read to its last copy.

**Cost.** Commands on one directory run one at a time.

**Tests.** `CredentialsCommandTest.concurrentChangesLoseNoRevocation`, and the reproduction.
