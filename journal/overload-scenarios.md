# The overload scenarios

## Problem

Restarts with many clients, upload bursts and slow clients stopped traffic, and no benchmark showed it. `bench overload` measures them
([method](../docs/benchmark.md#overload-scenarios)). The difficulty is that one machine with 8 CPUs must imitate thousands of clients
without becoming the limit.

## Before and after

3 nodes with TLS shared 2 CPUs of KVM guests with 8 AMD EPYC vCPUs. Before is one run of `bf47a70` with the first version of the scenarios,
which lacked the corrections below except the first two. After is three runs of `31ebf01`. They did not alternate, and only the uploads
ran on the same guest, so only large differences count.

| Figure | Native, before | After | HTTPS, before | After |
|---|---|---|---|---|
| Surge: goodput, % of the peak | 115 | 98; 105; 102 | 0 | 60; 70; 74 |
| ... of PUTs alone | 30 | 19; 4; 27 | 0 | 60; 82; 76 |
| ... GET p99 from 2 s after the fall (ms) | 171 | 29; 48; 27 | No answer | 116; 11; 24 |
| Restart: all clients served (s) | None in 62 | 10.7; 8.9; 11.3 | None in 62; only 4,070 could connect | 15.1; 14.3; 19.6 |
| Uploads saved of 1,000 | 13 from 10 clients; 100 exhausted the generator's heap | All | 62 | All |
| Slow clients: small requests that failed, of 54,000 | 42,490 | 0 | 52,471 | 0 |
| Bulk downloads: small GET p99 (ms) | 88 | 5.3; 6.3; 6.0 | 4,948 | 15; 12; 11 |
| Bulk uploads: small GET p99 (ms) | 171 | 7.1; 5.5; 11 | 528 | 46; 31; 19 |
| ... small PUT p99 (ms) | 516 | 315; 158; 387 | 627 | 64; 54; 32 |
| Largest resident set of a node (MiB) | 966 | 736 | 1,461 | 773 |

Most targets are still [missed](past-figures.md#the-manual-of-release-030). Other runs of `31ebf01`:

- `slow` first ran on a guest whose baseline p99 was 8 to 10 ms natively and over 50 ms with HTTPS, for a reason that was not found.
  The slow clients saturated its CPUs. The native GET p99 was 50, 169 and 58 ms. One HTTPS run passed, and in the other 24,257 small requests failed.
- One more pair of `uploads` gave 106% natively and 83% over HTTPS, but other work disturbed the guest.
- With the servers on 4 CPUs, two HTTPS surges gave 74 and 98%.

## What made the figures wrong at first

| Symptom | Cause | Correction |
|---|---|---|
| A surge's goodput was 236% of the peak | Waiting reads of a hot blob share a request, and PUTs starved | Uniform reads, and a figure for PUTs |
| The peak was still rising after 30 s of warm-up | A closed loop leaves the low-priority compilers no CPU | Full and light load alternate |
| Over HTTP, a surge offered 1.5 times the later peak | The first pass included the handshakes | Two passes, each after connecting. It can still fall short |
| Most of a surge was `SHED` | The generator's own memory limit | A higher one, so that the client sheds |
| A native restart took 44 s with an idle node | 10,000 maps of 1,024 partitions kept the generator's collector busy | 16 partitions. This also makes the node's work smaller |
| An HTTPS restart took 43 s | 40% of the generator's time was the kernel's search for a free port | A source address for each client |
| A period without any answer had a p99 of 0 | The histograms hold only successes | It counts as the timeout |
| The best upload rate was understated after the burst | Probably third copies in progress | It is measured before the burst, and after the read-back |

The best upload rate still comes from runs of 64 blobs, which fit the disk's write cache. A reference of 1,000 blobs is
[about a quarter slower](upload-flow-control.md). The stricter one stays, since it needs no second cluster.

Slow clients connect through a throttling proxy. A slow sink or source would be simpler, but the Java client reads ahead, so a node would
never see a full socket or a partial frame.

## What the profiles found

- Separate source addresses showed that handshakes were served newest first only within one address.
- Netty compressed the certificate in each handshake, for 6% of that thread's time.
- With slow readers, 77% of a node's heap allocation were whole chunks read for partial reads. Young collections took up to 78 ms.

All three were fixed. Two remain:

- The compilers take 28 to 45% of a restarted node's time. A TLS phase in the ahead-of-time training was a wrong guess, and was not kept:
  native restarts took 14.2 and 16.4 s with it, and 14.3 and 16.1 s without, alternating. Over HTTPS it was over 62 s against 38 s.
- For about 10 s after a native surge, an operation costs the nodes up to twice the CPU time. Sync takes 5% and the compilers 7% then, which
  does not explain it. Page faults of the page cache take 20%, but 18% before the surge too.

## The scenarios in full

Small requests are for blobs of 4 KiB, with 1 PUT to 8 GETs, which are uniform over 20,000 blobs.
Separate clients share only threads: each has its own loopback address, map, connections and TLS session cache.

| Scenario | Load | Targets |
|---|---|---|
| `surge` | Closed loops at three concurrencies measure the peak rate of small requests. An open loop then offers half of it for 5 s, three times it for 15 s, and half of it for 7 s | Goodput is at least 90% of the peak, over the whole surge and over its last 10 s. In the 5 s that begin 2 s after the fall, latency is normal and nothing fails |
| `restart` | 10,000 separate clients that can reach only one node each read a blob every 4 s, and repeat a failed read at once. The node is killed and started. The cluster has 16 partitions, since the generator holds 10,000 maps | The new process has answered every client within 10 s of the kill |
| `uploads` | 100 separate clients start 1,000 uploads of 6 MiB at once; over HTTP each has its own connection. The best rate is the highest with 16 and with 64 uploads in progress | All are saved, at 80% of the best rate |
| `slow` | 500 separate clients download and 500 upload blobs of 2 MiB, through a proxy that limits each connection to 32 KiB/s. Two other clients, with a CPU of their own, send 1,800 small requests a second | The small requests have normal latency. No request or transfer fails |
| `bulk` | The same small requests, while 8 clients download blobs of 32 MiB at full speed, and then while they upload | The same |
| Each | Every answer is checked, and every acknowledged blob is read back | No answer is wrong, no blob is lost, and no process exits. Every operation gets an answer or an error. No node's resident set exceeds 2 GiB. Nothing fails without the overload (`reference_errors`) |

**Normal latency** means that the p99 of GETs and that of PUTs are each at most twice their baseline, or at most 5 ms. The surge's
baseline is its first 5 s. The other baselines, and the peak, are measured before and after the overload, and the stricter figure counts.
Goodput counts the correct answers that arrive in a period within 5 s of their intended start. A GET costs less than a PUT, so read it
together with `put_goodput_percent_of_peak`, which has no target.

Clients have their default timeouts, with two exceptions that get 3 minutes: the slow clients, and HTTP clients of large blobs. The report gives the
cores that the servers and the generator used. If the generator used nearly all of its own, it was the limit.
