# The peak rate of small writes

## Problem

4 KiB PUT ran at 74,800 a second, 7.8 times Ceph's rate against a target of 8. It cost 128 µs of server CPU, and the servers used only
9.6 of their 12 cores. All figures here are from `bench micro put --nodes 10 --racks 10 --concurrency 1024 --server-cpus 0-11` on
32-vCPU guests without other work, in runs of 2.5 s.

## Roofline

| Limit | For one PUT | PUT/s |
|---|---|---|
| The one disk at its high rate, 1,800 MB/s | 3 records of 4,160 bytes | 144,000 |
| The disk at its low rate, 450 MB/s | The same | 36,000 |
| 12 cores | 8.4 µs of SHA-256, and about 10 of copies and checksums | 650,000 |

So the disk is the limit, and the rate was half of it.

## Profile

`perf record -e cpu-clock -g` on the servers' CPUs, at 74,000 PUT/s:

| Part | Cores | µs for one PUT |
|---|---|---|
| **The kernel's copy into the page cache** | 3.4 | 46 |
| The rest of `pwrite` | 0.45 | 6 |
| `fdatasync` | 0.2 | 2 |
| Headers, checksums and the copy to the native buffer | 0.4 | 5 |
| Sockets | 1.2 | 16 |
| SHA-256 | 0.65 | 9 |
| Completing a batch: the index and the responses | 0.65 | 9 |
| The compilers | 0.8 | 10 |
| Decoding, admission, sync, the ledger and the rest | 2.1 | 28 |

The device got 1.03 bytes for each byte of the records, in 0.09 requests and 0.018 flushes for each PUT. All processes together
switched context 1.8 times for each.

The first guesses were syncs, wake-ups and write amplification. **All three were wrong.** Copying 12 KiB should take 2 µs. The rest
is the host backing each page of the guest at its first use. A new guest has 125 GiB of such pages, and the page cache takes a new one
for each copy. The commit thread waits for that, which is also why cores were idle. Ceph writes with direct I/O, and does not pay it.

## Options

Three runs each, alternating.

| Memory | Variant | PUT/s | Server CPU (µs) |
|---|---|---|---|
| Never used | Page cache | 59,900; 67,800; 70,800 | 192; 164; 159 |
| Never used | Direct I/O for batches above 64 KiB | 107,000; 109,700; 93,800 | 100; 99; 118 |
| Used before | Page cache | 108,200; 102,400; 100,000 | 100; 111; 113 |
| Used before | Direct I/O | 105,500; 105,000; 101,800 | 107; 106; 105 |
| Used before, concurrency 4,096 | Page cache | 139,700; 141,200; 146,000 | 82; 81; 78 |
| The same | Without `sync_file_range` (storage-layout.md) | 148,000; 149,300; 151,000 | 78; 78; 76 |

The last row writes 1,900 MB/s, which is the disk's limit. Three more variants had two runs each, on a guest where they reached
119,000 to 129,000 like direct I/O: batches of 128 instead of 48 (its first run had 108,600), loops that are not pinned, and 6 nodes.

## Choice

Small blobs stay buffered. Direct I/O gains only until a machine has used its memory once, and it always costs the readers of recent
blobs: under the short churn of own-gains.md, the nodes used 12% more CPU, and the worst GET p99 was 7.0 to 7.9 ms instead of 5.5.
Commit `cdb73e5` has that variant. Benchmarks now touch the guest's memory first, for every store, and docs/performance.md reports the rate
on a new guest too.

The disk's share of churn goodput cannot be cut here either. At 450,000 ops/s, the three copies of the new blobs alone are 380 MB/s of
random bytes. The repairs come on top, and the low rate is 410 to 500.
