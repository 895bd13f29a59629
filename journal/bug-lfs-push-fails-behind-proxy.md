# `git lfs push` fails behind a proxy while the node stores the object (open)

**Found by** an independent model-run test of the store, whose [direct case](bug-lfs-push-fails-while-node-stores.md) is fixed.

**Symptom.** Through nginx, with slow links between the nodes, a push of 240 MB failed after 9 uploads and 304 s. Nothing was reported as saved.

**Cause.** A proxy cannot forward the interim response that keeps Git LFS waiting. The client disconnects after 30 s, which cancels the write.

**Failed attempt.** The commit "Ask Git LFS behind a proxy to retry while its object is stored" answered 429 after 20 s, with a `Retry-After` estimated from the write's progress, and let the write continue.
Git LFS 3.3.0 used up its retries in 227 s: it ignores that delay for object transfers, which its commit 4ecc35f0 of March 2025 corrects. The detached writes also competed with each other, and a client with
raised timeouts would have failed too. So it was reverted. It might work if limited to newer clients.

Not built:

- Reading the body only as fast as the replicas take it. A slow client would have to hold upload slots on the replicas, or would fail as before.
- An early 202 with a slowly sent body, and a `verify` action. A client that ignored the action would report an unsaved object as pushed.

A batch request is silent likewise while the replicas verify very large objects that they have.

**Test.** It is expected to fail: `bin/reproduce lfs-push-fails-behind-proxy`.
