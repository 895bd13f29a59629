# Hot large blobs

## Problem

Three replicas send every byte of a blob, so its readers get at most an eighth of the bandwidth of 24 nodes. The target is 70% for 1,000
readers of 100 MB, while other reads keep their p99.

## Design

Each node caches the chunks of blobs that have several readers at once, in 128 MiB. One load serves all readers of a chunk, and the next two
chunks are prefetched from the other replicas. A chunk that is being sent is not evicted, or slow readers would pin memory beyond the limit. Only
downloads read the cache; existence checks, duplicate writes and sync use the store.

HTTP clients are already spread over the nodes. A Java client reports each download above 4 MiB to a replica, at its start and once a second. The
answer says how many nodes should cache each stripe of 4 MiB, and all clients derive those nodes from the digest. That costs such a download one
small round trip, or 1 s if that replica has just stopped.

Caching each chunk on only one node would spare the replicas most loads. It was not built, since readers that start together would all wait at one node.

## Measurements

`bin/bench-hot-blob` on KVM guests with 8 AMD EPYC vCPUs, which all nodes and clients shared, and of which the host often withheld 5 to 25%. Each row is
one run. The share counts completed downloads, until the last one ends. Only the last row had the ahead-of-time cache.

| Clients | Nodes, Mbit/s | Variant | Share of all links | Failed | Small reads' p99, ms: before; during |
|---|---|---|---|---|---|
| HTTP | 24, 200 | No cache, 48 clients | 6% | 0 | 18; 196 |
| | | **Cache, bulk packets marked** | 75% | 0 | 6.5; 9.2 |
| | 15, 500 | Cache | 48%, with 37% of the CPUs withheld in one sample | 0 | 5.8; 495 |
| | | **Cache, bulk packets marked** | 89% | 0 | 6.0; 17 |
| Java | 15, 500 | A failed cached read goes to the replicas | | 987 | 4.1; 137 |
| | 24, 200 | 512 KiB in flight, a timeout of 12 s, three caches before the replicas, bulk packets marked | 56% | 557 | 8.0; 8.4 |
| | | **Also back to the caches if the replicas fail** | 78% | 181 | 2.5; 4.3 |
| | | **The same**, on another guest | 79% | 0 | 1.0; 2.0 |

Falling back to the replicas looked safe, and caused a collapse. The likely cause is that each timeout added to the saturated links on which the caches'
loads depend. Of the 181 later failures, 150 were the generator's own: it could create no socket, at its limit of 20,000 open files. The others were timeouts at the
replicas, of which at least one came in the first 13 s and so was not caused by that limit. A stampede on cold nodes can therefore still fail some downloads.

A small response otherwise waits behind the transfers in the link's queue. Large transfers now carry `IPTOS_THROUGHPUT`, which `pfifo_fast`
sends last. Other queueing disciplines and TLS were not measured.
