# Replacing a dead machine

## Problem

The runbook adds the replacement, and then retires the dead node. The `add` waited on `NODE_UNAVAILABLE` until that retire or `repair_delay`: the new node's share includes slots of the dead one,
and the balancer skipped every partition with an absent home.

## Options

| Option | Verdict |
|---|---|
| End the add without its share | Rejected: that was [a bug](bugs/add-done-without-share.md) |
| Retire first | Rejected. With 3 nodes it is refused, and otherwise the survivors receive data that they then pass on |
| Move any slot of such a partition | Rejected. It would replace one of the 2 live copies while the partition lacks its third |
| **Move only the slot of the `DOWN` home** | Chosen |

That move is the one that a repair makes after `repair_delay`, and the state machine already accepted it. It replaces the dead node or its substitute without a backfill, and only if the other two homes serve, are full holders and
cover the previous sets. The node loses only its surplus, which it would also have lost while up: `DeadMachineReplacementTest` lets it return, and nothing is copied.
A node in maintenance keeps its slots, since a maintenance promises to move no data.

The add still waits during a mass failure, which a machine with over 10% of the nodes is, and if the replacement is in a rack whose partitions all have the dead node. Both blockers now name the retire, if its dry run succeeds.

## The order of the runbook

An add that runs to its end fills the new node from all nodes, and the retire then gives most of that back to them. So the runbook now adds with `--no-wait`, and retires at once.
Partition copies with nodes that sync instantly (one seed):

| Nodes, racks, dead nodes | Held by the dead nodes | Add to its end, then retire | Retire after the add's first wave |
|---|---|---|---|
| 12, 3, 1 | 256 | 405 | 259 |
| 12, 4, 1 | 256 | 467 | 260 |
| 40, 5, 4 | 307 | 552 | 320 |
| 240, 12, 4 | 204 | 398 | 221 |
