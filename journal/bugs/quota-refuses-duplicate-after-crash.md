# A quota refused a blob that its namespace had

**Found by** an independent model-run record of client requests.

**Symptom.** With one node in maintenance and another crashed, 11 to 20 of 64 duplicate writes got 507.

**Cause.** A replica decided by its own index whether a blob is new. A substitute has none of the earlier blobs, so only one member acknowledged.

**Fix.** A member that may lack earlier blobs asks the other holders before it refuses for a quota or for space (`ClaimLookup`). If two or more give no answer, it reports `UNAVAILABLE`. The client reports a quota only after two refusals.

**Rejected.** Letting the client pass on another member's acknowledgment: a limited token could claim one for any blob.

**Cost.** One round trip for each refusal at such a member.

**Test.** `ClaimTest.quotaDoesNotRefuseABlobThatOnlyTheOtherHoldersHave`, and `bin/reproduce quota-refuses-duplicate-after-crash`.
