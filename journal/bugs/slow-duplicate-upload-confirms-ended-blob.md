# A slow duplicate upload was confirmed after its blob had ended

**Found by** an independent model-run test of retention.

**Symptom.** With a retention of 16 s, a `PUT` that took 35 s got 200, and the next `GET` got 404. Another got 200 long after its digest was purged.

**Cause.** The streamed write found the blob saved after the first megabytes. `Upload` kept that result and reported it after the last byte, however old it was.

**Fix.** A result that precedes the last byte counts only after a check of the indexes has renewed the claim. If that finds the blob missing or undecided, the gateway writes it again from its buffer, which also yields the refusal of a purge.

**Rejected.** Always writing again: each replica would read its copy a second time. Keeping a result that is younger than a tick: a purge can finish within one.

**Cost.** One round trip for a duplicate above 2 MiB.

**Test.** `UploadTest.slowDuplicateIsRetainedFromItsLastByte`, and `bin/reproduce slow-duplicate-upload-confirms-ended-blob`.
