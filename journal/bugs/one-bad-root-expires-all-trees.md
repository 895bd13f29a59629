# One unreadable root kept `renew --tree` from renewing any tree

**Found by** an independent model-run test of the backup tools.

**Symptom.** A list of 10 trees also had a plain file's digest, or an expired root with two replicas down. Each run ended at that root, and after the retention 110 of 110 blobs were gone.

**Cause.** `Renewal` caught only "not found". Any other error discarded the batch of digests that was not yet checked.

**Fix.** An invalid or damaged directory counts as missing, and an unavailable one as undecided. Reads and checks follow [the rule for bulk commands](../bulk-commands.md), with separate state, so that no series of bad roots stops the checks. An empty list on stdin is an error, since its producer has probably failed.

**Cost.** An unavailable root delays the run by three timeouts.

**Tests.** `BulkCommandTest.renewalGoesOnAfterRootsThatAreInvalidOrUnavailable`, `MirrorTest.renewalOfAnEmptyListFails`, and the reproduction, also with `outage`.
