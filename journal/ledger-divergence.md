# Finding the ledger member whose state differs

## Problem

Two builds applied one entry differently, and nothing noticed.

## Options

| Option | Result |
|---|---|
| A checksum of the whole state for each entry | With 240 nodes, the median encoding takes 11 ms at 16,384 partitions (0.5 MB) and 35 ms at 65,536 (2.1 MB), on a busy 32-vCPU machine |
| A running checksum of the transitions | Not built: it misses state that is in no delta, and would have to be stored in snapshots |
| A checksum of the whole state, paced to 5% of a core | Chosen. A member that is catching up verifies only the last 32 entries |
| Every follower that differs exits | Not built: a diverged leader would stop all correct members |
| The follower asks the voters, and the minority exits | Chosen. A file keeps it from restarting and becoming the leader |

Only the present leader's checksums are verified, since a stopped leader's wrong ones stay in the log.

The first version published a checksum only when the leader's state had changed, and a test's diverged follower went
unnoticed. An older leader that rejects an unknown setting is the same case, so every command is now followed by one.
