# The restore of a site served purged blobs again

**Found by** an independent model-run test of the backup tools.

**Symptom.** After the runbook, a purged secret read as 200, and nothing that the operator had kept named it.

**Cause.** Only the lost ledger recorded the purges. The mirror never read them from the source's map.

**Fix.** A backup saves them in `epochstore-purged`, after its first page and at its end. A restore skips them. Any run to a namespace prints the `purge` command for each that its cluster lacks, and fails while that cluster serves one.

**Rejected.** Deleting the files, since a mistaken or malicious purge would then also destroy the backup's copy. The run names them instead.

**Cost.** A mirror to another cluster exits with 1 after a purge, until it is repeated there.

**Tests.** `MirrorTest.backupRecordsPurgesAndARestoreSkipsThem`, and the reproduction.
