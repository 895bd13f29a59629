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
