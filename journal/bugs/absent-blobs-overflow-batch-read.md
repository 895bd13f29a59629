# The statuses of absent blobs overflowed a batch read

**Found by** an independent model-run test of the gateway.

**Symptom.** `BatchReadBlobs` of 38,000 absent blobs failed whole, with a response of 6.3 MB.

**Cause.** Each status repeated the digest in its message, which the announced batch size does not allow for.

**Fix.** In both batch methods, statuses keep their messages only while the response fits 4 MiB, and for 256 KiB at most.

**Test.** `BatchStatusesTest`, and `bin/reproduce absent-blobs-overflow-batch-read`.
