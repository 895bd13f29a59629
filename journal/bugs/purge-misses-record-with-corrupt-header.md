# A purge missed the content after a corrupt header

**Found by** an independent model-run test of the store.

**Symptom.** After one flipped bit in a header and a restart, a purge left the whole content in its segment.

**Cause.** The scan skipped those bytes, so neither the summary nor the `.removed` file named the blob.

**Fix.** A scan that skips bytes other than zeros appends the digest 0 to the `.removed` file, which matches every purge. Release 0.4.0 ignores that entry.

**Rejected.** Zeroing those bytes during recovery: a start must not destroy what it does not understand. Compacting at once: it would copy up to 256 MiB after many a power loss.

**Test.** `PurgeTest.erasesTheContentAfterACorruptHeader`, and `bin/reproduce purge-misses-record-with-corrupt-header`.
