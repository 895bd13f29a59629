# An overload that outlasts its cause

## Problem

Near the peak rate, an open loop of native clients stayed overloaded long after a fault had ended. No answer was wrong and no blob
was lost.

| Where | Fault | Effect |
|---|---|---|
| 8 storage machines, `churn.json`'s mix at 300,000 of 400,000 ops/s | One node loses power for 2 s | 0.5% of the operations still fail 40 s later |
| The same | All nodes lose power for 1 s | Goodput is 46% after 20 s and 89% after 85 s, with 10 write retries for each PUT |
| One machine, `churn.json` at 450,000 ops/s | The disk falls below the offered writes for seconds | Reads fail too |

## A wrong guess: the ticks

A stalled operation gets about 30 ticks in its 5 s, and in a profile they took more than starting operations did. Commit `e002838`
spaced them. With all 8 nodes paused for 3 s on one machine, failures were 38,000 against 376,000 in one pair of runs, and 55,000
against 1,571,000, 817,000 against 626,000 and 3.5 million against 159,000 on a busy host. The unchanged client also recovered in
that test, so the test did not reproduce the problem, and the commit was reverted.

## The cause

Loopback has no bandwidth limit, and the separate machines had one. With a token bucket on the loopback device of a network namespace,
the old client collapsed for good. A connection queued up to 32 MiB, which took longer than a request's timeout. So the network
carried requests and responses that nobody awaited any more, each timeout queued another copy, and a write's epoch was stale before
it arrived.

The scenarios below use `churn.json`'s mix on 8 nodes, with data in memory. Each ran three times, alternately, on a guest whose host
withheld up to 2 CPUs. The figures are goodput in thousands of ops/s over the whole run.

| Scenario | Network | Client instances | Offered, in thousands of ops/s |
|---|---|---|---|
| Pause | 5 Gbit/s | 4 | 100 for 22 s, with all nodes paused for 3 s |
| Surge | 3 Gbit/s | 4 | 50 for 3 s, 200 for 10 s, 50 for 12 s |
| Many | 2 Gbit/s | 24 | 30 for 3 s, 120 for 10 s, 30 for 10 s |

## Choice: a congestion window for each node and class of request

`RequestWindow` keeps the backlog in the client as operations, not as encoded requests. An operation that has ended is never sent, and
a write takes its epoch when it leaves.

| Variant | Pause | Surge | Many |
|---|---|---|---|
| No windows | 67, 33, 53 | 18, 19, 19; no recovery within the run | |
| **Windows** | 89, 88, 87 | 92, 86, 89 | 34, 35, 35 |
| ... of a fixed 1,024 slots | 88, 88, 88 | 88, 88, 89 | 15, 14, 13; still failing 10 s later |
| ... with a quarter of each request's timeout as the target (500 ms for writes), not 250 ms | | 61, 67, 70 | 30, 34, 33 |
| ... always oldest first | 91, 93, 91 | 74, 78, 75 | |
| ... with ticks for waiting operations | 92, 91, 91 | 86, 90, 90 | |
| ... with existence checks that complete a write after 200 ms even while a working node has yet to answer | 88, 88, 87 | 88, 87, 86 | |

- **The adaptive limit** matters only with many clients, whose fixed windows add up to more than a timeout.
- **The longer target** saved every write in Surge, at the reads' cost. But a write's epoch is then up to 500 ms old on arrival: with an
  epoch every 800 ms, `OverloadTest` saved 3,267 of 4,000 writes. It was not kept.
- **Newest first** gains 18% in a lasting overload, and costs 4% when the backlog is about as long as the timeout.
- **No ticks while waiting** gains no goodput, and loses 3% in Pause. It stays because the loop stays responsive: in the last second
  of the pause the generator was 0.02 s behind schedule without ticks, and 4 s with them (one pair). That delay probably explains the 3%. It kept the
  backlog in the generator's schedule, where the generator's memory limit does not shed it.
- **The existence checks' rule** is within the noise. It stays since it removes a read and a write for each digest.
- **The 50 ms backoff** of a failed request is timed alone in own-gains.md. `OverloadTest` shows its purpose: 20,000 refused writes make fewer
  than 20,000 requests in 3 s.
- **Windows for small requests alone** were tried first. Surge then still failed most writes 25 s after the surge (one run): 100 MB of
  abandoned responses to large reads stood in the nodes' sockets. With the large classes the failures ended 3 s after the surge.

The closed-loop 4 KiB mix on 10 cores made 432,000, 398,000 and 457,000 ops/s without windows, and
387,000, 457,000 and 323,000 with them; the host's load varied more than that, so a small cost is not ruled out.

On the 8 storage machines, one run each: the power loss of one node and an isolation of 8 s failed no operation. After all nodes lost
power, goodput was 90% after 8 s, the last failure came after 22 s, and write retries fell from 47.7 to 1.5 million.

The simulator's load rarely fills a window, so seeds 505,000 to 514,999 also ran once with windows of a single slot. All passed.

Considered and not built: one limit on all operations of a client, which an unavailable partition would fill for all the others; and a
connection for writes alone, which doubles the connections and splits the batches that share a system call.

## A slow disk must not stop reads

A node stopped reading a connection whose requests in progress took too much memory, and small reads share their connection with small
writes. Now small writes have their own limit, past which the node refuses them; the windows make that refusal cheap. The test offers
100,000 ops/s from 12 instances, and throttles the nodes' one disk to 25 MB/s, about a quarter of the need, for 10 s.

| Small writes past the limit | Failed reads | Failed writes | Worst GET p99 of a second |
|---|---|---|---|
| Pause the connection | 72,000; 453,000; 146,000 | 70,000; 183,000; 69,000 | 4.9; 5.0; 4.9 s |
| **Are refused** | 0; 273,000; 0 | 53,000; 140,000; 62,000 | 0.3; 5.0; 0.8 s |

Each pair ran side by side. In the second, a build shared their CPUs, and both were 5 s behind before the disk was throttled.

## Left

- Existence checks and the chunks of uploads above 1 MiB have no window.
- Where reads and writes share one saturated link, the writes' windows shrink first, since their latency includes the sync. In Surge
  nearly all writes failed while it lasted.
- A window cannot tell queueing from a delay that more requests would not increase. Nodes that always take over 250 ms get 32 requests
  at a time from each thread. A preload failed that way with 11 servers on 3 CPUs at a load average of 60. The node's service time in
  each response would separate the two.
- All windows start at their largest size. In Many, goodput was 6 to 31% of the offered rate for the 4 s in which they shrank.

## The client's windows in release 0.2.0

Each thread has four windows of 32 to 1,024 slots for each node: small and large reads, and writes up to 64 KiB and 1 MiB. A request takes one
slot, plus one for each 16 KiB. A window halves in a round trip with failures or responses above 250 ms, and otherwise grows by half. A failed request keeps its slots for 50 ms, which paces retries. Small
reads halve at 50 ms above the node's best, so that small writes keep their share. Existence checks and larger uploads have no window.

Operations wait in the client, oldest first. While the oldest has under a fifth of its timeout left, the newest goes first, so an overload
fails only the excess. After 2 s of that, operations fail at a tenth of their timeout, so that latency recovers soon. That ends after 1 s
without a failure, or after 30 s.
