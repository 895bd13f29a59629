# A changed rack or host

## Problem

A registration replaced a node's rack and host. In a test of 0.3.0, one host restarted with a mistyped rack. Within 35 s, 6,880 of 16,384 partitions shared a rack, and two nodes passed 90%.
No one had approved the move, nothing could cancel it, and the history named no rack.

## Decision

From version 4, a registration of an added node keeps its labels, and stores the new ones in `NodeInfo.unapprovedLabels`. The operation `relabel` swaps them in, and its cancellation swaps them back.
It changes no state of a node and no replica set, so it overlaps with every other operation. The balancer derives the moves, as it did before.

| Option | Verdict |
|---|---|
| Refuse the registration | Rejected. A typo would take a host out of service, and after `repair_delay` copy all of its data |
| Keep the unapproved labels in `NodeRecord`, outside the map | Rejected. A recovery resumes the nodes' newest map with a backup's records, and would lose the warning until the node's next start. In the map they cost one byte for each node |
| Put the labels into the request | Rejected. The ledger and the configuration could then disagree by an operator's second typo, and each node would need its own argument |
| Bind the approval to its dry run | The dashboard repeats the dry run at the confirmation, and scripts have `expected_epoch`. The response names what was approved |
| Require approval for a `PENDING` node | Rejected. It holds nothing, and its `add` is the approval |
| Accept a relabel of a node without unapproved labels as done | Rejected. The usual cause is a configuration that was edited without a restart |

The cost: a true move is not acted on until it is approved, so copies may share a real rack meanwhile. `LABEL_UNAPPROVED` shows throughout.

Keeping the old `host` created a hazard of its own. `node maintenance --host B` would omit a node that had moved to B, and the operator would reboot it unprepared. Including it instead would let
`node retire --rack` take a node whose rack is only mistyped. So the command line refuses a selection that the two labels resolve differently.

## The forecast

Running the planner and the state machine to their end takes one plan for each wave, which is thousands at 65,536 partitions. `PlacementForecast` runs only the balancer, on a copy of the homes, with every copy finished at once.
An active relabel's progress is the same forecast, so it needs no stored plan.

Copies that it predicted, and that the planner then ordered, with nodes that sync instantly, 1,024 partitions and half-full disks (one seed):

| Nodes, racks | Change | Predicted | Made | Fullest node, predicted and actual |
|---|---|---|---|---|
| 12, 4 | 1 node to another rack | 296 | 296 | 51%, 51% |
| 12, 3 | 1 node to another rack | 256 | 256 | 67%, 67% |
| 40, 5 | 4 nodes to another rack | 282 | 282 | 51%, 51% |
| 8, 2 | 2 nodes to a third rack | 677 | 677 | 67%, 67% |
| 24, 3 | 4 nodes to a new rack | 0 | 0 | 50%, 50% |

The last row is why the dry run shows the number of racks: a mistyped name moves nothing at first, but lets later moves put 2 copies into the real rack.

At 1,000 nodes and 65,536 partitions, a forecast took 7 ms for 10 nodes among 25 racks, and 197 ms for 100 nodes among 3 racks, which moves 19,632 partitions (medians of 7, on a busy machine).
It runs off the event loop, for each status request during a relabel.

## Health during the moves

A model-run review on real processes saw `health OK` 4 s after a relabel, while the older blobs of 31 of 64 partitions still had 2 copies in one rack: `SHARED_RACK` looked only at
the current sets, which change when a move begins. It now counts the previous sets too (`RackCheckTest`).

## Tests

`RelabelTest`, `NodeCommandsTest` and `ActionsDashboardTest`. The simulator's operator restarts nodes with other labels, and approves and cancels them; `APPROVED_LABELS` is its invariant.
