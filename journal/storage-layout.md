# Storage layout

## Problem

A node takes up to 25,000 durable appends/s of mean 3 KB, holds 15 million blobs in at most 64 bytes of memory each, and
must serve 10 s after a crash. It also keeps a digest log per partition, whose positions peers use as cursors.

All times below come from `StoreBenchmark` on a 32-vCPU guest that other work kept at a load average of 20 to 100.
The [store benchmark](#store-benchmark) has the latest figures. Options without numbers were rejected on paper and not built.

## Blobs

| Option | Verdict |
|---|---|
| A file per blob | An inode, an fsync and a directory sync per 3 KB. |
| A log per partition | A node has 200 to 4,000 partitions, so a batch would sync nearly one file per blob. |
| Segments shared by all partitions, a file per blob above 1 MiB | Chosen: one write and one sync per batch. Releases cost more; see space-reclamation.md. |

A large blob's file name holds its whole index entry. A reference record in a segment would need two ordered syncs per
commit, and a sweep for orphans.

Buffered writes at first started the writeback of each 512 KiB with `sync_file_range`, so that the device would work while the
next part was copied. Timed alone, that was a loss, and it is removed: it doubled the requests to the device, and 4 KiB PUTs at a
concurrency of 4,096 ran at 139,700, 141,200 and 146,000 a second with it, and 148,000, 149,300 and 151,000 without.

Segments grow as they are written, so each `fdatasync` also commits the file system's metadata. Writing zeros ahead would
avoid that, and double the bytes written. It is the first thing to try for the append p99, which missed 25 ms with 12 stores
on the loaded machine: 45 ms at best at 10,000 appends/s each. At a tenth of that rate it was 86 ms (load average 80), so
most of it is contention from other work. It needs measuring on a quiet machine.

## Index

| Option | Bytes per blob |
|---|---|
| Open addressing with 48-byte slots, and a separate log of 4-byte references | 68 to 132, by the table's load (computed) |
| The log is the entry array, and the table has 4-byte slots | 58.4 (measured at 15 million) |

The table is rebuilt from the log, so growth is incremental without any migration state. Doubling would peak at 64 bytes
while both tables exist, in all partitions at once; growing by half peaks at 61. Pages of one size avoid both the copying
and the fragmentation of growing thousands of arrays.

| Recovery of 15 million blobs, cold cache | Seconds (load average) |
|---|---|
| One thread | 12.8 (25), 13.1 (57) |
| Partitions built in parallel | 9.5 (90) |

The profile of the first had 80% of its samples in building the partitions, mostly at memory accesses. Reading the summaries
is still serial.

## Reads

`mmap` would save a system call, but a page fault blocks the loop, and Java cannot test for residency without a race.
`preadv2(RWF_NOWAIT)` fails instead. A hot read of mean 3 KB took 2.9 µs with its allocation, checksum and the benchmark's
comparison, against an aim of 1 to 2. With readahead off, a miss reads 6.8 KB: the pages that the record touches.

## Cursors and lost blobs

A cursor must not survive a blob that it passed. Handling each kind of damage separately would miss some, so the checkpoint
stores one hash of each partition's sequences, and recovery compares it.

The first version only dropped the node's own cursors on a mismatch. The crash model then failed at seed 445 with damage
enabled: after a restart, a blob was listed behind a position that a peer already held. Two faults can do that, if one hides a
record and a later scan finds it again. A mismatch now also renews the partition's log positions.
`DamageTest.renewsPositionsWhenLostRecordReappears` has the case. After the fix, 15,000 seeds passed with damage and 15,000
without.

The checkpoint is two files that are overwritten in turn. A temporary file and a rename would need free space just when a
full disk must record a release, and would leave one copy.

## The index's memory limit

The index is off-heap, so nothing bounded it. Refusing writes at a limit would not tell the planner in advance, and a node would
alternate between full and empty around it. So from 85% of the limit, the store reports the free space that its index has room for at the
present mean blob size. The ledger's reserve and its hysteresis for full nodes then apply unchanged.

## Store benchmark

To measure the disk of an existing `DIRECTORY`, with JDK 25:

```sh
mvn -q -pl store -am test-compile org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath -Dmdep.outputFile=target/classpath
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -Xmx1g \
  -cp "store/target/classes:store/target/test-classes:$(cat store/target/classpath)" \
  io.epochstore.store.StoreBenchmark DIRECTORY read duplicate:3000 bulk stream scale:15000000 append:12:10000
```

The machine was a KVM guest with 32 AMD EPYC vCPUs and ext4 on a virtio disk. Other work shared both, at a load average of
20 to 100, so the times are pessimistic and vary widely. The table has every run.

| Benchmark | Measures | Result |
|---|---|---|
| `read` | Cached read of mean 3 KB, with its comparison: 1,000 hot blobs; 600,000 blobs | 2.9 to 3.1 µs; 5.2 to 6.5 µs |
| `read` | Uncached reads, 64 in flight | 25,000 to 34,000/s, 6.8 KB from the device each |
| `duplicate:3000`, `duplicate:1048576` | Append of a cached blob that is already stored | 5.0, 5.1, 5.2 µs; 205, 214, 243 µs with 32 in flight |
| `bulk` | 1 MiB appends, against `dd` with direct I/O | 857 of 930, 643 of 565, 1,007 of 964 MiB/s |
| `stream` | One 4 GiB upload, against one core's SHA-256 | 707 of 1,178, 462 of 752, 914 of 1,032 MiB/s |
| `scale:15000000` | Index memory; recovery with a cold cache | 58 to 59 bytes per blob; 9.5 s |
| `append:1:25000` | p99 of one store at 25,000 appends/s of mean 3 KB | 21, 22, 228 ms |
| `append:12:10000` | p99 of 12 stores on one disk at 10,000/s each | 45, 67, 163, 1,155 ms |

With 6 million sparse `.blob` files on default ext4, 8 AMD EPYC vCPUs and an empty page cache, a killed node serves its first GET
7 to 8 s after `cluster restart`, and took 11 to 16 s in a slow period of that guest.

## Small files and reads in release 0.2.0

Sizes are in bytes.

- **Summary:** checksum (4), segment ID (4), bytes freed by hole punching (8); then each record's digest (32), sequence number (8), size (4) and offset (4).
- **Mirrored file** (`.0` and `.1`, synced in turn): checksum (4), length (4), generation (8), value, padding. Identity and checkpoint are
  [encoded records](../docs/wire-protocol.md#encoding) after a version byte. In a checkpoint, `0xff` precedes that byte; version 1 has neither.
- **Commit range:** first sequence number (8), the one after the last (8), checksum (4).

Hot blobs of up to 64 KiB are served from a cache of up to 32 MiB on the heap, so only the scrub finds damage to them.
Cached content above 64 KiB is sent with `sendfile`, unless TLS is on. A node verifies the checksums of each disk read, except where the Java client
verifies a large blob itself and reports a mismatch. A read-only file system still serves every blob.

Outside Linux on x86-64 or AArch64, every disk read uses a thread pool, and no holes are punched.
