# Slow nodes under thousands of separate clients

## Problem

A tenth of the nodes at a quarter of their speed should fail no operation, and at most double the p99. On 240 machines, two starved nodes that shared one
partition failed its writes, although it was 0.5% of their load, and about 90,000 requests a second were unexplained. Each of the 10,000 clients reads from a given
node every 6 s and writes to it every 16 s, so the request windows never fill, and the server's shedding exempts such quiet connections.

With a tenth of the nodes slow, 2.8% of the partitions have two slow members. Those decide the PUT p99, so the slow nodes must not have a queue at all.

## The scenarios

`SimulatedFleet`, in the client's tests, runs the real client against nodes that are one queue each. A request costs 50 µs, a lookup 25 µs more and a write 130 µs more,
and a write passes the queue three times. **These times are estimates**, chosen so that a node is a third busy, as the real loops were. It has no connections, ledger or hot blobs.
The runs below have 30 nodes and 2,000 clients, which use each node as rarely as those of `fleet.json`, and service times 5 times as long. Rates are scaled back to 10,000 clients.
Each is one run of seed 1.

```sh
java -cp CLIENT_TEST_CLASS_PATH io.epochstore.client.SimulatedFleet 30 2000 fleet 4 1
```

`bench/scripts/throttle-nodes` slows real processes down.

## What a slow node received

| A second, from 10 to 20 s after the slowdown | Reads | Writes | Checks | Pings | Relays and map polls |
|---|---|---|---|---|---|
| Healthy | 1,767 | 612 | 504 | 29 | 0 |
| Slow, before | 193 | 850 | 190 | **2,987** | 240 |
| Slow, after | 1,153 | 418 | 348 | 566 | 1 |

We had expected third copies to be the worst cause. It was pings: the reads that clients spared the node came back as twice as many. A client with one request at a node sees
each slow answer as a silent path, pings it, pings it through two relays, and probes it. The budgets of [scale.md](scale.md) did not bind, since they are for each client.

## The changes

Each row adds to the one above. Three nodes run at a quarter of their speed for 40 s, under the mix of `fleet.json`. Healthy, the PUT p99 is 40 ms.

| Change | Failed | PUT p99 of each 10 s, ms | Pings a second, 10 to 20 s |
|---|---|---|---|
| None | 1,832 | 5,000 throughout | 2,987 |
| No path pings while the peer's kernel has acknowledged the requests, but for one test in 30 s after 700 ms of silence | 918 | 5,000; 5,000; 5,000; 1,614 | 1,377 |
| No probe behind a pending read, and at least one in 30 s instead of 10 | 942 | 904; 5,000; 5,000; 1,928 | 1,524 |
| The path test runs whenever a caller has waited for 600 ms, instead | 1,271 | 895; 5,000; 5,000; 5,000 | 1,659 |
| **A late read counts as a failed probe** | 0 | 736; 114; 81; 86 | 798 |
| An overloaded node gets 1 third copy in 8 | 0 | 178; 79; 84; 94 | 657 |
| Saved writes poll for no map, polls avoid overloaded nodes, and the path test needs a waiting caller and runs once in 30 s | 0 | 159; 85; 73; 91 | 692 |
| An overloaded node must answer in half the hedge delay | 0 | 104; 76; 70; 77 | 566 |

The overload is bistable, so a row's gain depends on whether the queue passes about 600 ms at the onset. GET p99 was 40 ms when healthy, and at most 50 ms in every row.

- The path test remains because a TCP proxy acknowledges what it cannot deliver. Behind one, a relay is now found after about 0.8 s instead of 0.3 s, and only if a caller waits.
- Half the hedge delay for every impaired node gave 116; 70; 67; 65 ms. It was not kept, since a healthy node that is merely further away would stay avoided for good.
- A healthy cluster skips no copy in these runs. A pause of 3 s at the three nodes failed 13 operations before, and none after. Its cost is that sync then brings about 30% of those nodes' copies
  for 10 s, 20% in the next 10 s, and under 7% in the 20 s after that.

**The trade-off** is that a blob has two copies for some seconds longer. That was already so for a node with a full backlog, and a node whose sync falls 15 s behind stops counting as a copy.

## Writes alone need the node's help

With only writes, at the same CPU load, clients learn too late: each needs one late answer, and by then the queue makes every write time out and be repeated. So a shedding node
now refuses a quiet connection's first `Put`, and serves the retry. A saved write is not retried, which gives the others priority without a flag in the request.

| Writes alone, a quarter of the speed | Failed | PUT p99 of each 10 s, ms |
|---|---|---|
| Before | 2,943 | 5,000 throughout |
| The client's changes | 1,236 | 445; 5,000; 5,000; 1,460 |
| **Also the refusal** | 0 | 92; 61; 60; 72 |
| The same if a refusal costs 100 µs instead of 50 | 0 | 104; 61; 62; 70 |

The simulated node only models this rule, which `AdmissionTest` checks in the real code. Under the mix it changes little: 107; 72; 69; 77 ms.

## 240 simulated nodes

1,000 clients with 45 operations a second each, service times 10 times as long, and 24 slow nodes. Healthy, the p99 is 42 ms for GETs, 41 ms for PUTs and 47 ms for checks.

| | Failed | GET p99 | PUT p99 of each 10 s | Check p99 of each 10 s |
|---|---|---|---|---|
| Before | 5,737 | 43 to 53 | 5,000 throughout | 5,000; 5,000; 2,025; 2,024 |
| After | 0 | 49 to 56 | 148; 81; 84; 83 | 212; 80; 99; 75 |

## Real processes

`slow-nodes.json` has 6 nodes, 1,200 TLS clients and 3,000 operations a second. Two nodes got 60% of the CPU time that they had used, for 50 s, so about a fifth of the partitions had two slow members.
All processes shared 7 CPUs of a machine with a load average near 100, with data in memory and without the optimizing compiler. The builds alternated, and also differ by unrelated commits.

| | Before | After |
|---|---|---|
| Failed operations | 514; 1,282; 924 | 0; 0; 0 |
| PUT p99 of the median 5 s, s | 4.4; 4.6; 4.5 | 0.7; 0.6; 1.0 |

In the first pair, the new build lacked the node's refusal, and the old one shared its CPUs with a simulator. One earlier run of the old build is omitted, since its generator fell 5 s behind.
Of two runs of the new build without a slowdown, one also fell 5 s behind and failed 16,638 operations, probably from the machine's other load. The other failed none, and skipped 412 third copies of about 30,000.

## The cost on a congested link

These measures made `reads-fail-briefly-after-surge` fail. Each figure is one run's failed GETs, with 8 to 16 runs side by side.

| Client | Failed GETs |
|---|---|
| Before [the fix of the link's window](bugs/slow-machines-throttle-reads.md) and these measures | 0; 0; 0; 0 |
| With that fix | 0; 1; 1; 2 |
| Also with these measures | 2; 2; 4; 20 |
| ... which blame no node while the link is congested | 0; 4; 5; 5; 6; 9; 10; 12 |
| The old window, path pings and third copies, with only the fewer probes | 1; 5; 5; 9 |
| The old window, probes and third copies, with only the fewer path pings | 0; 0; 0; 0 |
| The new window, with none of these measures | 0; 0; 0; 2 |
| **Everything, but probes are spared only while at most a quarter of the nodes are impaired** | 0; 0; 0; 0; 1; 1; 3; 4 |

So the fewer probes were the main cause: after the surge all nodes stayed impaired. The remainder was [a window that closed too late](bugs/reads-fail-briefly-after-surge.md#the-regression-of-040). The runs on real slow processes above, with a third of the nodes slow, predate that limit.

## Left

- **The p99 target is not shown.** The simulated PUT p99 settles at 1.7 to 2.0 times the healthy one, after 2.7 to 3.6 times in the first 10 s. On real processes it was over 10 times. Nothing has run on separate machines.
- At a sixth of the speed, the mix fails 635 operations in 30 s and then recovers. At an eighth, writes alone fail throughout. Each client must learn of each node by itself.
  A list of slow nodes in the map or in responses would tell all at once, and also end the probes, which are a tenth of a slow node's load.
- A substitute for a partition with two slow members was not built. It would remove them from the PUT p99, but costs epochs in an overload ([where-time-goes.md](where-time-goes.md)).
- The catch-up of a restarted slow node, and the fall in goodput when many nodes go silent together, were not examined.
