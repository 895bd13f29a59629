# A namespace over its quota reserved all free space

**Found by** an independent model-run test of the fixes to quotas.

**Symptom.** One request without content to each of 6 nodes reserved 596 MiB, and another namespace got 507. No release had this exemption.

**Cause.** The [exemption of an only upload](full-cluster-reports-overload-under-quota.md) ignored that the quota was used up.

**Fix.** An exceeded quota exempts nothing.

**Remaining.** Below its quota, a token can still reserve the rest of a node that has less free than both the quota and 64 GiB. That needs reservations that grow with the content.

**Test.** `ClaimTest.namespaceOverItsQuotaCannotReserveAllSpace`, and the case of this name.
