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
  takes up to three chunks. Their own gains were not measured.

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

## What remains in a GET

Of the servers' samples, 50% were in the kernel (two copies, and wake-ups at 9%), 27% in compiled code (two copies and the
CRC32C), 16% in the JVM (mostly the compiler) and 5% in zeroing arrays. A node's one loop spends about 0.95 ms on each MiB that
it sends, so 6 nodes cannot exceed about 6,300 GET/s, however many cores they have.

`sendfile` would remove all four copies. It was not built: the checksum must be verified before the bytes leave, and compaction
may punch a hole in a range while the socket still refers to its pages. A range read has no SHA-256 to catch that. Pooled direct
buffers from the disk to the socket are the safer next step, with the bulk connections on a loop of their own.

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
