# Recovering the ledger after the loss of its majority

## Problem

A backup or a surviving log lacks the last decisions. If the ledger resumed from it, it would reuse epochs that nodes
hold, and a partition that has moved since would name nodes that no longer have its blobs.

## Options

These were compared by argument, not by measurement.

| Option | Result |
|---|---|
| Resume the backup's placement at a higher epoch | No blob is deleted, since its holders hand it over (P10). But until then the named nodes answer "absent", which is a false not-found |
| Rebuild the placement from what each node stores | Needs a scan of every node and a second planner |
| Resume the newest map that any node holds | Chosen. Only an adopted epoch can have taken a write, and the map has the unsettled sets and synced epochs that P6 needs |

The map lacks the ledger's private records. A slot's home is derived from its sets, the P4 gate is closed on the newest
replaced set, and active operations are dropped, because the lost epochs may have ended them.

Two silent nodes could together hold a saved blob under an epoch that nobody else has seen, so recovery stops unless the
operator names them as absent.

The new epoch is 100,000 higher. A margin of a million would have written 977 empty history files. The Raft term and index
derive from the epoch, because a backup has neither, and both must exceed those of the lost ledger.

The result has one member. Recovering three directories separately could give three different states.

## Checked

`OldBackupRecoveryTest` takes a backup, adds two nodes, retires one, kills another, writes to its substitutes, and then
erases all members. After recovery all 600 blobs are readable, the killed node is swapped back, and a drain completes.
