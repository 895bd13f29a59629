# A blob that expired during its download gave a misleading error

**Found by** `bin/reproduce record-load single 7003 DURATION_S DIRECTORY tls retention`, once. Its record was not kept, so the causes below come from reading and from directed tests.

**Symptom.** A read failed with 503 and `the only copy ... disappeared during the transfer`.

**Cause.** The error needs a proof of absence (P6) for a chunk, after an earlier request has found the size. A retained blob cannot have one: the tests end another claim, compact the copy, and move and release all three copies
in mid-download, and each download completed before the fix too. An expired one can. A gateway learns the size on a request loop and asks for the content on a bulk loop, so the expiry could precede the first byte, and still was no 404.
And if only the first chunks were in the gateway's cache, every retry sent them, failed, and kept them cached.

**Fix.** Before the first chunk, the result is "not found". After it, the error says that the blob was removed, and why that can be. Both discard the cached chunks.

**Tests.** `RemovalDuringDownloadTest`.
A repetition of the seed for 150 s after the fix had no such error. On its overloaded CPUs, it reported only timeouts of requests from the first 4 s.
