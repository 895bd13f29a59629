# Large blobs and the page cache

## Problem

A 512 MiB file took 6.4 s to put and 4.4 s to get, and a 1 MiB GET cost several milliseconds of server CPU. One core hashes
1 MiB in about 0.8 ms, which a PUT pays three times on the servers and a GET once on the client. All else is copying.

Unless a row says otherwise, figures are from `bench micro --size 1MiB --concurrency 32 --server-cpus 0-11` with 6 nodes on an
idle 32-vCPU guest. The variants alternated, and differed only in the change named. Runs were 3 to 4 s after 5 to 6 s of
warm-up, so the JIT compiler still used about 1.5 cores.

## Frames

A frame with a 1 MiB chunk is a little larger than 1 MiB, so its buffer grew to 2 MiB, which Netty does not pool. The receiver
grew its buffer too, read by read. Now the sender keeps the array and copies 256 KiB at a time when the socket has room, and
the receiver chains its reads.

| | Before | After |
|---|---|---|
| GET/s | 3,162; 2,878; 2,845 | 4,148; 4,364; 4,260 |
| Server CPU per GET (ms) | 2.7; 3.1; 3.1 | 2.0; 1.9; 1.9 |
| Server CPU per PUT (ms) | 13.4; 13.7; 13.9 | 11.8; 11.3; 11.6 |

## Direct writes

Appends of 4 MiB, each with an `fdatasync`, from one process on a busy machine, two runs:

| Method | CPU per MiB (ms) | MB/s |
|---|---|---|
| Page cache | 2.57; 2.39 | 254; 267 |
| `RWF_DONTCACHE` | 0.69; 0.75 | 392; 182 |
| `O_DIRECT` | 0.14; 0.12 | 841; 1,076 |

Most of the first row is this guest's cost of touching a new page; with recycled pages, `dd` needed 0.4 ms. `RWF_DONTCACHE`
would have been one flag, and was the first guess.

| | Page cache | `O_DIRECT` |
|---|---|---|
| Server CPU per PUT (ms) | 30.8; 24.9; 17.4 | 11.8; 11.3; 11.6 |
| PUT/s | 340; 332; 374 | 323; 452; 317 |

The rate did not change, since the disk limits it. The cost is that the first read of a new large blob goes to the device, as do
the reads of a drain. Small blobs stay buffered, because they are often read right after their write.

## Smaller changes

- Reading a cached chunk in pieces of 132 KiB keeps the native buffer in the CPU's cache. A prototype raised GET/s from 2,844
  and 2,862 to 3,183 and 3,273 on a busy machine (two runs each).
- Transparent huge pages for the heap gave 3,352 and 2,983 in the same series, which is within the noise.
- A one-chunk read is no longer copied into a second array, the three uploads share the chunks that they read, and one hash task
  takes up to three chunks. Their own gains were not measured, and later code replaced them (own-gains.md).

## Against the `baseline` tag

Alternating runs of `bench micro get put stream --size 1MiB --concurrency 32 --preload 300 --warmup 5 --duration 3 --max-write 1GiB`
at a load average of about 90, so only the ratios count. The stream is 1 GiB.

| | `baseline` | `2d58f4c` |
|---|---|---|
| GET/s | 2,007; 1,845; 1,829 | 2,558; 2,561; 2,383 |
| PUT/s | 378; 385; 381 | 326; 318; 318 |
| Server CPU per PUT (ms) | 22.8; 20.4; 22.7 | 21.6; 20.5; 21.8 |
| Upload (MB/s) | 159; 157; 142 | 276; 221; 276 |
| Download (MB/s) | 355; 403; 385 | 513; 355; 468 |

PUT/s is 16% worse here, and its CPU gain does not show. The warm-up ended after 1,000 PUTs, so compilation dominates the CPU. The likely
cause of the lower rate is that a direct write waits for the device after each 2 MiB, where the page cache overlapped the copy with
the transfer, and this disk was busy with other work. Two buffers in flight would restore the overlap; that is not built.

## From the page cache to the socket

A GET still copied its content four times on the node, and the node's loop spent 0.95 ms on each MiB. The runs from here on
have 64 operations in flight and 6 to 10 s of warm-up. SeaweedFS served 10,300 to 10,730 GET/s on the same guests, at 1.03 to 1.07 ms.

The first roofline was a C program with one sender and one receiver. The sender needed 0.38 ms for each MiB with `pread` and `write`,
and 0.45 ms with `sendfile`. So pooled direct buffers came first, and were expected to be enough. **That was wrong**: one pair of
cores does not saturate the memory, and 32 do. Under load the same two copies took 0.6 ms, and 12 nodes were no faster than 6.

| Variant | GET/s | Server CPU (ms) |
|---|---|---|
| Four copies (`eb3d349`), alternating with the next | 4,787; 5,363; 5,479 | 1.56; 1.50; 1.49 |
| Pooled buffers (`df91166`) | 5,934; 5,932; 6,050 | 1.29; 1.36; 1.38 |
| Pooled buffers, on another guest, like all rows below | 5,992; 6,266; 6,249 | 1.44; 1.35; 1.32 |
| With `SO_RCVLOWAT` | 6,248; 6,285; 6,281 | 1.39; 1.35; 1.35 |
| The same on 12 nodes | 6,279; 6,276; 6,164 | 1.69; 1.67; 1.66 |
| `sendfile` and `SO_RCVLOWAT` | 8,366; 8,351; 8,996 | 0.87; 0.83; 0.81 |
| The same on 12 nodes | 9,169; 8,980; 9,039 | 0.99; 1.01; 1.01 |

`sendfile` hands over 64 KiB at a time. The receiver kept up and slept after each, and 23% of the servers' samples were its
wake-ups. `SO_RCVLOWAT`, set to what the frame still lacks, halved that share. In alternating runs with `sendfile`, it raised
GET/s from 5,815, 6,805 and 6,504 to 7,526, 8,168 and 7,974, and cut the CPU from 1.11 to 0.83 ms. So neither change gains much alone.

`sendfile` had been rejected because reclamation can punch a hole in pages that a socket still refers to, which a range read
would not notice. No lock can prevent that, since the kernel keeps the pages until the receiver has read them. So the record's
CRC32C now travels with the bytes. The node still verifies it first, in pieces that fit the CPU's cache, so that damage is
reported as before and the loop finds the pages in memory. Sending from other threads was not built for reads: the loops are two
thirds busy.

The limit is now the generator. It needs 1.8 to 2.0 ms for a GET on 20 cores, where SeaweedFS's client needs 0.8. Of its samples,
30% were SHA-256, which the peers' clients do not compute, 16% the comparison of the content, 11% the socket's copy, 9% the new
array and 6% the CRC32C. With 128 or 256 operations in flight it used 17 to 18 cores, for 8,300 to 9,000 GET/s.

## From the socket to the disk

A received MiB was copied to an array that lived until its batch was durable, long enough to be promoted. The heap grew and
shrank, and in one profile 27% of the servers' samples cleared pages. Now the content stays in the socket's buffers. With the data
in memory and 32 operations in flight, alternating; the first pair also paid for memory that the guest had never touched:

| | Array | Socket buffers |
|---|---|---|
| PUT/s | 315; 912; 1,056 | 599; 1,098; 1,155 |
| Server CPU per PUT (ms) | 25.1; 11.5; 10.4 | 15.7; 10.1; 9.4 |
| p99 (ms) | 440; 154; 98 | 111; 80; 88 |

In the same profile the read threads were busy, although no client read: sync was fetching third copies, probably ones still on their way.
A node now leaves a blob
alone for 2 s after it has asked a client for the content. **That showed no gain** on a saturated disk: 10.4, 9.5 and 12.1 ms
for a PUT without it, and 10.4, 9.8 and 11.2 with it. The bytes that it saves were not counted. It stays, since it extends to medium blobs
what chunked uploads already had. With the disk at its high rate, it later showed about 6% (own-gains.md).

In a profile at 10.8 ms for a PUT on the disk, SHA-256 took 2.0 ms, the sockets' copy 1.0, the copies in user space 0.7 and the
CRC32C 0.5. These 4.2 ms are already about half of Ceph's whole cost. The JVM, mostly its compiler, took 1.8, and the interpreter 0.7:
at a few hundred requests a second, a node's code stays cold for longer than the disk's write cache lasts. The rest is other Java
code and the kernel. Only fewer hashes would reach the target, and a replica that trusts another's hash can acknowledge wrong bytes.

## Streams

The hashing thread waited for the loop between two tasks. It now takes its chunks from a queue. Together with the pooled buffers,
a 4 GiB download from memory rose from 897, 1,002 and 1,046 MB/s to 1,326, 1,419 and 1,358. The JDK hashes about 1,450.

An upload was bound by the client's loop, which copied and sent each chunk three times. Each replica's chunks now leave from a socket
thread. In alternating uploads of 2 GiB to memory, that raised 225, 507 and 519 MB/s to 652, 684 and 680.

The first uploads to memory reached only 200 to 390 MB/s, and looked like a regression of the new code. The writers spent their time on
pages that the guest had never touched; the rates above are with recycled pages. A handler with its own executor in Netty's pipeline was
the first form of the socket threads, and threw at shutdown, when one of its two threads had ended.

## The disk's two rates

The disk was thought to have a token bucket. But `dd` rewrote the same 2 GB sixteen times at 1,450 to 2,020 MB/s, while rounds of 2 GB
to new files gave 3,010, 2,552, 2,089, 2,186, 2,175, 2,035, 934, 445, 924 and 1,891. That fits a write cache of the host, of about 12 GB,
which empties at about 400 MB/s; the host could not be inspected. `bench micro --idle` lets it empty before each run.

## One home replica for each blob

When reads go to any of three replicas, three nodes cache each blob. Now the digest selects a home replica. A client spreads only
the blobs that it has read within its last 1,000 reads or so, and leaves a home that has far more pending reads than another member.

250,000 blobs of 4 KiB in a memory cgroup that left 250 MiB of page cache for all six nodes, on a busy machine. Misses are the
bytes that the processes read from the device, over the 8 KiB of a miss; two runs each.

| Misses per GET | Any replica | Home replica |
|---|---|---|
| Uniform reads | 0.93; 0.92 | 0.91; 0.90 |
| Zipf 0.99 | 0.28; 0.27 | 0.24; 0.24 |

The expected result for uniform reads was 0.75. The likely reason for the difference is that a record spans two pages, which it shares
with blobs of other homes, so a cached 4 KiB blob takes 8 KiB. Larger blobs should gain nearly the whole factor of three; that
was not measured.
