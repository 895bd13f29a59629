# Misses wait for every epoch

## Problem

3% of the reads of `churn.json` are misses, and the p99 leaves 1%. A temporary counter in the client recorded what ended each read that took over 9 ms. In the rig of
[small-request-costs](small-request-costs.md#why-the-loops-take-10-cores-at-any-rate), with the loops at a high priority, about 1,000 of 2,500 misses a second were that slow while nodes filled. Most had waited for the ledger's epoch, and the rest for its map.

A miss cannot end between an entry's append on a majority and the arrival of its map at the client. That time covers the commit, the state machine, the members' comparison of checksums, and two hops, all in cold code on busy CPUs.
A fill made 3 epochs a second: two batches of sync reports, and the plans that follow them.

## Changes

| Change | Reason |
|---|---|
| The pause after a batch of reports grows with the nodes' request rate, from 4,000 a second, to 1.5 s at 12,000. A wave holds 5 s of fetching instead of 3 | Fewer epochs. An isolated report does not wait |
| A node holds a `GetMap` while a member has named a newer epoch than the node's | The client polled random nodes, and then waited for its ticks |

Together, and with a high priority for Raft's threads that was removed afterwards, the slow misses fell to about 250 a second (one run each). The whole benchmark's drain takes 24 s at 225,000 ops/s, as before, and 33 s instead of 57 at 315,000.

## What stands in the way

- If the leader dies with an entry that is appended but not applied, all misses wait for the election: 500 ms, or 0.3% of a window's reads. That happened in two of four runs.
- While a member is down, a read waits for both others, and 500 misses a second stayed slow.
- Not built: if *all* members answer that they have not delivered the entry, no process can know its epoch, so the older one would be a valid result. That is a new rule, and needs an argument for members that join or leave.
