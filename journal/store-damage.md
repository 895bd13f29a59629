# What the store may conclude from its index and from a failed read

## Problem

Directed fault tests found that the store acknowledged a duplicate of a corrupt copy and discarded the good bytes, kept an
unopenable copy as durable, condemned a copy for one transient read error, and dropped damaged records at recovery as if they were
torn. Reading suggested that cleanup could punch a live record that a scan had failed to read, and a test confirmed it.
The crash model missed all of this: with damage enabled it permitted any loss, and the simulated disk had no read errors.

## Telling a damaged record from a torn one

Both are an invalid record at the end of the unsealed segment. Calling both damaged would need an operator after every site power
loss, and calling both torn loses acknowledged blobs silently.

| Option | Verdict |
|---|---|
| The checkpoint alone | It trails by a second, and was not saved at all unless a cursor moved |
| A valid record follows the invalid one | Wrong: a power loss tears a batch in any order. Says nothing about the last batch |
| The boot ID: a kill can only shorten a write | Free, but misses a truncated or deleted file, and misjudges a failed fsync |
| A commit record with its own fsync | Complete, but doubles the latency of a write. Not built |
| **A 20-byte commit range, written after the fsync and not synced** | Chosen. Complete after a kill; after a power loss the checkpoint bounds the doubt to a second |

The checkpoint's hash of sequences had a false alarm that was harmless while it only dropped cursors: a repair after the checkpoint
changed it. Reported as a loss, it would have turned a repair and a crash into missing records. The hash is now taken before later
copies are applied.

Lost partitions are not stored. Saving the checkpoint is suspended until the registration, so each start derives them again.

## Duplicates

`StoreBenchmark`, old and new alternately, on 32 shared vCPUs at a load average of 22 to 26:

| | Index alone | Verified |
|---|---|---|
| Duplicate of 3,000 bytes, cached | 0.35, 0.28, 0.35 µs | 5.2, 5.0, 5.1 µs |
| Duplicate of 1 MiB, cached, 32 in flight | 2.5, 1.8, 2.0 µs | 214, 243, 205 µs |
| Duplicate upload of 16 MiB, staged and committed | 21, 17, 20 ms | 22, 21, 18 ms |
| New appends at 25,000/s, p50 | 3.1, 3.5, 2.2 ms | 3.3, 2.6, 2.3 ms |
| The same, p99 | 15, 16, 7.8 ms | 17, 11, 7.6 ms |

A small duplicate costs a `preadv2` and a `statx` on the loop. The first design had no `statx`, and would have acknowledged from
the open handle of a deleted segment. The cost of the commit range is below the noise of the last two rows.

An upload's commit replaces the old file without reading it. Verifying up to 64 GiB inside the write order would hold the fence, and
so every log pull, for a minute. Renaming over the old file would keep its log position, but free its blocks on the commit thread.

## One damaged state

Separate states for corrupt and unreadable copies would not be treated differently by any caller. So there is one, and any complete
verification clears it. The chunk that failed is read first, so lasting damage to a large blob costs one read to confirm.

## Declared losses

A declaration must not apply to a copy that was written after it, but a record has no epoch, and its layout was to stay.
Write times would depend on clocks. Incarnations cannot order a copy and a declaration made while the node was down. So the
checkpoint records which copy was listed when the declaration arrived, and writes wait for that checkpoint.

## The ledger's mark

It is in the identity. A file of its own could be lost while the store ID remains, and could not be created on a full disk.
