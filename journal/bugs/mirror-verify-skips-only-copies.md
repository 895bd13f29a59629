# A backup never verified the files that the source no longer had

**Found by** an independent model-run test of the fixes to the tools.

**Symptom.** `mirror --verify` exited with 0, and a later restore failed with `DIGEST_MISMATCH`.

**Cause.** Only the blobs of the source's listing were read.

**Fix.** `UnlistedFiles` walks the directory beside that listing. Its other files are read by the same rules, and a damaged one fails the run.

**Cost.** One more listing of the directory in each backup.

**Test.** `BulkCommandTest.backupNamesTheDamagedFilesWhoseBlobsTheSourceLacks`, and the case of this name.
