# The cost of HTTP reads

## Problem

A 1 MiB GET over HTTP ran at a quarter of SeaweedFS's rate. In a profile, SHA-256 and its hand-off took 32%, and the copy into the socket 18%.

## Method

`bench micro` with 6 nodes, on KVM guests with 8 AMD EPYC vCPUs whose host was busy: `d3e4115` cost 1.2 to 1.5 times what it does on an idle
one. Each cell has three consecutive runs in one cluster. Variants did not alternate, and identical builds differed by 20%.

## 1 MiB GET

4 server CPUs, 32 reads in flight, Zipf 0.99 over 500 blobs, no TLS. Server µs an operation:

| Guest, warm-up | Variant | Any node | At a replica |
|---|---|---|---|
| A, 15 s | `d3e4115` | 4,181; 4,119; 3,906 | |
| | Before these changes | 2,692; 3,077; 2,835 | |
| | Hash once, then compare checksums | 1,618; 1,853; 1,865 | 1,030; 1,005; 916 |
| | Also hot chunks in direct buffers | 2,232; 1,840; 1,611 | 1,109; 1,084; 957 |
| B, 25 s | `d3e4115` | 3,350; 3,520; 3,358 | |
| | **Hash once, hot chunks in memory files** | 995; 1,014; 1,000 | 784; 784; 746 |
| | The same, uniform over 2,000 blobs | 1,774; 1,540; 1,493 | |

**Hash once.** A node hashes the first download of a blob, and remembers a 64-bit fingerprint (CRC32C and CRC32) of up to 65,536 blobs.
Relying on the stored CRC32C alone would also speed up first reads. It was rejected, because it passes content that was wrong before its
checksum was computed. A blob that a node serves only once therefore gains nothing, and pays about 0.1 ms for the fingerprint.

**No `sendfile` from the store.** A socket refers to the file's pages until its peer has read them, and reclamation can zero them after any check.
A native client detects that, and an HTTP client cannot.

**A wrong guess** was that a cache in direct buffers would help by saving the hop. It gained nothing: allocating, zeroing and filling the
socket's pages took over half of the time. A memory file that is written once permits `sendfile`, and its fingerprint is computed once.
That call is now 53% of a read at a replica, or about 410 µs, which is the floor on this guest. Most of the rest is reads that miss the cache.

## 4 KiB mix

6 server CPUs, after 40 to 60 s of warm-up. Server µs an operation:

| Variant | 256 in flight | 1,024 in flight |
|---|---|---|
| `d3e4115` | 91; 89; 90 | 92; 83; 91 |
| Before these changes | 101; 107; 105 | 85; 80; 84 |
| The gateway caches small blobs | 97; 112; 100, of which the compiler took 15% | |
| **The same, and the replica polls once a millisecond** | | 76; 89; 80 |

Half of `d3e4115`'s cost is missed, and the cache's own gain is within the noise. In the last profile, the response's write takes 16%,
other sends 7%, receiving and polling 10%, and the replica with its commits 43%. That is 60 µs before any parsing or routing. Periodic polling of the
gateway's loop, and running it on the replica's thread, were not tried.

`churn.json` over HTTPS at 22,500 ops/s, with its 18 servers on 6 CPUs, saturated them at 16,800 ops/s in one run, without a wrong answer or a
lost blob. The generator needed 55 µs an operation. Both are far from 180,000 ops/s on 16 cores.

On 4 of 32 idle vCPUs with 1,024 in flight, the mix cost 89, 83 and 90 µs with the gateway's cache of small blobs, and 92, 88 and 80 without. So that cache still shows no gain.
