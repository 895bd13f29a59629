# One corrupt inode ended every restore

**Found by** an independent model-run test of the backup tools.

**Symptom.** `stat` failed for one of 2,000 files, and no blob was restored.

**Cause.** The error of one file's size failed the whole page of the listing.

**Fix.** Such a file is listed with size 0, so its read fails and names it. An unreadable subdirectory is reported, and its files are tried by the index. In a backup, a failed write concerns only its blob.

**Cost.** A backup to a full disk tries, and names, every missing blob.

**Tests.** `MirrorTest.restoreNamesTheFilesThatWereDeletedOrCannotBeAccessed`, and the reproduction.
