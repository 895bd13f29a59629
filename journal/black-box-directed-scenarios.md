# Why the black-box check missed wrong answers and lost blobs

## Problem

Release 0.1.0 passed over a thousand random faults of the black-box check, yet short directed sequences broke each of the five
promises. The rules that judge a record were mostly sound: given the new scenarios, the unchanged `read-after-write`, `durability` and
`single-history` report those faults. The check never produced such a record.

| Cause | What it hid | Now |
|---|---|---|
| One fault at a time, each followed by recovery. A node's disk was reverted only after all sets had settled | An old disk beside a stopped holder; an old ledger disk under a partition; a restart in a minority | Faults overlap, and disks are reverted during operations |
| Targets were drawn uniformly. Three nodes were cut off only at random, and nothing else happened meanwhile | Three isolated replicas that answer "absent" | Faults aim at one replica set |
| `damage_all_copies` read each blob before the new upload, and the scrub passes over so little data in seconds. Either made the damage known | An acknowledged upload that stores nothing | The scrub is off, most blobs are not read first, and the files are checked at the acknowledgment |
| The damage faults restored the bytes themselves, and never restarted or retired a node | Missing repair, a released last copy, dropped records | Corrupt bytes stay, and the product must restore 3 intact copies |
| Copy counts came from the product: `holders` from its index, and `min_live_copies` as the sign of recovery | Wrong counts for full and unreachable nodes | The check hashes the records in the files |
| `declare-loss` and `node patch` were excluded, and advice was never run | Stale misses after a declaration; a declaration that outlives an upload | A declaration excuses only blobs with no intact copy, until their next upload |
| A full disk excused every failed write, a minority could accept duplicates, and failed misses were not judged | No known fault | Only `NO_SPACE` is excused; duplicates count; `miss-availability` |
| The check was written from the manual, and stayed inside its stated limits | Faults that the manual listed as preconditions, such as restoring a member's directory | Only the failure model limits the faults |

## Choices

| Question | Options | Choice |
|---|---|---|
| Partitions | `cluster partition` has a fixed duration and one group | Own nftables rules in a network namespace per run. They end on a condition, overlap, and can block one port |
| Restarts | `cluster restart` controls only the recorded processes, with their recorded options | `server --config`, as in production, which also permits a second build, another capacity and a second process of one name |
| Unreadable files | Root ignores `chmod`; a failing device needs a loop device per node | A symbolic link to itself. It fails opens, but not reads of a file that is already open |
| Copy counts | A continuous comparison with the disks; a comparison at chosen points | At chosen points, while the fault is held. The counts may trail by 15 s, which few random faults outlast |
| Start-up time | `epochstore train` had not finished after 4 minutes at a load average near 100, on either release | No cache; the scenarios' servers run without the optimizing compiler |
| "Never answers not-found" | No condition marks the end of such a wait | Wait for the health that precedes the wrong answer, then read for 6 s. A slow machine can miss a fault, but cannot fail a correct build |

## Wrong guesses

- A wiped gateway in a minority passed on 0.1.0, twice. Its side's ledger member was still running and supplied a map. The scenario
  now restarts that member too.
- The count of lost blobs was first compared after the dead nodes were retired, when 0.1.0 was wrong by only 1 blob. Before the retire it
  reports 213 blobs with 3 copies, and the disks have 93.
- The first `duplicate_node` reported 1,297 blobs with 3 copies against 786 on the disks. The check had omitted the second process's
  directory, which it now reads too.
- The first random runs on 0.1.0 passed all of their 8 faults. In `block_rpc_port`, the copy counts were probably low for other reasons, such as
  the operators' maintenance, so that fault now requires a health check that names the node. In `damage_all_copies`, the scrub was on.
- `minority_serves_through_wiped_gateway` first had 4 nodes, and cut off 2 with a member. Once a bare majority needed the marks of 3 of 4 nodes,
  the other side decided nothing for the whole partition: no node became `DOWN`, and 52 of its 114 unstamped writes failed in 90 s. No answer was
  wrong. That cost is [deliberate](ledger-high-water-marks.md). The scenario now has 5 nodes and the same assertions, and
  `even_split_serves_reads_and_recovers` covers the split of 4. A review found that weaker, since nothing wiped a gateway on 4 nodes, so
  `even_split_serves_through_wiped_gateway` does. Writes on that split stay impaired: `k = 2` would need all 4 nodes after a power loss, and a ledger that
  loses one member and one node to it would then need recovery.
