# A new gateway's cache write loses against an earlier one (open)

**Found by** an independent model-run reading of the code. A module test shows it; it has not been seen on real processes.

**Symptom.** A key is written by a gateway whose clock is ahead, and its partition then moves to other nodes. Before the handoff, a gateway that has started since writes the key again. Reads return the first value.

**Cause.** A write takes a timestamp above all that its lookup finds, and a new gateway does not know the former members.

**Rejected,** by calculation. Asking all nodes, as a read of a single copy does, would add one request for each node to every cache write, for 30 minutes after each start. That is 240 in the largest tested cluster.

**Next.** Order writes by the epoch of their replica set first. That changes the entries' files and messages.

**Test.** `EntryReplicationTest.newGatewayReplacesAValueWithALaterTimestampThatOnlyFormerMembersHave`, which is expected to fail.
