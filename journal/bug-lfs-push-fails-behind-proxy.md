# `git lfs push` failed behind a proxy while the node stored the object

**Found by** an independent model-run test of the store, whose [direct case](bug-lfs-push-fails-while-node-stores.md) was fixed first.

**Symptom.** Through nginx, with slow links between the nodes, every upload of 240 MB timed out.

**Cause.** A proxy cannot forward the interim response that keeps Git LFS waiting. The client disconnected after 30 s, which cancelled the write.

**Fix.** 20 s after the body, such a request gets 429 with a `Retry-After`, which the node estimates from the write's progress. The write continues. Git LFS waits, repeats its batch request, and finds the object saved.

Not built:

- Reading the body only as fast as the replicas take it. A slow client would have to hold upload slots on the replicas, or would fail as before.
- An early 202 with a `verify` action. A client that ignored the action would report an unsaved object as pushed.

**Cost.** The estimate assumes three copies and adds a quarter or more, so the push ends later than the write.

**Left.** A batch request is still silent while the replicas verify objects that they have. Behind a proxy, that fails above 30 s, which is tens of GB.

**Tests.** `UploadTest.estimatesTheEndOfASlowWriteWithoutFallingShort` covers the estimate, and only `bin/reproduce lfs-push-fails-behind-proxy` the response.
