# A long upload confirmed files that had expired

**Found by** an independent model-run test of the tools.

**Symptom.** `put --tree`, suspended for 20 s under a retention of 8 s, printed its digest with exit code 0. At once, 8 of 200 sampled files read as "not found".

**Cause.** The root was saved on acknowledgments of any age. `put DIRECTORY`, `renew`, `mirror` and the Python package did the same.

**Fix.** `GenerationTracker` records the namespace's open generation at the first answer. If it has changed by the end, an upload renews all its blobs before the root, and fails if one has ended. The Python package has no generations: after an upload of over 1 s it checks all blobs, and uploads the missing ones again.

**Cost.** One check of the indexes for each blob of such an upload, and the digests in memory.

**Test.** `BulkCommandTest.treeUploadFailsIfItsFirstFilesHaveEnded` and `treeUploadRenewsItsFirstFilesInANewGeneration`, `test_long_upload_saves_its_expired_files_again`, and the case of this name.
