# A backup of small blobs failed on a slow link

**Found by** an independent model-run test of slow links.

**Symptom.** At 10 Mbit/s, a fifth to two fifths of 400 blobs of 60 kB failed. `get --tree` failed alike.

**Cause.** 128 reads started whatever the link, and the client shed those that it could not serve in 3 s.

**Fix.** Downloads follow [the rule for bulk commands](../bulk-commands.md). The reproduction's 24 MB took 24 s, with 26 MB on the link.

**Cost.** A few round trips at the start of a transfer.

**Tests.** `BulkCommandTest.mirrorStartsFewDownloadsBeforeOneHasSucceeded`, `downloadRepeatsAReadThatFailsWhileOthersSucceed`, and the reproduction.
