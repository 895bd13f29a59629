# The cost of majority probes

## Problem

In `churn.json` the ledger's members took 1.3 to 1.8 of the 16 cores, and the nodes 0.7 for their probes. The guess was that nearly all of it was the answering of datagrams.
**It is about half.** At 315,000 ops/s the loops that answer took 0.78 cores. Raft, planning and the status of operations took 0.55, and the members' compilers 0.2.

The measurements are from the rig of [small-request-costs](small-request-costs.md#why-the-loops-take-10-cores-at-any-rate), unless they name the whole benchmark.

| A member's loop | Datagrams answered a second | µs for each | Of those in the kernel |
|---|---|---|---|
| 25 s after the start of the load, mostly in the first compiler's code | 6,500 | 122 | 28 |
| After 55 s, with lower compile thresholds | 10,300 | 43 | 20 |

So the kernel's 20 µs is the floor of one datagram, and the rest is code that is compiled late. Netty's channel, its buffers and a stream in the envelope were over a third of the cold cost. The three HMACs were 3%.

## Changes

| Change | Reason |
|---|---|
| `UdpSocket` reads and writes one reused buffer, without a channel, and the envelope no longer encodes a datagram again to verify it | Less code to run cold |
| Busy clients send their early epoch reads to the first node of the map (`EpochSourceSelector`) | Each node that gets such reads probes up to 1,000 times a second, and one that has only writes 250 times |
| A write's probe goes to a spare member only after a loss: a member answered a later batch, but not one that had timed out | On busy CPUs some answer was late in every 10 s, so each probe went to all 3 members |

[shared-epoch-reads](shared-epoch-reads.md) had rejected a common node as a hot spot. A client with n lookups in an iteration now picks among the first nodes/n, so that such a node gets no more reads than lookups,
and a client with under 8 is unchanged. P6 and P9 are unchanged: only the node that is asked, and the number of members, differ.

The three were timed only together, one run each at the load of 225,000 ops/s:

| | Datagrams a second | Members' cores: before the first drain; during the events |
|---|---|---|
| Before | 14,400 | 0.6; 0.8 |
| After | 11,100 | 0.4; 0.8 |

With the compilation policy of the same day, the whole benchmark's members take 0.7 to 0.8 cores before the drain instead of 1.2, and 1.1 over the run instead of 1.4.

## Not built

| Option | Why |
|---|---|
| `recvmmsg` and `sendmmsg` | They save only the entry into the kernel, which is about 1 of the 20 µs by the profile. Routing and the receiver's wake-up are for each datagram |
| Relays for the writes of a small cluster | Half of the datagrams by calculation, but another round trip through a busy loop |

## What stands in the way

The whole benchmark still sends 26,000 datagrams a second, of which the writes and the common node explain 18,000. The rest are probably the probes of misses that had no early read, and repetitions while an entry is not applied.
A fleet's clients are too slow for early reads, so its members gain only the cheaper socket and the spare member. That was not measured.
