# `git lfs push` failed behind a load balancer while a node stores the object

**Found by** reading the fix of [lfs-push-fails-behind-proxy](lfs-push-fails-behind-proxy.md), of which this is a remainder.

**Symptom.** nginx sends the requests to two nodes in turn, and the links between the nodes are slow. A push of 240 MB failed after 9 uploads and 317 s. Nothing was reported as saved.

**Cause.** Only the node with the detached write answers a batch request with 429. Batch requests and uploads alternate, so one node gets the uploads and the other the batch requests. The client
never waits, and uses up its retries before the write ends.

**Fix.** The blob's replicas are the rendezvous. A node reports the age of a detachable write to them every 2 s (`ExchangeWriteAge`), and they remember it for 10 s. A node that plans a proxied batch asks them
about each unsaved object above 1 MiB, and answers 429 as it does for a write of its own. The question follows the existence check, since a report outlives its write.

**Rejected.** The replicas' staged uploads need no report. But a slow or wrong upload of any other client would then use up this client's retries. A detachable write has complete and verified content.

**Cost.** Three small requests for each such object, and 2 s for the batch if a replica is silent.

**Left.** [The manual](../../docs/git-lfs.md#limits) states two limits of a proxy that remain: storing for over 20 minutes, and verifying for over 30 s.

**Tests.** `UploadTest.reportsALongWriteToOtherNodesUntilItEnds`, and `bin/reproduce lfs-push-fails-behind-load-balancer`.
