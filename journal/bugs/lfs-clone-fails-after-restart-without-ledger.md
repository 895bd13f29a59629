# A clone failed from nodes that had restarted without the ledger

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** `git clone` exited with 128, while `GET /cas` served the objects. No release had this.

**Cause.** The [fix for prunes](lfs-prune-trusts-other-namespace.md) made a download batch an existence check, which discards the answers of an unregistered node.

**Fix.** For a [lookup](limited-token-renews-other-namespace.md), a claim counts at any epoch, as a copy does for a read.

**Test.** The case of this name, which CI runs.
