# Reads in one pass

## Problem

With TLS on 4 server CPUs, uniform 1 MiB GETs ran at 1.7 times SeaweedFS's rate with the Java client, at 1.0 times over HTTPS at a replica, and at 0.7 times at any node.
The gateway hashed every download on a worker thread, which was 34% of its profile. An HTTP GET began on a request loop, was cancelled, and began again on a bulk loop.

## Design

**The loop only finds a chunk.** If `cachestat` says that it is in the page cache, the answer is a `DeferredRead`. The thread that will send the bytes completes it when its socket
has room: `preadv2` with `RWF_NOWAIT`, the tag, the frame's head, the cipher and the socket. That is a socket thread for a remote reader, and the gateway's bulk loop for a local one.
It runs the same code as the read pool, on a view of the file that fails instead of blocking. After a miss or a mismatch no byte of the frame has left, and the loop repeats the read on the pool, where SHA-256 decides.

**The first chunk decides who verifies.** The index does not know whether a large blob's file has tags. So a gateway with TLS asks for the first chunk with `trustsNode`. If that answer is verified,
it demands the same of all other chunks and hashes nothing. A replica without tags then derives its hashes, which is slow but right. Otherwise the gateway hashes the blob as before.

**Slow clients.** A client that takes 64 KiB at a time would have each chunk read and verified 16 times. `BlockTags` keeps a tag for each block in memory, from the second partial read on.

**A download moves instead of restarting.** `BlobService` has the cache of small blobs and the size branches. A request loop makes one `ReadInline`, and hands the size to the bulk loop with the connection.

Considered and not built:

- **Always demanding verified chunks.** Every blob from before version 4 would be read whole before its first byte left, which took 24 s for 5 GiB.
- **A tag check for the Java client.** It hashes the blob anyway, and the tag would add a quarter to the node's cost.
- **Closing the connection if a deferred read fails**, as a failed file range did. A corrupt tag on intact content would then have failed every read of that copy.
- **Trying the deferred read without `cachestat`.** An uncached read would start only when the socket has room, and so would not overlap with earlier responses.
- **Deleting the gateway's fingerprints.** They still spare hot blobs the hash without TLS or tags.

## Measurements

All guests had Zen 3 vCPUs. Figures are µs of server CPU time for an operation, with TLS. "Busy" means that other work kept the guest's load average at 60 to 100, and identical runs then differed by up to 40%.

**Each step by itself**, for uniform 1 MiB GETs from 3 nodes on 2 CPUs of the busy guest, in memory. The rows of one step alternated in one cluster, in runs of 1 s, unless stated.

| Step | Before | After |
|---|---|---|
| Tags instead of the gateway's hash, with deferred reads; HTTPS, consecutive clusters | 2,436; 2,555; 2,379 | 1,460; 1,725; 1,632 |
| Deferred reads alone; Java client, consecutive clusters | 1,291; 1,346; 1,118 | 1,181; 1,306; 1,167, which is no gain |
| **The chunk in the pool of huge pages**; HTTPS, a slower period | 2,304; 2,187; 2,522; 2,581; 2,389; 1,915; 1,933 | 1,624; 1,779; 2,071; 1,788; 1,851; 1,399; 1,343 |
| ... and the ciphertext too | The cell above right | 1,885; 1,693; 2,010; 1,982; 2,162; 1,665; 1,233, which is no gain |

A first guess was that the kind of buffer does not matter, as [large-blob-cpu](large-blob-cpu.md) had found. **That was wrong for a whole MiB.** On an idle guest, the copy from the page cache
into a buffer of Netty's pool was 31% of a native read, and one reused huge page lowered the median from 1,855 to 1,388. In C, the destination's alignment made no difference.

Variants without a clear gain, as medians of five runs against 1,321 over HTTPS and 1,467 natively:

| Variant | HTTPS | Java client |
|---|---|---|
| No `yieldCpu` | 1,331 | 1,409 |
| One send for the MiB; natively, one for each piece | 1,297 | 1,344 |
| Pieces of 128 KiB; of 512 KiB | 1,338; 1,238 | 1,619, sent singly; 1,506 |
| No cache of hot chunks | 1,221 | |
| No tag check, as the bound of a faster GMAC | 1,122 | |

A faster GMAC needs a newer OpenSSL on the machine: neither tcnative nor ACCP exports its own. Computing the tag of each 128 KiB right after its read saved 45 to 95 µs in C, and is not built.

**Two faults that only profiles showed.** One of six bulk connections stayed on the replica's loop, which then sent whole chunks. The likely cause is that TLS passed its hello in two buffers,
and `LaneRouter` looked only at the first. And the local transport dropped `isVerified` from a read that had missed the page cache, so the gateway still hashed it.

**Other reads over HTTPS**, at a replica, without the compilers' time. The old and the new version ran side by side on 2 busy CPUs each, with the same JVM options and the client on the same CPUs.

| Read | Before | After |
|---|---|---|
| 100 KiB | 408; 425; 392 | 275; 267; 300 |
| 1 MiB | 1,833; 1,833; 1,667 | 1,400; 1,233; 1,367 |
| 1 MiB that misses the page cache | 2,400; 2,333; 2,367 | 2,033; 1,933; 1,867 |
| 10 MiB, for each MiB; the first run misses the cache | 2,500; 2,050; 1,800 | 1,950; 1,250; 950 |
| 256 MiB, likewise | 2,148; 2,031; 1,797 | 1,406; 1,289; 977 |
| A random range of 4 KiB in that blob, likewise | 1,867; 667; 467 | 1,500; 500; 467 |
| A random range of 1 MiB | 1,467; 1,333; 1,400 | 1,067; 1,133; 1,133 |
| 10 MiB to each of 20 clients at up to 1.3 MB/s, for each MiB | 7,150 | 6,550 |

## Where the time goes

Percent of the servers' samples, with 6 nodes on 4 CPUs, before the pool of huge pages and the bulk decryption. Two clusters ran at once on the idle guest, so the totals are higher than one alone would have.
SeaweedFS ran alone there, and needed 1,580 µs for a GET and 295 to 346 for the mix.

| Part | Java client | HTTPS at a replica | HTTPS at any node | HTTPS, 4 KiB mix |
|---|---|---|---|---|
| Reading the page cache | 34 | 27 | 17 | |
| The tag | | 10 | 6 | |
| Encrypting; decrypting | 24; 1 | 16; 1 | 18; 7 | 6; 4 |
| Sending; receiving | 18; 0 | 16; 0 | 15; 7 | 16; 3 |
| Compilers | 3 | 9 | 6 | 10 |
| All Java code, also within the rows above | 18 | 18 | 21 | 41 |
| Total, µs | 1,855 | 2,213 | 2,732 | 141 |

On the busy guest, C needs 110 to 300 µs to read a MiB from the page cache, and about 200 for its tag. [Earlier figures](large-blob-cpu.md) give 150 for the cipher and 200 for the socket.
So the floor on this CPU is about 480 natively and 680 at a replica, where 2.5 and 2 times SeaweedFS's rate permit 645 and 810.
Beyond that floor are BoringSSL's copy of each record, and code that runs once for each GET. That is cold in the CPU's caches, and takes about half a minute to be fully compiled.

## Small HTTPS requests

Five times the peer's rate permits 65 µs, and is **missed**. The profile is flat: no Java method has over 1.1%. The gateways have 50%, the replicas with their commits 31%, the compilers 10% and the ledger 6%.
Sending alone is 23 µs, of which 10 wake the client. The cache of small blobs is now asked before any client object exists, and a miss needs no window or sink; neither change was timed alone.

Twelve loops share 4 CPUs, so the designs that were tried give each loop longer turns. They alternated in one cluster on the idle guest, while it was still compiling:

| Design | Runs |
|---|---|
| Unchanged | 167; 204; 141; 140 |
| Time slices of 3 ms instead of 300 µs | 214; 169; 146; 122 |
| `SCHED_BATCH`, with which a loop that wakes preempts none | 199; 150; 118; 120 |
| The replicas poll once a millisecond | 209; 174; 144; 151 |
| The gateways do too | 197; 151; 145; 113 |
| Both poll every 3 ms | 151; 123; 122; 109 |

The best two gain about a seventh, and neither is used: one gives up the preemption that [keeps small requests fast beside transfers](http-overload.md), and the other adds up to 6 ms to a request.

## Choosing a replica

`GET /v1/placement` gives a client the replicas of every partition, and `?redirect=true` serves one that cannot keep a table. Both were documented already, and nothing was added.

## What remains

The final version has not run on an idle guest. On the busy one, on 2 CPUs, without the ahead-of-time cache and alternating with SeaweedFS, which needed 1,419 to 1,984 µs in twelve runs:

| Load | µs | SeaweedFS's median cost, as a multiple | Target for the rate |
|---|---|---|---|
| Java client, which was the limit on its 2 CPUs | 1,495; 1,406; 1,391 | 1.2 | 2.5 |
| HTTPS at a replica | 1,214; 1,101; 1,166 | 1.5 | 2 |
| HTTPS at any of 6 nodes; the peer had 3 | 2,638; 2,570; 2,573 | 0.7 | 1.3 |

**All three targets are missed there.** The native read does less work than the HTTPS one and yet costs more, which is not explained. Its socket threads have 75% of the samples, and hold a MiB
of ciphertext besides the chunk, where the HTTP writer holds 256 KiB. [A later entry](large-blob-floor.md) measures the floor, and tries pieces that stay in the CPU's cache.

**Small requests beside downloads may have become slower.** In `bench overload bulk --protocol http`, the old version's GET p99 rose from 2.4 to 4.0 ms in one run. The new one's rose from 3.8 to 9.9 and from 4.3 to 22.7,
in runs that other work disturbed, and as much beside uploads. It needs an idle guest. A bulk loop now reads and verifies a whole chunk between two calls of `yieldCpu`.

Beside 400 slow clients no operation failed, and a node's peak RSS differed from the old version's by +52 MiB over HTTPS and -11 MiB natively, in one run each.
`large.json` with TLS, scaled down to 5 nodes and 100 ops/s on 3 busy CPUs, had no wrong or failed operation over either protocol, and exceeded its latency limits during the drain and the addition.
