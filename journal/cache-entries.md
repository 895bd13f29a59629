# Cache entries

## Problem

Bazel got 0 of 49 hits, and ccache and sccache none: each needs a replaceable value under a key that is not its hash. Such values can be
recomputed, so they must cost the blobs nothing: no space, no step in an operation, and no rule in the safety protocol. Yet a drain, an add or one
crash must keep 99% of the hits.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the value? | In the entry | In a blob that the entry names: blobs are never deleted, so ccache alone would fill the cluster |
| Which nodes? | The current set of the key's partition, which brings racks, weights and substitutes | Rendezvous hashing over the nodes: a second placement, without racks |
| How is it stored? | A file for each entry, with a checksum for each chunk and no fsync. Eviction frees space at once, and the modification time keeps the order through a restart | A log: fewer system calls, but a compaction that needs space just when blobs do |
| Whom does a read ask? | All possible holders at once | One replica: a third of the requests, but the other two would see no use, and evict the hottest entries first. One crash would then lose those |
| How do entries follow the map? | Holders offer them to new members, and reads ask former members meanwhile | Waiting in the operation, which entries must not block. Repair on reads alone, which loses what nobody reads between two changes |
| How do blobs get the space? | The store counts the entries as free, and the entries keep to half of the free space | Eviction on a refused write: the ledger would already have seen a full node |

Three details came from asking what a reader can observe:

- A value that is replaced during a download stays for 2 minutes after its last read. The status line has been sent by then, so it could not become a miss.
- A replica that has a newer timestamp says so, and the writer begins again above it, once. A gateway with a fast clock would otherwise make a key
  irreplaceable, and two writes in one millisecond would have a random order.
- A deletion is a tombstone. Without it, the handoff from a replica that missed the deletion restores the value.

## Measurements

The rates are [below](#rates-in-release-020). The machine's load was about 35 on 32 cores, so they are noisy. Two thirds of the CPU time
of a small write are in the kernel, which creates three files for it. A transfer has one chunk of 256 KiB in flight, so round trips bound a single
large value. A window of chunks was not built, since compilers' caches move many values in parallel: 600 simultaneous writes and then reads of 3 MB through
6 gateways all succeeded.

A drain of a node without blobs took 2 s, and the handoff of its 57,747 entries (2.7 GB) ended after 118 s. That gap is why reads ask former members.

Gradle 9.3.1 got a hit over TLS with basic authentication, in a single run; it is not in the test suite. ccache 4.14 refuses `https://` unless a helper
program is installed.

## What failed

- The first version left a new file's modification time to the kernel, and saved later uses by the node's clock. A test with an injected clock then
  evicted in the wrong order after a restart. The commit now sets the time itself.
- The disk queue first counted 4 KiB for a lookup, while the RPC server reserves 18 KiB for it. On a stalled disk, a full queue would have taken all
  of the memory that blob requests need. It now counts the size of the response.

## Rates in release 0.2.0

One gateway of a local cluster of 6 nodes, without TLS, on one ext4 disk and 32 busy cores of an AMD EPYC machine. The ranges are of three
runs of `curl --parallel --parallel-max 16 [-T FILE] "$url/cache/key[1-20000]"` on new keys, after a warm-up, with reads from the page cache.

| Value | Writes | Reads | CPU of all nodes for a write; for a read |
|---|---|---|---|
| 1 KiB | 7,400 to 10,200/s | 11,200 to 13,000/s | 0.9 ms; 0.5 ms |
| 100 KiB, 3,000 keys | 2,800 to 3,500/s | 4,800 to 6,800/s | 2.4 to 4.1 ms; 1.0 ms |
| 64 MiB, 6 keys, one at a time | 87 to 145 MB/s | 242 to 294 MB/s | 1.0 to 1.7 s; 0.3 s |

A silent node delays a download by 100 ms, and a write above 256 KiB by 1 s. A node hands entries over at up to 64 MiB/s.
