# Unfinished uploads of a limited token filled the disks

**Found by** an independent model-run test of namespaces.

**Symptom.** A token of a namespace that was over its quota withheld the last byte of two large uploads. Writes to `default` then got 507.

**Cause.** No quota counts a body before it is saved, and the spool could grow to the reserve at which the store refuses writes.

**Fix.** `UnsavedSpace` lets a namespace with a quota spool only as much as stays free. Several uploads together get at most the quota, or 1 GiB. A full spool now answers 503, so that clients try another node, unless the cluster is full too.

**Rejected.** Refusing every upload of a flagged namespace at its start: a quota must accept duplicates, and a token can repeat a saved blob.

**Cost.** In a namespace with a quota, a large upload needs twice its size free on its gateway.

**Test.** `UnsavedSpaceTest`, `UploadTest.failsUploadThatCannotBeSpooled`, and `bin/reproduce limited-token-fills-disks-by-spool`.
