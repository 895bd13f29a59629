# A long upload missed the end of its first batch

**Found by** an independent model-run test of the fixes to the tools.

**Symptom.** `put --tree` of files of 70 KB, suspended beyond the retention, exited with 0. Up to 100 of 1,000 files read as "not found".

**Cause.** The [first fix](long-put-tree-confirms-expired-files.md) recorded the generation only once a whole batch had started.

**Fix.** It is recorded before the first write. A client without a map sends that write alone.

**Test.** `BulkCommandTest.uploadWithoutChecksFailsIfItsFirstFileHasEnded`, and the case of this name.
