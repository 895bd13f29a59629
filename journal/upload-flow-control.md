# Flow control of large uploads

## Problem

Of 200 simultaneous uploads of 6 MiB, 14 to 82 were saved. Every upload sent its chunks at once, they timed out in queues, and each
retry began at offset 0. Two limits on the node, in the registry and in the store, bounded memory but not delay.

All figures are from guests with 8 AMD EPYC vCPUs and one virtio disk for all nodes. Unless stated, 3 nodes with TLS shared 2 CPUs.

## Options

- **A congestion window for chunks**, as small requests have. Not built: its minimum is one chunk, so 1,000 clients still queue 1 GB.
- **TCP back-pressure and long timeouts.** Not built: gigabytes would wait in socket buffers, and all uploads would end together.
- **Grants from the node** (chosen). The backlog stays in the clients as operations that have read nothing. A long poll tells a waiting
  client that the queue moves, and tells a failed one where to resume.

A late grant is not revoked at once. On a saturated link every client looks late, and each revocation would admit more traffic. The
upload moves to the budget's share for slow clients instead.

## 1,000 uploads of 6 MiB

Every run saved all of them, and no node's resident set exceeded 583 MiB.

| Clients | Burst (MB/s) | Best short run after it (MB/s) | Server CPU per MB of the burst (ms) |
|---|---|---|---|
| 1,000 | 192 | 250 | 7.8 |
| 100 | 177; 195 | 233; 270 | 10.7; 8.7 |
| 1, without the barrier | 130; 183; 156 | 268; 206; 141 | 13.4; 8.6; 10.6 |
| 1 | 156; 173 | 249; 269 | 8.2; 8.2 |
| The same 1,000 blobs, 8 or 16 at a time, in a new cluster | 183; 170 | | 9.0; 9.4 |

With 100 or more clients a burst reaches 72 to 77% of the best short run, and from one client 63 to 64%, where the target is 80%. Against the same
amount of data at a low concurrency it reaches 85 to 107%. The short runs last under 2 s, fit the disk's write cache, and come after the
compiler has finished. In profiles of two bursts, the compilers took 7 to 21% of the two CPUs, and up to 27% was idle, probably for the disk.
The machine was lost before each row had three runs.

## Starting the three copies together

From one client, the two faster nodes ran ahead, so third copies were dropped and left to sync. `WriteTest` reproduces that, and one profile
showed reads on the nodes during a burst. `UploadBarrier` starts the copies together. The rates above overlap; the CPU time fell and
varies less. Its first version waited for its timeout again and again, because two writes had different positions in two nodes' queues,
so the queues are now ordered by write. The cost is that a node which is only somewhat slower paces the burst.

## Slow nodes

With 16 nodes on 3 CPUs, 39 of 200 uploads over HTTP failed although no request had. A node grants about 60 MiB at any speed, so granted
chunks probably waited behind other clients' for longer than the timeout. The client now asks such a node whether it writes any chunks, and all 200 were
saved, at 54 MiB/s against 19 (one run each, on two machines). The code before grants saved 0.9 MiB/s there. With 3 nodes the burst ran at 176 MiB/s.
Below about 15 MB/s a node's granted chunks can still time out and be sent again; a budget that follows the node's rate is not built.

## Small writes beside uploads

Uploads at full speed saturate the device, and a small write's fsync then waits. `UploadPacer` spaces the responses to chunks while that
happens. `bench overload bulk` on 4 server CPUs, alternating:

| | Without | With the pacer |
|---|---|---|
| Small PUT p99 (ms); about 3 without uploads | 627; 541; 516 | 73; 401; 232 |
| Uploads of 32 MiB in 10 s | 132; 119; 113 | 88; 90; 114 |

It halves the p99 for a fifth of the upload rate, and costs nothing without slow small writes. **The target of 6 ms is far away**: the pacer
reacts only after a write was slow. [Smaller device writes](bulk-transfers.md#the-disk) came later.

## The client's backlog after a surge

A backlog as long as the timeout keeps the nodes saturated for that long after the load has fallen. A window now sheds once operations
have been late for 2 s. That missed the real surge, where `maxOperationCount` held the backlog at 2.5 s, so refusals count too. Shedding
every standing queue was rejected, since it fails a batch job that keeps a fixed backlog and loses nothing today. For the same reason
shedding ends after 30 s, and a surge that ends in the few seconds before it begins again takes the old 5 s to clear.

## Limits in release 0.2.0

A node grants each upload above 1 MiB up to 8 chunks at a time, and 72 MiB to all uploads together. The others wait in their clients and take turns.
A grant expires after 3 s without a request, and the upload after 60 s. While uploads delay small writes, the node slows them, but not below 50 MiB/s.

In the client, a download grows from 64 KiB to 8 MiB in flight.
Transfers wait for these limits of each thread, so chunks take at most 192 MiB of direct memory. Blobs up to 64 MiB have half of the first three.

| What | Limit |
|---|---|
| Uploads to one node | 64 MiB, counting each as 4 to 8 MiB |
| Uploads; downloads to arrays and files | 64 each, with one chunk each |
| Sources being hashed | 16 |
| Further chunks | 48, and 7 for one transfer |
| Arrays above 1 MiB | A quarter of the heap ÷ `threadCount`, or one larger array |
