# `mirror` confirmed a damaged backup, and the restore of an incomplete one

**Found by** an independent model-run test of the backup tools.

**Symptom.** A file that was overwritten with zeros survived every backup. A restore without one of the subdirectories exited with 0.

**Cause.** A file counted by its size, and nothing recorded which files a directory should have.

**Fix.** Each backup rereads a share of the files, says how many it has not read, and writes [the directory's index](../backup-index.md).

**Cost.** Each backup reads 1/32 of the directory and up to 1 GiB more, and writes 65 bytes for each blob.

**Tests.** `MirrorTest.backupReplacesDamagedFilesAndDeletesNothing`, `restoreNamesTheFilesThatWereDeletedOrCannotBeAccessed`, `backupReportsOnceThatItHasLostABlobThatTheSourceLacks`, and the reproduction, also with `deleted`.
