# A seeded campaign on the real Raft layer

**Problem.** The simulator replaces Raft by an ordered log. So no seed could find the two bugs of 0.4.0 that lost committed entries, both of which were in Ratis.

**Choice.** `MemberChangeCampaign` runs Ratis with the ledger's RPC, gates, supervisor and `MembershipChanger` in one JVM, on real files. A seed draws up to 9 changes between 3 and 6 voters, crashes, isolated leaders with
uncommitted entries, delayed links, and interruptions at a configuration's append. It checks one leader for each term, one entry for each applied index, an unbroken chain of configurations, each voter's configuration against the history,
that no voter has exited, and that the group commits with any one member down.

**Limits.** Ratis has its own threads and clocks, so a seed fixes the faults but not their interleaving. A crash closes the server, and so loses no unsynced write. The admission and the storage nodes' marks are left out.

## Results

Five JVMs ran 12 or 14 seeds at a time each, on 6 CPUs that other work shared, with the files on tmpfs.

| Code | Seeds | Result |
|---|---|---|
| Final | 1 to 2,000, in under 15 minutes | No violation, with 11,395 committed changes of the voters |
| Without the tracker's rule for appends, and without the election's guard | 1 to 60, in one JVM | 21 seeds fail, most with a committed configuration that reverts its predecessor. Seeds 4 and 6 are among CI's |

Earlier runs, of about 3,200 seeds, kept one history too, but found three other bugs:
[founder-without-entries-cannot-vote](bugs/founder-without-entries-cannot-vote.md), [removed-leader-deadlocks-with-proposal](bugs/removed-leader-deadlocks-with-proposal.md) and
[member-stop-deadlocks-with-cache-eviction](bugs/member-stop-deadlocks-with-cache-eviction.md). The campaign was not run without the fix of the vote during an append, which has a directed test.

With 60 seeds at a time in one JVM, 7 of 240 timed out while a server closed, which was not diagnosed. With 100, most groups had no leader.
