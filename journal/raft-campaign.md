# A seeded campaign on the real Raft layer

**Problem.** The simulator replaces Raft by an ordered log. So no seed could find the two bugs of 0.4.0 that lost committed entries, both of which were in Ratis.

**Choice.** `MemberChangeCampaign` runs Ratis with the ledger's RPC, gates, supervisor and `MembershipChanger` in one JVM, on real files. A seed draws up to 9 changes between 3 and 6 voters, crashes, isolated leaders with
uncommitted entries, delayed links, and interruptions at a configuration's append. It checks one leader for each term, one entry for each applied index, an unbroken chain of configurations, each voter's configuration against the history,
that no voter has exited, and that the group commits with any one member down.

**Limits.** Ratis has its own threads and clocks, so a seed fixes the faults but not their interleaving. A crash closes the server, and so loses no unsynced write. The admission and the storage nodes' marks are left out.
