# What broke between 12 and 1,000 nodes

docs/scale.md has the machines and the current figures. There were 43 minutes on separate machines, so most changes went in
together and no comparison was repeated three times. A gain that was not isolated is marked as such.

## An epoch storm under overload

On one overloaded machine (load average 160), 100 nodes with 65,536 partitions made 300 epochs in the minute after the first
placement, and 400 nodes never finished their first `add`. Adopting the large delta delayed heartbeats by over 2 s. Every
partition with two such members got a substitute, 16,384 moves in one epoch, and that delta silenced the next nodes.

Reading the code showed a second path. The leader queued the update for every long poll at once, gigabytes at 1,000 nodes, and past
96 MiB its server refused every request, heartbeats included.

| Change | Cost |
|---|---|
| No early substitution while over 10% of the nodes, and over 8, are overdue | A real outage of that size stops some writes until `down_timeout` instead of for 2 s |
| Map updates paced at 250 MB/s, with a burst of 32 MiB | Large deltas arrive later; the first placement took 6.6 s to reach 99% of 1,000 nodes |
| Heartbeats and probes are answered past the memory limit | None |

The first version counted silent nodes. Its test failed: nodes that stop together become silent over one heartbeat interval, and
the first few were substituted. It now counts nodes that have missed two heartbeats.

With all three, 1,020 processes were writable in 29 and 30 s. In the second start, 67 epochs of moves and syncs still followed the
first placement, and then ended. The changes were not measured separately, and the local runs were not repeated.

## Probes and sync requests

| Change | Effect, by count |
|---|---|
| A probe goes to a bare majority, in rotation | 3 messages instead of 5 |
| `majority_probe_rate` replaces a constant of 62,500 | At 40,000 the members' tunnels took about 2 cores, and PUT p50 was 15 to 17 ms at 102,000 ops/s. The later runs used 20,000 and 15,000 |
| Announcements are spread by 50 ms for each peer | About 160 sync requests a second at a node with 185 peers, instead of 740. A missed third copy waits up to 9 s longer |
| Timeout sweeps skip idle connections | Not isolated. An idle node took 4.7% of a core before (260 nodes, G1, 60 s after its start) and 2.3% after (1,020 nodes, the serial collector, 100 s) |

At 410,000 to 430,000 ops/s, GET p99 was 72 ms before these and 67 ms after, and PUT p99 89 and 76 ms. The generators' tunnels
dominated both: a bare TCP handshake from one had a p99 of 49 ms.

## A hot blob that multiplied its own load

| Run of `fleet.json` | Result |
|---|---|
| First, 46 of 48 generators, 431,000 ops/s | No failure from 5 to 30 s. From the drain on, four nodes served 28,000 to 50,000 reads/s; two were briefly `DOWN` as unreachable. 1.7 million failures, GET p99 4.2 s |
| Second, 88 generators, 450,000 ops/s | Three nodes served 55,000 reads/s each from the warm-up on. 4.7 million failures, GET p99 277 ms, no false `DOWN` |

The most popular blob has 7 KB and 15,000 reads/s. Once its replicas were slow, each read asked all three, asked four seeds on every
tick, and started again with each epoch.

1. Before the second run, further requests needed the hedge budget while a replica was still answering. That was not enough. When
   the queue is longer than the 1 s timeout, every answer is discarded, so the replica looks silent.
2. After it, requests that follow a timeout, and requests to seeds, need the budget too. In `ReadTest`, with a round trip of 1.4 s,
   a read sent the replicas 81 requests before, 17 with the first of these rules, and fewer than 4 with both. This has not run on
   separate machines.

Adding 40 generators was a wrong guess: GET p50 rose from 17 to 30 ms, probably from the repeats. Merging a client's concurrent
reads of one digest would have hidden the problem, because the benchmark puts 10,000 logical clients on few instances.

The first run also counted 536 false not-founds, and an earlier ramp 4,728. In both, some generators had not finished their share of
the preload, so the others read blobs that were not written yet. The first run's recorded ones ended with its last preload, and the
runs with a complete preload had none. Generators do not wait for each other, so leave ample time before `--start-time`.

The preload first kept 2,048 writes in flight for each generator. At 98,000 in all, writes timed out, so the total is now 8,192.
That still overloaded the three slowest machines when each ran four nodes.

## A retire that waited for itself

`fleet.json` kills two nodes, restarts one and retires the other. At 240 nodes the two usually share a partition. In the first run,
the retire was refused to the end, and that partition counted as one copy for 327 s. A restart clears a node's synced epoch, a new
one needs a cover, the only cover needs the dead node to be `FAILED`, and P8 refuses the retire that would make it so.

| Option | Verdict |
|---|---|
| Wait for `repair_delay` | Ten minutes in which the operator cannot start the repair |
| Admit the retire of a dead node if two members of each set respond | Built. 16 of 1,000 seeds broke `SAFE_REMOVAL`, since nothing shows that the restarted member has the data |
| The restarted member pulls a full holder to the end, and gets the synced epoch 1 | Chosen. 1,500 seeds pass with unchanged invariants |

Substitutes do not get this status, so with both nodes dead the retire is still refused. If the restarted node came back with an
old disk, a write that reached only those two is lost by the retire, as it would be after `repair_delay`; that is a double failure.
In the second run the time below two copies was 30 s. The retire then waited for the hot blob's replicas instead.

## Not tried

- A faster admin path. Status takes 48 to 71 ms of CPU at 65,536 partitions and is computed for each call.
- Spreading the long polls over all members, which would shorten large epochs.
- Fewer idle messages: 10 heartbeats and 10 gossip datagrams a second.
