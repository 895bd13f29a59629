# Figures that the manual no longer gives

These sections of docs/performance.md were replaced by runs of later code. Figures without a commit are from `0ddd084`, and a † marks runs in which
the host withheld more than 1.5 CPUs. On the slow guest, SeaweedFS needs twice the CPU time for a small blob. The comparison on 12 cores was partly limited by the generators.

## Churn goodput

**The target of 450,000 ops/s is missed.** 315,000 ops/s are served without a wrong answer or a failed operation, but over the latency limits of 10 and 25 ms.
135,000 ops/s meet them in most runs.

```sh
bin/epochstore bench workloads/churn.json --rate-scale 0.7 --server-cpus 0-15 --plot latency.svg    # or 0.3, 1
```

| Ops/s | Runs within the limits | Worst window GET p99 (ms) | PUT p99 (ms) | Slowest (ms) | Server CPU (µs/op) | Failed operations |
|---|---|---|---|---|---|---|
| 135,000 | 2 of 3 | 14.4; 8.4; 5.7 | 42; 23; 18 | 232; 72; 59 | 85; 84; 78 | 0 |
| 315,000 | 0 of 3 | 7.0; 23; 15 | 156; 58; 91 | 226; 174; 152 | 40; 45; 43 | 0 |

These runs are of release 0.2.0 without `poll_interval` and the backoff of repair, on a fresh guest without the idle time and the memory preparation above. At 450,000 ops/s, three copies of the new blobs and the
repairs write 400 to 600 MB/s, which is the low rate of the one disk that all nodes share.

![Latency through the churn](churn-latency.svg)

The plot is of release 0.1.0 at 315,000 ops/s.

## Against Ceph and SeaweedFS

All three stores ran on one guest, one after the other, and Epochstore was at `0b64f0c`. Each cell has three consecutive runs of up to 3 s, and no
run had an error. The rows marked ‡ are from `0ddd084` on another guest.

Each store had 3 copies and CPUs 0 to 11, with its control processes, and its load generator had the other 20. The loop is closed.
Reads are Zipf 0.99 over 100,000 or 500 cached blobs, and every byte is compared. The mix is 1 PUT to 8 GETs.

- **Epochstore:** 10 nodes, or 6 for HTTP and 1 MiB PUT, with the concurrency of the commands below. Concurrent reads of one hot
  digest by one client instance share a request. Each node's event loop is pinned to a CPU; the peers' threads are not.
- **Ceph 16.2.15:** 6 BlueStore OSDs on preallocated files, 128 placement groups, librados. It syncs every copy.
- **SeaweedFS 4.18:** 6 volume servers, replication `002`, batched assigns, `fsync=true`. It syncs only one of the three copies.

The peers ran at the best of three concurrencies (128 to 1,024 at 4 KiB, 16 to 128 at 1 MiB), and that search was their warm-up. On
another guest, Ceph was slower at 4,096 than at 1,024. Their generator is a separate Go program that is not in this repository.

```sh
micro="bin/epochstore bench micro --server-cpus 0-11 --duration 3"
$micro get --nodes 10 --racks 10 --concurrency 1024 --warmup 6
$micro mix put --nodes 10 --racks 10 --concurrency 1024 --warmup 6 --idle 8
$micro put --nodes 10 --racks 10 --concurrency 1024 --preload 1000 --warmup 4 --idle 12
$micro mix --protocol http --concurrency 1024 --warmup 10
$micro get --size 1MiB --nodes 10 --racks 10 --concurrency 64 --warmup 10
$micro put --size 1MiB --concurrency 32 --preload 10 --warmup 4 --max-write 1200MiB --idle 10
```

| Operations/s | Epochstore | Ceph | SeaweedFS |
|---|---|---|---|
| 4 KiB GET | 1,444,100; 1,473,200; 1,450,700 | 120,700; 121,500; 126,700 | 103,200; 106,000; 102,800 |
| 4 KiB mix | 711,100; 692,200; 645,400 | 50,900; 51,700; 53,600 | 47,700; 45,200; 47,700 |
| 4 KiB mix over HTTP‡, and the peers' mix on that guest | 123,500; 119,600; 116,000† | 56,900; 55,900; 56,900 | 42,700; 45,000; 46,000 |
| 4 KiB PUT, right after the mix | 32,900; 31,800; 33,100 | 12,150; 11,730; 11,760 | 15,440; 15,520; 15,520 |
| 4 KiB PUT, 12 s of idle time before each run | 114,400; 106,900; 66,200 | | |
| 4 KiB PUT, memory never used before‡ | 70,300; 71,200; 72,700 | | |
| 1 MiB GET | 9,870; 9,580; 9,840 | 7,820†; 7,800; 8,000 | 10,110; 10,230; 10,650 |
| 1 MiB PUT | 380†; 505; 638 | 667; 635; 367 | 1,287; 1,194; 689 |

| Server CPU per operation, median (µs) | Epochstore | Ceph | SeaweedFS |
|---|---|---|---|
| 4 KiB GET | 7.1 | 83 | 105 |
| 4 KiB mix; over HTTP, with the gateway‡ | 16; 74 | 206 | 218 |
| 4 KiB PUT, right after the mix; after idle time | 76; 74 | 905 | 685 |
| 1 MiB GET | 898 | 1,151 | 1,066 |
| 1 MiB PUT | 8,442 | 8,217 and 8,858; the third reading was invalid | 8,142 |

| Target | Result | Cause or note |
|---|---|---|
| 4 KiB GET: 8 times the best peer | Met: 11.9 times | |
| 4 KiB mix: 8 times the best peer | Met: 13.4 times | |
| 4 KiB PUT: 8 times Ceph | Met after idle time: 9.1 times, but 5.6 in one run. Otherwise missed: 2.8 times after the mix, 6.0 on new memory‡ | [The disk is the limit](small-writes.md): 114,400 PUT/s are 1,450 MB/s, and 32,900 are 430. New memory adds 45 µs to a PUT |
| HTTP mix: 2 times the best peer | Met: 2.1 times‡ | |
| 1 MiB GET: the best peer or better | Missed: 0.96 times | The client's CPU. The generator used 17 of its 20 cores, and the servers 9 of 12. It needs [1.7 ms for a GET](large-blobs.md#the-profile-of-a-1-mib-get), of which 0.7 is SHA-256. SeaweedFS's client computes none, and needs 0.75 ms |
| 1 MiB PUT: 85% of the disk's limit | Not shown: 1,200†, 1,600 and 2,020 MB/s, where `dd` gets 1,800 to 2,500 at the high rate | The disk's rate changed during these runs, and `dd` did not run beside them. On a steady disk it was met, with 860 PUT/s or 2,700 MB/s‡ |
| 1 MiB PUT: half of Ceph's CPU | Missed: 0.99 times | Three SHA-256 passes, the checksums, the copies and the kernel [take 5.1 ms](large-blobs.md#the-profile-of-a-1-mib-put), and 4.3 are permitted. The rest is Java code, and its compilation |

With TLS a node cannot use `sendfile`, which is worth [about a third](large-blobs.md#from-the-page-cache-to-the-socket) of the 1 MiB GET rate.

### Release 0.1.0, on the slow guest

The same commands at `6187301`, with 16 CPUs for the generators and a soak test on 4 others. Epochstore's runs lost at most 0.4 CPUs to the host, and SeaweedFS's
0.5 to 2, or over 6 in two of its 1 MiB PUT runs. Ceph's lost 5 to 15, so they are [not comparable](churn-latency.md#the-headline-figures-at-6187301). No run had an error.

| Operations/s | Epochstore | SeaweedFS | Ratio of the medians | Server CPU of each (µs) |
|---|---|---|---|---|
| 4 KiB GET | 996,300; 999,600; 1,021,900 | 52,000; 54,600; 54,400 | 18 | 8.8; 192 |
| 4 KiB mix | 332,300; 384,300; 426,900 | 24,700; 25,900; 25,200 | 15 | 31; 417 |
| 4 KiB PUT, right after the mix | 59,900; 65,200; 59,200 | 7,240; 7,520; 7,150 | 8.3 | 129; 1,511 |
| 4 KiB PUT, after idle time | 55,100; 68,500; 58,200 | | | 139 |
| 1 MiB GET | 5,150; 5,490; 5,570 | 8,120; 8,690; 8,460 | 0.65 | 1,493; 1,285 |
| 1 MiB PUT | 219; 262; 249 | 604; 422; 256 | 0.59 | 15,800; 19,400 |

In the 1 MiB GET, Epochstore's generator used 14 of its 16 CPUs, and the servers 8 of 12.

## Streams and existence checks

```sh
bin/epochstore bench micro exists --warmup 6 --duration 2 --server-cpus 0-11
bin/epochstore bench micro stream --stream-size 4GiB --preload 10 --idle 10 --server-cpus 0-11
```

The target for a stream is 70% of one core's SHA-256 rate, which `openssl speed` gives as 1,574 MB/s. The streams are from `0b64f0c`, and the
existence checks from `0ddd084`. The rows in memory have `--dir /dev/shm/bench` and no idle time.

| Measure | Runs | Result |
|---|---|---|
| Existence checks, in batches of 1,000 saved blobs (digests/s) | 6.4 million in each | Met: the target is 2 million |
| One 4 GiB download (MB/s) | 806; 768; 1,183 | Missed: 51%. The host withheld over 1 CPU in the two slow runs, and each download follows its upload on the same disk. At `0ddd084` on a steady disk it reached 80% |
| The same in memory | 1,328; 1,364; 1,359 | Met: 86% |
| One 4 GiB upload, digest known (MB/s) | 283†; 529†; 144 | Missed: 18%. Its three copies share the one disk, which permits 640 to 710 MB/s at its high rate, and 130 to 200 at its low rate |
| The same in memory | 906; 927; 885 | Missed: 58%. Each replica's hasher and writer [need 0.8 to 0.9 ms for a MiB](large-blobs.md#the-profile-of-an-upload), the target permits 0.95, and neither is busy all the time |

## Removed when the manual was shortened

Existence checks, drain and repair, hot blobs and failures, uncached data, the command line and write forwarding were measured with release 0.1.0. The rest is from before `ad677f8`.

### Churn goodput

**No run of `churn.json` below meets the p99 limits of 10 ms (GET) and 25 ms (PUT).** The host withheld CPU time in all of them, and that lengthens the tail.
No answer was wrong.

```sh
bin/epochstore bench workloads/churn.json --server-cpus 0-15 --dir /dev/shm/bench    # also --rate-scale X, --tls
bin/epochstore bench disk workloads/churn.json --moved 6GiB
```

| Storage | Ops/s | Worst window GET p99 (ms) | PUT p99 (ms) | Slowest (ms) | Server CPU (µs/op) | CPUs withheld |
|---|---|---|---|---|---|---|
| Memory, which is not durable | 450,000 | 101; 31; 51 | 144; 47; 74 | 463; 190; 231 | 31; 30; 31 | 3.7; 3.6; 2.7 |
| Memory, with TLS | 225,000 | 15.9 | 25.3 | 121 | 62 | 0.8 |
| One disk for all nodes | 180,000 | 10.5 | 25.1 | 92 | 68 | 1.0 |
| That disk alone, without Epochstore | The writes of 450,000 | | 418 | | | 0 |

In the first run the generator shed some operations, and one event missed the settle timeout. No operation failed in the others.
Over HTTPS, 16 cores are saturated at about 87,000 ops/s of this workload. The [journal](churn-in-memory.md#on-32-cores) has the profile of the slow seconds.

### Cost of verification and leases

Medians of three alternating runs of `workloads/misses.json`, `duplicates-small.json` and `duplicates-large.json`, with `--server-cpus 0-15` and cached blobs.
They compare release 0.1.0 with the same data path under the present [protocol](../docs/protocol.md).

| Measure | Without | With |
|---|---|---|
| Server CPU for a miss (µs) | 54.7 | 56.6 |
| Server CPU for a duplicate PUT of 4 KiB (µs) | 167 | 197 |
| Median latency of a duplicate PUT of 16 MiB (ms) | 1.8 | 23.7 |

### Streams and existence checks

```sh
bin/epochstore bench micro stream --stream-size 4GiB --preload 10 --server-cpus 0-11 --dir /dev/shm/bench
bin/epochstore bench micro exists --warmup 6 --duration 2 --server-cpus 0-11
```

| Measure | Runs | Limit |
|---|---|---|
| One 4 GiB download from memory (MB/s) | 1,249; 1,291; 1,316 | One core's SHA-256 rate, about 1,570 |
| One 4 GiB upload to memory, digest known (MB/s) | 869; 894; 899 | Each replica's [hasher and writer](large-blobs.md#the-profile-of-an-upload). On the one disk, its three copies permit at most 710 |
| Existence checks, in batches of 1,000 saved blobs (digests/s) | 6.4 million in each | |

### Drain and repair on an idle cluster

```sh
bin/epochstore bench micro drain repair --nodes 12 --racks 12 --size 1MiB --preload 8000 --set down_timeout=3s --idle 10 --server-cpus 0-11
```

Each run removes one node, which holds 2.1 to 3.7 GB. The time is from the request until the cluster is settled, and the repair and wave
settings are the defaults. Sources and receivers share the disk, on which six `dd` processes copy 1,443, 1,225 and 1,325 MB/s.

| | MB/s | Of the disk's copy rate | Bytes moved over the minimum |
|---|---|---|---|
| Drain | 1,170; 1,347; 1,460 | 102% | 1.00 in each run |
| Repair, after the drains | 747; 867; 850 | 64% | 1.00 in each run |
| Repair alone, on another guest | 1,149; 1,309; 1,476 | 99% | 1.00 in each run |

Before the repairs that follow the drains, 32 GB had been written, so the likely cause of their lower rate is the disk's.

### Hot blobs, failures and the cost of the promises

```sh
bin/epochstore bench micro get --nodes 10 --racks 10 --concurrency 1024 --warmup 6 --duration 3 --hot-fraction 0.5 --server-cpus 0-11
bin/epochstore bench workloads/failover.json --rate-scale 4.5 --server-cpus 0-11
bin/epochstore bench micro put --concurrency 1024 --preload 1000 --warmup 4 --duration 2 --idle 3 --server-cpus 0-11 --set lease_time=10s
```

| Measure | Runs | Note |
|---|---|---|
| GET/s when one blob takes half of the reads | 2,015,000; 2,052,000; 2,055,000 | 1,269,000; 1,471,000; 1,478,000 without that blob |
| Slowest operation while a node is paused and one killed, at 400,000 ops/s (ms) | 33; 20; 189 | 71% of the mix's peak |
| The same at 450,000 ops/s, on another guest | 2,310; 58; 2,736 | The load writes 650 MB/s, and in the slow runs a disk write took 14 to 18 ms instead of 0.4. No operation failed |

| 4 KiB PUT on 6 nodes, alternating | PUT/s | Server CPU (µs) |
|---|---|---|
| With the majority check (default) | 126,800; 143,800; 145,000 | 58; 53; 53 |
| With `lease_time=10s` | 137,900; 136,400; 140,000 | 47; 49; 47 |

So the majority check costs about 6 µs of a PUT, and no throughput. Stale epochs are cheap too: the churn runs at 135,000 ops/s had 144 to
158 epochs, and 17,000 to 21,000 write retries of all causes for 0.9 million PUTs.

### Overload

**A cluster keeps serving in each [overload scenario](../docs/benchmark.md#overload-scenarios), but misses most of their rate and latency targets.** No answer was
wrong, no blob was lost, every operation completed, and no node's resident set exceeded 773 MiB of the permitted 2 GiB.

```sh
bin/epochstore bench overload --runs 3 --base-port 10000
```

These figures are from KVM guests with 8 AMD EPYC vCPUs, 31 GiB of memory and one virtual disk. Three nodes and a ledger member shared 2 CPUs and
the disk, with TLS, and the generator had the other 6. Each scenario ran on its own guest, and each run of `slow` did.

| Scenario | Figure | Target | Native | HTTPS |
|---|---|---|---|---|
| `surge` | Peak, in thousands of ops/s | | 123; 114; 107 | 28; 25; 26 |
| | Goodput, % of the peak | 90 | 82; 85; 92 | 82; 106; 64 |
| | The same for PUTs alone | | 19; 4; 27 | 60; 82; 76 |
| | GET p99 from 2 s after the fall (ms) | Twice the baseline | 6.1; 6.9; 11 | 8.6; 13; 16 |
| | Its baseline | | 8.9; 22; 45 | 9.5; 16; 30 |
| `restart` | Seconds from the kill until all 10,000 clients are served | 10 | 12.0; 11.5; 12.8 | 14.9; 13.5; 13.9 |
| | The same with `--server-cpus 0-3`, on another guest | 10 | 7.9; 5.2; 7.4 | 10.1; 5.5; 9.1 |
| `uploads` | Saved of 1,000 | All | All | All |
| | MB/s | | 126; 122; 156 | 88; 86; 91 |
| | % of the best rate | 80 | 57; 55; 65 | 78; 75; 84 |
| `slow` | Small GET p99 (ms) | 5 to 7.1 | 7.9; 3.5; 3.2 | 21; 3.2; 6.1 |
| | Small PUT p99 | 5.1 to 16 | 22; 13; 12 | 45; 8.8; 13 |
| `bulk` | Small GET p99 beside downloads | 5 to 5.2 | 5.3; 6.3; 6.0 | 10; 6.6; 8.9 |
| | Small PUT p99 beside downloads | 6.2 to 13 | 15; 17; 18 | 17; 16; 18 |
| | Small GET p99 beside uploads | 5 to 5.2 | 7.1; 5.5; 11 | 9.4; 10; 15 |
| | Small PUT p99 beside uploads | 6.2 to 13 | 315; 158; 387 | 21; 22; 28 |

A p99's target depends on its run's baseline. Every PUT p99 of `slow` and `bulk` misses its own.

| Limit | Cause |
|---|---|
| Goodput in a surge | In part, the peak is the best of nine samples of 2.5 s, and the goodput is a mean |
| HTTPS goodput in a surge. One run offered only 2.4 times the peak, which rose meanwhile | The first five seconds include handshakes and recompilation |
| A restart on 2 CPUs | The node listens after 2 s. Handshakes and the compilers then take three quarters of its time. The generator's client threads are near their limit too |
| The rate of an upload burst | The burst runs on code that is still being compiled, and the best rate is measured afterwards |
| Small requests beside transfers | Bulk transfers saturate the 2 CPUs. Native uploads also saturate the disk, where a small PUT's sync then waits |

The servers need spare CPU time for slow clients. On a guest that they saturated, 45% of the small HTTPS requests
[failed in one of two runs](overload-scenarios.md#before-and-after).

### Data larger than the page cache

`bench micro get --preload 500000 --zipf 0 --concurrency 64 --set scrub_rate=0` ran in a memory cgroup, first without a limit and then
with 500 MiB of page cache for all nodes. The blobs are 2 GB, and 6 GB with their copies. Meanwhile another client read one cached blob
over HTTP, one request at a time.

| | All cached | 500 MiB of cache |
|---|---|---|
| GET/s | 210,000; 196,800; 213,500 | 77,700; 81,600; 77,700 |
| Device reads per GET | 0.00 in each run | 0.84 in each run |
| p99 of the cached blob (ms) | 2.3; 2.1; 1.9 | 2.3; 2.5; 3.1 |

A small GET takes at most one device read. The median p99 of cached reads rises by 0.4 ms.

### Command line

Seconds for `epochstore put FILE` and `epochstore get DIGEST -o FILE`, with the start of the JVM and files in memory. The command and a
6-node cluster shared 6 CPUs of a busy guest. A put reads its file twice, since the digest decides where it goes.

| File | Put | Get |
|---|---|---|
| 4 KiB | 0.84; 0.75; 0.96 | 0.87; 0.87; 0.97 |
| 1 GiB | 5.3; 5.7; 5.6 | 2.6; 2.9; 3.8 |

### Write forwarding

By default the client sends all three copies. With `put --forward` or `forwardWrites(true)` it sends one, which a replica forwards.
The first three rows are `bench micro put --protocol native|forwarding --server-cpus 0-11`. The others
are `epochstore put` on the busy guest, behind `tc tbf` in a network namespace. The variants alternated.

| | Direct | Forwarded |
|---|---|---|
| 4 KiB PUT/s | 126,800; 143,800; 145,000 | 107,200; 109,300; 112,200 |
| Server CPU per 4 KiB PUT (µs) | 58; 53; 53 | 79; 78; 75 |
| Server CPU per 1 MiB PUT (ms)† | 12.4; 13.9; 11.0 | 14.8; 13.8; 13.0 |
| 256 MiB over 1 Gbit/s (s) | 8.2; 8.2; 8.3 | 3.7; 3.5; 3.6 |
| 5,000 files of 4 KiB over 100 Mbit/s (s) | 6.7; 6.7; 6.8 | 3.0; 3.9; 3.2 |

## Churn goodput of release 0.2.0

| Storage | Ops/s | Worst window GET p99 (ms) | PUT p99 (ms) | Slowest (ms) | Server CPU (µs/op) | CPUs withheld |
|---|---|---|---|---|---|---|
| Memory | 450,000 | 20.5; 12.8; 10.2 | 32.5; 26.1; 19.2 | 150; 115; 123 | 32 | 1.1; 0.1; 0.4 |
| Memory, with TLS | 450,000 | 23.8; 13.1; 17.0 | 38.7; 21.5; 35.1 | 112; 106; 104 | 34 | 0.4; 0; 0 |
| One disk for all nodes | 225,000 | 5.4; 15.9; 5.5 | 340; 2,687; 49 | 412; 4,014; 94 | 53 | 0.1; 0; 0 |

## Release 0.3.0 against the peers, with encryption

The method of [large-blob-floor](large-blob-floor.md#the-comparison-after-these-changes), on another guest. Operations a second in three runs. SeaweedFS's PUTs were twice as fast there.

| Store | 1 MiB GET | 1 MiB PUT | 4 KiB mix |
|---|---|---|---|
| Ceph | 2,099; 2,304; 2,153 | 353; 312; 332 | 13,066; 10,584; 11,742 |
| SeaweedFS | 2,482; 2,538; 2,362 | 486; 507; 349 | 13,652; 11,564; 12,292 |
| Java client | 4,128; 4,180; 3,697 | 266; 296; 287 | 141,789; 127,224; 124,860 |

## The manual of release 0.3.0

These figures are of release 0.2.0, unless marked otherwise. About 100 GB were first written to `/dev/shm` and deleted, since a guest's first use of a page costs 12 µs.

### Against Ceph and SeaweedFS

The stores ran on one guest, one after the other. Each had 6 nodes, 3 copies and 4 CPUs, with its control processes, and its load generator had the other 28,
so the servers are the limit. Each cell has three consecutive runs of up to 3 s, in a closed loop, and no run had an error. Reads are Zipf 0.99
over 30,000 or 500 cached blobs, and every byte is compared. The mix is 1 PUT to 8 GETs. The peers ran without TLS.

- **Epochstore:** with `poll_interval=1ms`, and without `-XX:+AOTCompileEagerly`, OpenSSL's hash, and the larger TLS buffers that save about a tenth of a 1 MiB GET. Concurrent reads of one hot digest by one client instance share a request.
- **Ceph 16:** BlueStore OSDs on preallocated files, 128 placement groups, librados. It syncs every copy.
- **SeaweedFS 4:** replication `002`, batched assigns, `fsync=true`. It syncs only one of the three copies.

The peers' generator is a separate Go program that is not in this repository. It had 64 large reads, 32 large writes or 256 small operations in progress.
With 1,024 small ones, Ceph made 18,100 a second and SeaweedFS 19,400, in one run each. The other concurrencies that were tried gained nothing.

```sh
micro="bin/epochstore bench micro --server-cpus 0-3 --duration 3"    # add --tls, or --protocol http or http-replica
$micro mix --concurrency 1024 --preload 30000 --warmup 20
$micro get --size 1MiB --concurrency 64 --warmup 15
$micro put --size 1MiB --concurrency 32 --preload 10 --warmup 4 --max-write 700MiB --idle 6 --runs 6
```

| Load | Store | Operations/s | Server CPU, median (µs/op) |
|---|---|---|---|
| 4 KiB mix | Epochstore, Java client | 190,200; 187,800; 212,700 | 21 |
| | The same with TLS | 157,900; 159,600; 132,200 | 25 |
| | Epochstore, HTTP | 44,400; 47,400; 44,100 | 89 |
| | Ceph | 14,900; 15,900; 16,900 | 202 |
| | SeaweedFS | 17,300; 19,300; 18,600 | 202 |
| 1 MiB GET | Epochstore, Java client | 10,360; 10,660; 10,760 | 372 |
| | The same with TLS | 3,360; 3,830; 4,120 | 1,045 |
| | Epochstore, HTTP at any node | 8,430; 7,700; 8,900 | 472 |
| | Epochstore, HTTP at a replica | 10,840; 11,490; 11,960 | 347 |
| | Ceph | 6,240; 6,290; 6,220 | 621 |
| | SeaweedFS | 6,460; 6,890; 6,610 | 581 |
| 1 MiB PUT | Epochstore, Java client | 277; 314; 396 | 12,400 |
| | Its next three runs | 461; 408; 498 | 8,400 |
| | Ceph | 514; 512; 492 | 6,900 |
| | SeaweedFS | 607; 612; 635 | 6,400 |

- **Both peers are faster at 1 MiB PUTs.** Hashing, checksums, copies and the kernel [take 5.1 ms](large-blobs.md#the-profile-of-a-1-mib-put) for three copies,
  and a new node's compiler is still busy after thousands of PUTs. With the default JVM options, a PUT costs 21 to 33 ms in the first half minute on these 4 CPUs.
- With TLS a node cannot use `sendfile`, so it copies and encrypts each byte.
- HTTP reads of these hot blobs come from each node's cache. Uniform reads [cost about half as much again](http-large-reads.md#1-mib-get).
- The Java client needs 1.4 ms of CPU time for a 1 MiB GET, of which about half is SHA-256. Ceph's needs 1.1 ms and SeaweedFS's 0.55, without a hash.

### Overload

A cluster keeps serving in each [overload scenario](../docs/benchmark.md#overload-scenarios). Three nodes and a ledger member shared 4 CPUs and one disk, with TLS. No answer was
wrong, no blob was lost, and no node's resident set exceeded 845 MiB.

```sh
bin/epochstore bench overload --base-port 10000    # slow and bulk ran with --warmup 15
```

| Load | Figure | Java client | HTTPS |
|---|---|---|---|
| Three times the peak rate | Peak, in thousands of ops/s | 260; 278; 256 | 56; 52; 46 |
| | Goodput, % of the peak | 89; 79; 88 | 69; 74; 79 |
| | Latency is normal 2 s later | In all runs | In all runs |
| A node with 10,000 clients restarts | Seconds until all are served | 7.1 | 7.0 |
| 1,000 uploads of 6 MiB, all saved | % of the best rate | 105; 62 | 53; 87 |
| Small requests alone | GET p99 (ms) | 0.6; 0.7; 0.7 | 1.5; 1.4; 1.1 |
| | PUT p99 | 2.0; 2.1; 2.8 | 2.9; 2.8; 2.7 |
| Beside 1,000 slow clients | GET and PUT p99 | 1.5 and 3.1 | 1.7 and 3.4 |
| Beside downloads at full speed | GET p99 | 1.2; 1.1; 1.2 | 3.0; 2.8; 2.8 |
| | PUT p99 | 3.4; 3.0; 3.1 | 5.4; 5.7; 5.3 |
| Beside uploads at full speed | GET p99 | 1.4; 1.2; 1.5 | 3.8; 2.5; 2.8 |
| | PUT p99 | 13; 29; 17 | 6.5; 16; 16 |

In an HTTPS surge, handshakes and recompilation take about a seventh of the CPU time. Beside uploads, a small PUT waits for the disk; in memory its p99 is 2 ms.
These servers share one scheduling group, in which thread priorities apply across nodes. The deployed units' slice should do the same, which is not measured.

### Other operations

A row marked 0.1.0 was last measured with that release. [The section above](#removed-when-the-manual-was-shortened) has the full commands and tables.

| Operation | Result | Command |
|---|---|---|
| One 1 GiB stream in memory, up; down | 940, 947, 756; 1,303, 1,358, 1,263 MB/s. One core hashes 1,720 | `bench micro stream` |
| `large.json` with TLS, in memory | Passes with the Java client. Over HTTPS it is correct, but the GET p99 exceeds its limit while nodes are added | `bench workloads/large.json --tls` |
| A tree of 20,000 files and 1 GiB, put; get | 4.3, 5.6, 7.9; 1.9, 1.7, 1.8 s | `bin/bench-tree` |
| Existence checks without verification, in batches of 1,000 (0.1.0) | 6.4 million digests/s on 12 cores | `bench micro exists` |
| Drain; repair of an idle cluster (0.1.0) | 102%; 64 to 99% of the disk's copy rate, with no byte moved twice | `bench micro drain repair` |
| Uncached 4 KiB GET (0.1.0) | 78,000/s, with at most one device read each | `bench micro get` in a memory cgroup |
| Command line, 4 KiB; 1 GiB, on 6 busy CPUs (0.1.0) | Put 0.8; 5.6 s. Get 0.9; 2.9 s. A put reads its file twice, since the digest decides where it goes | `put`, `get` |
| Write forwarding (0.1.0) | 2.3 times as fast over 1 Gbit/s, for 45% more server CPU on small blobs | `put --forward` |
