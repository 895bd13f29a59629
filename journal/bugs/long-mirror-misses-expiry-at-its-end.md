# A mirror judged expiry by an outdated map

**Found by** an independent model-run test of the fixes to the tools.

**Symptom.** A mirror that spent its last 30 s waiting for `--rate` exited with 0, and its blob had expired.

**Cause.** The [first fix](long-mirror-confirms-expired-blobs.md) read the map of an idle client.

**Fix.** The run ends with the check of an absent digest, which needs the newest map.

**Test.** `BulkCommandTest.mirrorFailsIfItsLastCopyEndsWhileItIsIdle`, and the case of this name.
