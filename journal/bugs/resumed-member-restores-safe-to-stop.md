# A resumed ledger member restored "safe to stop" after a peer's crash

**Found by** an independent model-run test of operations.

**Symptom.** A follower paused for 6 s, and a peer of a node in maintenance crashed meanwhile. For 2 s after its return, the follower said that the node was safe to stop.

**Cause.** It dated the heartbeats in its socket by when it read them. A brief network partition delays them in the same way.

**Fix.** A heartbeat counts from when it was sent, which the RPC server already estimates for deadlines. The copy count also omits a suspected node without a recent heartbeat during the grace period after a pause.

**Cost.** A node whose heartbeats arrive over 2 s later than the connection's fastest is silent. That kept [a node whose clock had stopped](frozen-node-stays-down.md) `DOWN`.

**Test.** `DelayedHeartbeatTest`.
