# One bad sector stopped the erasure of all purged blobs in its segment

**Found by** an independent model-run test of the fixes to the store.

**Symptom.** A purged blob 20 KB after the sector was whole after 70 s.

**Cause.** The first read error ended `PurgeErasure`, at every retry.

**Fix.** It goes on page by page. It overwrites an unreadable page that is wholly purged, and retries a shared one later.

**Test.** `PurgeTest.erasesTheBlobsAfterAnUnreadablePage`, and the case of this name.
