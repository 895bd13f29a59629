# Namespace changes starve the duplicate write of a large blob (open)

**Found by** an independent model-run test of namespaces.

**Symptom.** A duplicate of 512 MiB, which takes 2.3 s, did not finish during 50 s with 405 new namespaces.

**Cause.** The [fence](namespace-changes-stop-small-writes.md) passes the commit's epoch while the replica verifies its copy, and the retry verifies from the start.

**Fix.** None has been tried. The refusal could state that the copy was verified.

**Test.** The case of this name, which is expected to fail.
