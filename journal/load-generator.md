# The load generator

## Problem

The latency limits are 10 ms at up to 1,000,000 ops/s, and latency counts from the intended start. Any stall of the
generator is therefore charged to the store.

## Design

Each client instance paces itself on its own event loop, in ticks of 250 µs, so an operation never changes threads.
Contents are a counter-based hash of the blob's ID, which leaves 48 bytes to remember for each acknowledged blob. Blobs
above 64 KiB are hashed on another thread.

## Heap options

Method: the mix of `churn.json` at 1,000,000 ops/s for 15 s, 12 instances on 16 CPUs, against a stub that regenerates each
blob and answers at once. The machine was a 32-vCPU guest with other work on it (load average 18 to 26), so the tails are
upper bounds. One run of each option, and two of the first.

| Options | GETs served of 13.3 million | GET p50 / p99 | Cores |
|---|---|---|---|
| ZGC, heap free to grow to 38 GB | 2.2 and 2.0 million | 4.4 s / 5 s | 3.8 and 4.4 |
| G1, 1 GB young generation, huge pages, pre-touched | all | 0.59 ms / 4 s, with pauses of 5 to 8 ms | 5.8 |
| ZGC, 2 GB pre-touched, soft limit 2 GB | all | 0.33 ms / 4.6 ms | 4.6 |

The first guess was that a large heap helps, since it collects less often. It was the worst option: with no collection
for 14 s, every allocation touched new memory, and over half of the CPU time was in the kernel. The last row became the default.
The same run showed that overloaded instances contended for the lock of the shared problem log, so each now has its own.

## Against a real cluster

ZGC failed there. At 450,000 ops/s the instances fell behind in the warm-up, the backlog made ZGC take 4 cores, and the
run never recovered. The parallel collector stops all instances for 3 to 6 ms about once a second, but has no load barriers
and can use the servers' ahead-of-time cache. With it, and with slower repair in the same step, the generator held 450,000
ops/s on 8.5 cores. It became the default, with ticks of 1 ms (batching.md).

Those pauses later proved to be the tail: 5 ms a second and the backlog behind them are most of the 1% that the limit allows.
Shenandoah replaced the parallel collector (churn-latency.md).

## A generator that is behind

The generator shed an operation only once it was 5 s late, which is also its timeout. Under a lasting overload it therefore started
each operation at its deadline, and nearly every correct answer counted as `LATE`. The HTTP driver's queue for its 512 connections had
the same fault, and each call that timed out there also closed a connection.

| Option | Verdict |
|---|---|
| Always shed at 0.5 s | Not built. It changes verdicts: a cold generator can lag that much in the warm-up, which is checked but not timed |
| Newest first, as in the Java client | Not built. It delays the oldest operations of a short backlog further, which also changes verdicts |
| **Shed at 0.5 s from the first deadline that the lag causes to be missed, until the backlog ends** | Chosen (`LagLimiter`). A run without a failure behaves as before |

With 2,000,000 ops/s offered to 3 nodes on 3 CPUs, the lasting goodput was 64/s before, with 5.2 million late answers. Afterwards it was
235,557/s with 1,270 late ones, on the same data path. Each is one run, on different 8-vCPU guests.

`GeneratorLagTest` failed once on a busy machine, with nothing shed. The HTTP driver blamed the backlog only for a call that made a single attempt, and calls with over
10 ms left made two that failed at once. It now blames it whenever less than one attempt's timeout was left. The test is unchanged.

## Shedding, events and coordination

A generator that is behind schedule starts every operation late, until that lag makes one miss its 5 s. From then until it has
caught up, it sheds those that are over 0.5 s late, so that the others can succeed. An HTTP instance treats the requests that wait
for one of its 512 connections likewise. A shed operation counts as failed (`SHED`), and no fault permits that.

An admin request is retried until it is accepted, and ends when its operation is done. An event that selects a label first
waits for the earlier events of that label, but a fault waits only for the acceptance of a drain. The processes for `add`
start before the preload. A local `partition` drops packets with nftables, so it needs root. HTTP ports stay open, and each
HTTP client keeps to the nodes on its own side.

Distributed generators never talk to each other. After its share of the preload, each writes a marker blob, and none starts before it has read all
markers. Generator 0 sends the admin requests.

`bench disk` shows whether one disk can take a workload's writes within the PUT limit. It has no network, store or reads. One thread
for each node appends its share of the three copies to a file, and syncs it every 4 ms (`--commit-interval`). A PUT ends when two copies
are synced, and a duplicate at once. The windows and the exit code are those of a workload run.
