# A full node confirmed writes that it had not forwarded

**Found by** an independent model-run test of release 0.4.0.

**Symptom.** A node lost UDP with its peers, became full and got a substitute. A peer's maintenance was accepted while 15 to 32 of 180 saved blobs had one copy outside that peer.

**Cause.** `MissedWriteForwarder` neither ran nor reported a pass whose source gossip suspected, and `SyncProbe` took "no pending pass" as proof. So suspicion had become evidence about a copy.

**Fix.** The node confirms a partition, and stops lagging, only once it and its *finished* passes cover each of its sets (P5). A pass counts for one incarnation of its source, and for its synced epoch where the cover may rest on that.
Passes through suspected peers that are `UP` now run, in a cycle of their own, so that their timeouts delay no others.

**The same mistake** was in `LagDetector` and `LogPoller`: a member that suspected both peers did not poll them, and did not count its failed pulls as lag. Only the ledger's decision excuses a pull now.

**Cost.** The last survivor of a partition lags from 5 s after its pulls fail until its peers are `DOWN`. A dead peer is polled until then too. No format changes.

**Test.** `ForwardingTest`, and `bin/reproduce full-node-confirms-unforwarded-writes`.
