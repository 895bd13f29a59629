# Planned operations brought back replaced and deleted cache entries

- **Found by** an independent model-run test of the build caches.
- **Symptom.** A node returned from its maintenance after its two peers had been retired. 25 to 40 of 40 keys had their old values again.
- **Cause.** Only the nodes that took the later write know of it, by the entry or an eviction bound. A single copy was trusted if no node objected, also if those were retired, stopped or unknown to a restarted holder.
- **Fix.** A write reaches two nodes, so a value that only one has is a miss unless a node in service has failed. `ReplacementCheck` replaces it by a tombstone, which it hands over. After a start it first asks all other nodes.
- **Other options.** Dropping the entry if a former member cannot be asked needs the former members, which a node does not know after a long absence, and leaves reads wrong until the check. Removing the value without a tombstone exposes older ones. Neither was built.
- **Cost.** Entries that one node took during an outage of two, or whose other holders were stopped before their handoff, become misses. A read of a value with one known copy waits for a silent node up to 2 s instead of 50 ms.
- **Left,** by reading. Two nodes that both missed a write still confirm each other once all its holders are gone. And the write of a gateway that has just started can lose against an earlier one that only former members have, if that writer's clock was ahead. Both need the epoch in the order of writes.
- **Test.** `EntryReplicationTest.returnsNoValueWhoseReplacementOnlyStoppedNodesKnow` and `handsOverOnlyACurrentValueAfterARestartDuringTheHandoff`; `bin/reproduce retire-revives-cache-entry`.
