# A node with an expired or revoked certificate stayed UP

- **Found by** an independent model-run test of the store.
- **Symptom.** 75 s after its connections closed, the node was `UP`, about 45 of 100 new blobs had 2 copies, and `CERTIFICATE_EXPIRING` had disappeared. `RotationTest` hid the case of a revoked node, by replacing the gossip key first.
- **Cause.** As for [a node without TCP](bug-node-without-tcp-stays-up.md), since gossip needs no certificate. The last credential status of a silent node was dropped.
- **Fix.** The same. A member also keeps reporting a certificate that had expired when its node fell silent, until that member restarts.
- **Cost.** None. No format changes.
- **Test.** `RotationTest.revokedMachineIsExcludedWithoutAFailedRequest`, which again requires `DOWN` before the key is replaced, and `FailureDetectorTest.onlyAnExpiredCertificateIsReportedForASilentNode`.
- **Still open.** After the fix the script passed twice, and failed once at a load average of about 150. The cause is unconfirmed. By reading, one round of
  `PeerSurvey` without enough answers restarts the outage's timer.
