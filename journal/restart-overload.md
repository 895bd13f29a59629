# Timeouts after a restart under load

## Problem

With 11 servers on 5 CPUs at 75% of the peak, the black-box check saw requests time out up to 10 s after a restarted cluster was
ready. The median request then took 0.1 to 0.3 s, so the overload alone did not explain a failure after 5 s. The earlier guess,
that restarted nodes need a slow start, was not the cause: five defects each turned a slow second into a timeout.

## Method

`bin/blackbox local` as in [the check](../docs/black-box-check.md), for 170 s, with the faults `kill_cluster kill_node pause_member
kill_cluster pause_node kill_member` repeated. Each kill of the cluster is thus followed by another fault 1 s after it is ready. The
unchanged build broke a promise in two of three such runs. Two runs shared the guest, and builds ran on its other CPUs. For the
uploads, a temporary trace printed each step of every write that took over 2.2 s.

In the 10 s after such a restart the compilers take 2 of the 5 CPUs, the eight nodes' loops get 1.1 to 1.4, and every thread
waits about five times as long as it runs. One iteration of a loop then takes about 100 ms.

## Causes

**1. Epochs came faster than retries.** After a restart the nodes' sync reports made an epoch every 500 ms for 7 s. A refused write
fetches the map and is sent again, and each step waits in the node's queue. Once that wait nears 500 ms, every retry is stale on arrival.

| Option | Verdict |
|---|---|
| Accept an older epoch if the partition's set is unchanged | Probably safe, and it would remove most retries. But replicas must refuse a stale epoch, and the model and the checks assume equality |
| Send the map with the refusal | Doubles the attempts, each of which is as likely to be stale |
| A fixed, longer interval between report epochs | Slows every wave of every drain |
| Space epochs by the share of refused writes | A client that writes once a second has half of its attempts refused, and is in no trouble |
| **Space them by the time between two refusals of one write** | Chosen. It costs nothing until a write has lost twice |

`RetryMeter` samples the refusals, the heartbeat carries the result, and `ReportBatcher` pauses for twice that time, at most 3 s.
The cost: while the pause lasts, sets settle later. A miss then needs all three members for longer, and a wave takes up to 3 s more.
Operators' epochs and those of failures are not delayed.

**2. A read waited for a budget that only responses refilled.** After a timeout with every replica avoided, a read asks again only as a
hedge. A gateway with few reads had spent its budget during the outage, so such a read sent nothing more, while other gateways read
the same blob in 0.2 s. Time now earns 50 hedges a second. `ReadTest` fails without that.

**3. One read from a socket in each iteration.** The trace showed a chunk acknowledged every 350 ms, although 8 were on their way.
Netty gives a channel's own receive allocator 16 reads in an iteration, but one that is set as an option keeps its default of 1.
That made 256 KiB for each 100 ms. The limit is now 8 reads.

**4. A chunk's timeout ignored the chunks ahead of it.** At that rate the end of the window timed out after 3 s, and the upload began
again, although it was making progress. The timeout now allows for those chunks at the 4 MB/s that the write's deadline assumes.
`WriteTest` fails without that.

## What did not work

**Time slices.** One read can hold a busy client's whole window, and a quiet client waits for all of it. Commit `7bf830f` gave each
connection a slice of the loop, and `64ec942` reverted it. The quiet clients gained little, and the cluster recovered more slowly.
The cause of that loss was not profiled.

**Cold SHA-256** was a wrong guess for the slow uploads: the intrinsic was compiled before the node had registered.

## Figures

Goodput is that of the added load in the 10 s after each kill of the cluster had ended, as the mean of a run's 3 or 4 kills. The
latencies are the recorder's in those seconds. They include requests to a node that the next fault has paused. Each figure is one run.

| Build | Goodput, % | Read p99, s | Write p99, s | Runs that broke availability |
|---|---|---|---|---|
| Unchanged | 60; 63; 62 | 1.0; 1.1; 0.8 | 1.7; 2.6; 1.7 | 2 of 3: a stale write and a read |
| Fix 1 alone | 60 | 2.3 | 1.9 | 0 of 1 |
| 2 ms slices alone | 31 | 0.5 | 1.4 | 0 of 1 |
| Fix 1 and 2 ms slices | 47; 40 | 0.4; 0.5 | 1.1; 1.2 | 0 of 2 |
| Fixes 1 and 2, and 2 ms slices | 38; 35; 46 | 0.5; 0.4; 0.4 | 1.2; 0.9; 1.0 | 1 of 3: a write of 10 MiB |
| Fixes 1 and 2, and 10 ms slices | 59; 49 | 0.6; 0.5 | 1.8; 1.5 | 0 of 2 |
| Fixes 1 and 2 | 76; 57 | 0.5; 0.6 | 1.4; 1.4 | 0 of 2 |
| **All four fixes** | 78; 66 | 0.7; 1.2 | 1.4; 1.6 | 0 of 2 |

One run with 10 ms slices broke `load-answers` instead: it ended with a node in maintenance
([black-box-findings.md](black-box-findings.md)).

## The fifth cause: one accepted connection in each iteration

With the four fixes, two nodes that restarted together were still silent for over 10 s, and the writes that needed one of them timed out.
It appeared when the guest ran at about 70% of its earlier peak rate. Thread dumps showed a loop with 7 to 10% of a CPU, busy with first calls and
sync, and that was taken for the cause. Two remedies for it gained nothing.

A temporary profile then counted the loop's iterations, and its CPU time by message type. A cold loop made 1 to 5 iterations a second for 7 s, and 7 to 30 after
that. That is enough to answer within a timeout. But client requests came in bursts, with whole seconds of none, so they were not reaching the loop. `ss -l`
showed where they were: up to 100 connections stood in the node's accept queue, for up to 28 s.

Netty 4.2's epoll transport stores the descriptor from `accept` as the size of a read, and stops reading when a read is shorter than requested. So it accepts
one connection in each iteration, although its limit says 16. A node has about 42 clients and peers. Each gives up a silent connection after 2 or 3 s and opens
another, so the queue grew faster than it drained, and nearly every accepted connection was already closed. `ServerSockets` turns that test off.
`ServerSocketsTest` gets 1 of 40 connections without the change.

The test: `remove_last_copies`, repeated for 110 s, with seed 7326 at 240,000 ops/s. Each figure is one run, of 2,200 to 3,700 writes. The last three rows
are from one guest.

| Build | Writes that broke `write-availability` | Writes over 2 s around the first two restarts |
|---|---|---|
| Before the four fixes | 6 | |
| All four fixes | 7; 3 | |
| ... with one read an iteration on a node's outgoing connections, as before fix 3 | 0; 5; 6 | |
| ... with at most 4 of sync's responses in an iteration (commit `cfa46b2`, reverted) | 3; 7 | |
| All four fixes; the last two runs with the profile | 7; 10; 9; 15 | 26; 26; 24; 32 |
| ... with a limit of 1,024 accepts, a wrong guess: the limit was not what stopped the loop | 8; 17 | 31; 19 |
| **... and without the test for a short read** | **0; 0** | 4; 4 |

With the fix, no sample of an accept queue exceeded 16, against 100 before. One run of the unchanged build at 340,000 ops/s broke nothing.

The gossip socket's 16 datagrams in an iteration also leave a backlog on a cold node, of up to 93 KB of socket memory. A limit of 256 showed no gain in one pair of runs
with the faults of the method above at 340,000 ops/s: both passed, and 9 writes took over 2 s with it against 2 without. It was not kept.

Not built, since the cause was elsewhere: returning slots only to a node whose loop has been prompt, and warming a node before it registers.

## Left

A restarted cluster is still overloaded for 10 s or more on such CPUs, and an open loop near the peak loses operations meanwhile. The first requests to a
restarted node's own gateway take up to 6 s there. A further fault in those seconds brings some writes close to their 5 s.
