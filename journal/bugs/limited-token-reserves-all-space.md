# A limited token reserved all free space without sending content

**Found by** an independent model-run test of namespaces.

**Symptom.** 84 `OpenUpload` requests reserved all 12 GiB of three nodes, and other namespaces got 507.

**Cause.** Staging reserved the stated size at once, and belonged to no namespace.

**Fix.** `UnsavedSpace` bounds a replica's open uploads as it bounds the spool. Uploads that state no namespace, as forwarded ones do, share one account, which may take half of the free space.

**Rejected.** Requiring a namespace of every upload: clients of 0.4.0 state none when they forward.

**Cost.** A forwarded blob needs twice its size free on a replica.

**Test.** `ClaimTest.uploadsWithoutContentLeaveSpaceForOtherNamespaces`, and `bin/reproduce limited-token-reserves-all-space`.
