# The independent checks of 0.2.0

## Method

Two checks were written from the requirements, the user docs and the package alone. Each recorded what clients sent and received over the Java client, HTTP, gRPC, the build cache,
trees and the admin API, and tested the record against each promise. Their programs are not in this repository.

| Code | Machines | Operations | Faults |
|---|---|---|---|
| `ad677f8` | 1 | 119,000 | Directed scenarios at a low rate |
| `665d447` | 1 | 6.2 million | Kills, pauses, old and empty disks, damage, a surge, and every operation |
| `665d447` | 12 | 25.9 million, at 55 to 75% of the peak | 14 partitions, packet loss, and power loss of one, three and all servers, during drains and maintenance |

None found a lost blob, a false "not found", a falling epoch, a fork or a write in a minority. The second checker detected 9 of 9 planted errors.

## Findings

Both need damage that was constructed to preserve a CRC32C.

- **Range reads returned wrong bytes**, in 37 of 80 ranges. A range cannot be checked against the digest. A cryptographic hash for each chunk would need a new record format, and was not built.
- **A small blob stayed unreadable after a new upload.** `HotBlobCache` kept the damaged content, and revalidated it once the store held the blob again. It now hashes a record when it
  revalidates it, and drops one that a reader reports.

The second checker first flagged 153 accepted requests without a history entry. Each asked for a state that its node already had, which the docs had not stated.
After a power loss of all servers, writes failed for 40 to 55 s, and intermittently for 90 s with a node lost.

## Not covered

The second check had no change of ledger members, upgrade, credential rotation, clock fault, full disk, blob above 2.5 MB, or more than seven storage nodes.

## Repetition after the fixes

The first repetition on one machine, at `a0c9003`, shared its CPUs with other work, and reached the check's overall timeout in the tenth of 13 scenarios, without another violation.
At `0fe8c72` all 13 passed, in three groups. The run on 12 machines was not repeated. Of 100,000 new simulator seeds at `665d447`, one failed (simulator-findings.md).
