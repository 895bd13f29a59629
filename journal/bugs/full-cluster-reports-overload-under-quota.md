# A full cluster answered 503 for good in a namespace with a quota

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** Blobs of 20 MiB got 503 after 10 s once under 40 MiB were free, and the status had no `NODE_FULL`. No release had this.

**Cause.** The limit of [unfinished uploads](limited-token-reserves-all-space.md) refused the blob as an overload, so the store never saw it.

**Fix.** A namespace's only upload within its quota goes to the store. A refusal that waiting cannot end is `NO_SPACE`.

**Rejected.** Exempting all uploads up to the quota: a token could reserve its quota on every node.

**Test.** `ClaimTest.onlyUploadWithinTheQuotaMayTakeAllSpace`, and the case of this name.
