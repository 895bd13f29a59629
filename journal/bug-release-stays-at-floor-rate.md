# Releases stayed at 3 MiB/s under light load

**Found by.** An independent model-run test of the store.

**Symptom.** After a drain and a resume, 1,142 of 1,683 surplus copies remained after 61 s.

**Cause.** The throttle's floor did not rise for a release that nobody waits for, and a holder asked only three members at a time.

**Fix.** The floor rises with the backlog, as it does for repair, and a holder runs 24 requests.

**Cost.** Up to 96 MiB/s of reads on a busy member while a backlog lasts. No format changes, and it needs no `upgrade commit 3`.

**Test.** `ReleaseTest.releaseSpeedsUpAlthoughClientRequestsAreSlow`.
