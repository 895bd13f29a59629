# A purged file of a tree was revalidated

**Found by** an independent model-run test of the gateway.

**Symptom.** `GET /tree/DIGEST/key.pem` with `If-None-Match` got 304 after the file was purged, which renews a cached copy for a year.

**Cause.** Every response without content was answered from the directory, although only the `HEAD` of rclone needs that.

**Fix.** A conditional request, and any request for a purged digest, asks the replicas.

**Test.** `TreeHandlerTest.conditionalRequestForAnAbsentFileIsNotFound`, and `bin/reproduce tree-revalidates-purged-file`.
