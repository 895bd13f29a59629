# `putAsync(digest, bytes)` confirmed bytes that it had not saved

**Found by** an independent model-run test of the clients.

**Symptom.** With the digest of an earlier version and edited content above 64 KiB, the future completed, and a read returned the earlier version.

**Cause.** The array counted as trusted, so replicas that had the digest added a claim without any content or hash.

**Fix.** `putVerified` neither adds a claim nor confirms the write until a replica or the client has hashed the content.

**Cost.** One hash for a duplicate above 64 KiB, and for each write of a client that forwards.

**Test.** `NamespaceTest.savedBlobConfirmsNoOtherContentUnderItsDigest`, and `put-async-confirms-unsaved-content` in CI.
