# `git lfs push` failed behind a proxy while the node stored the object

**Found by** an independent model-run test of the store, whose [direct case](lfs-push-fails-while-node-stores.md) is fixed.

**Symptom.** Through nginx, with slow links between the nodes, a push of 240 MB failed after 9 uploads and 304 s. Nothing was reported as saved.

**Cause.** A proxy cannot forward the interim response that keeps Git LFS waiting. The client disconnects after 30 s and uploads again, and no write ends in time.

**Failed attempt.** The commit "Ask Git LFS behind a proxy to retry while its object is stored" answered 429 after 20 s, with a `Retry-After` estimated from the write's progress, and let the write continue.
Git LFS 3.3.0 used up its retries in 227 s: it ignores that delay for object transfers, which its commit 4ecc35f0 of March 2025 corrects. The detached writes also competed with each other, and a client with
raised timeouts would have failed too. So it was reverted.

**Fix.** Git LFS 3.3.0 does obey `Retry-After` for a batch request, which precedes each retry. So the upload times out as before, but its write continues, at most one for each digest. Once that write is
5 s old, a batch request that names the object gets 429. The delay is the write's age, at most 5 minutes, so the 8 retries cover about 20 minutes and need no estimate. A client with raised timeouts
gets its answer as before. A first version began this only at the disconnect. The case still failed with it, probably because the node takes the proxy's close for a half-close.

**Cost.** The push ends up to twice as late as the write. The other objects of the batch wait too, and use up retries. A write whose client has left keeps its spool file until it ends.

Not built:

- Reading the body only as fast as the replicas take it. A slow client would have to hold upload slots on the replicas, or would fail as before.
- An early 202 with a slowly sent body, and a `verify` action. A client that ignored the action would report an unsaved object as pushed.

**Left.** A batch request is silent likewise while the replicas verify objects that they have, which fails above 30 s, or tens of GB; that was not run. Only the node with the write knows of it, so a
proxy that spreads one client over nodes [needed another fix](lfs-push-fails-behind-load-balancer.md).

**Tests.** `UploadTest.savesADetachedUploadAndAsksOthersToWaitMeanwhile` covers the write and the delay, `LfsBatchHandlerTest` the response, and `bin/reproduce lfs-push-fails-behind-proxy` the push.
The first fails if `Upload.detach` always cancels, as before the fix. `cancelsADetachedUploadWhoseContentIsIncomplete` guards the old behavior, so it passes then. It also passed with an
incomplete upload left running, which then ended by saving the blob. It now asserts that no node gets the blob, and fails with that change.
