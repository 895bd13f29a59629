# `git lfs prune --verify-remote` trusted another namespace's copy

**Found by** an independent model-run test of the connectors.

**Symptom.** The prune deleted an object that only an expiring namespace had.

**Cause.** A download batch looked blobs up by digest alone.

**Fix.** It checks the claims of the URL's namespace, with `Evidence.CLAIM`.

**Rejected.** An ordinary existence check: it needs the ledger's majority, so a minority could serve no clone.

**Cost.** One more round trip for a download batch.

**Test.** `LfsBatchHandlerTest.downloadActionNeedsAClaimOfTheNamespace`, and `bin/reproduce lfs-prune-trusts-other-namespace`.
