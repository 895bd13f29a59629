# A node that started during a handoff returned a replaced cache entry

- **Found by** an independent model-run reading of the code. It was shown in a module test, and not on real processes.
- **Symptom.** A write omitted a backlogged replica, and the two others then left the set. Until their handoff, a gateway that had started since returned the old value,
  also if the two had evicted the new one.
- **Cause.** A process learns former members only from the maps that it has seen. The new members had neither the value nor an eviction bound.
- **Fix.** For 30 minutes after its first map, a gateway asks all other nodes before it returns a value that only one node has reported, unless a member has failed.
- **Other options.** A miss for every single copy would lose hits after each restart. The map's former holders end with the release of the blobs, which does not wait for entries.
  Eviction bounds need no handoff, since [the holder of the old value checks it](added-replica-revives-cache-entry.md) with the former members.
- **Cost.** Such a read sends one more request to each node, and is a miss if two of them are silent or overloaded.
- **Left.** A holder that restarts during the handoff is [fixed separately](retire-revives-cache-entry.md). By reading, one case remains, and needs a fault.
  A new gateway's write can lose against an earlier one that only former members have, if that writer's clock is ahead by more than the time between the two.
- **Test.** `EntryReplicationTest.readsNoReplacedValueThroughAGatewayThatStartsDuringAHandoff` fails without the fix.
