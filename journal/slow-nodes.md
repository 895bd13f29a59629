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
- A healthy cluster skips no copy in these runs. A pause of 3 s at the three nodes failed 13 operations before, and none after. Its cost is that clients then skip about a quarter of those nodes' third
  copies for 10 s, and a fifth, falling to none, in the next 10 s.

**The trade-off** is that a blob has two copies for some seconds longer. That was already so for a node with a full backlog, and a node whose sync falls 15 s behind stops counting as a copy.
