# HTTP under overload

## Problem

| Load | Effect | Cause |
|---|---|---|
| 50 slow uploaders | Another client's PUT of 100 KiB took 27 s | Reservations lasted for the transfer, in one queue |
| Paused downloads | 1,011 MB held, against a documented 128 MiB | Read-ahead was outside the budget |
| 8 downloads of 32 MiB | A small GET's p99 rose from 1.7 to 31 ms | One loop served both |
| `churn.json` over HTTPS | No goodput | Handshakes on that loop, without a limit |

## Method

KVM guests with 8 AMD EPYC vCPUs. Unless stated: 3 nodes and a ledger member on 4 CPUs, `wrk` and Python clients on the others, over
loopback. Variants alternated, and every run is listed. Identical runs differed by up to 40%, so small differences mean nothing.
"Before" and "after" differ in the RPC layer and the TLS provider too; the other comparisons switch one thing within one build.

## Transfers never wait for memory

A fair queue for memory would still make a transfer wait for slow ones. Instead each transfer has a base of 128 KiB, with which it
proceeds in blocks of 64 KiB. It takes more only if that is free at once, and only from the first half of the budget. An upload that
gets no more, or takes over 0.5 s, spools. A download's window is what its client reads in 100 ms. When the bases fill the budget, new
transfers get 503 and stalled clients are disconnected.

| 500 readers and 500 writers at 32 KiB/s, one node, TLS | Before | After |
|---|---|---|
| Another PUT of 100 KiB, with its handshake | Over 3 s in all three runs | 18; 22; 19 ms |
| Slow transfers that failed | 36; 121; 80 | 0; 0; 0 |
| Small GET p99, ms | 0.70; 0.85; 1.04 | 0.60; 0.60; 0.65 |
| Small PUT p99, ms | 2.1; 2.2; 2.2, with most transfers waiting | 2.9; 2.5; 3.0 |
| Peak RSS, MiB | 778; 769; 702 | 626; 641; 656 |

The cost is that a slow upload below 4 MiB now needs the spool's disk too. 1,000 simultaneous uploads of 6 MiB were all saved in the
one run, at 146 MiB/s against 215 with 6 clients, with the JDK's TLS and all files on tmpfs. Nearly all of such a burst is spooled.

`TCP_NOTSENT_LOWAT` keeps the kernel from buffering megabytes for each slow reader. A fixed 256 KiB slowed 1 MiB GETs (2,204 and 1,930
a second, against 2,377 and 2,632), so the limit follows the chunk size.

## Large transfers have their own loops

Slicing transfers on the shared loop was not built: a loop that is always busy also loses the scheduler's preference for threads
that wake up. A connection moves to a bulk loop for a large transfer, and back afterwards unless its last four were all large ([128 after a small one](large-blob-floor.md#small-requests-over-https)). A
download learns its size first, so the move repeats one small read.

Separate loops alone left small requests waiting for a CPU. Within one cluster, with TLS, GET/PUT p99 in ms:

| Scheduling | 8 downloads of 32 MiB | 8 uploaders of 6 MiB, on tmpfs |
|---|---|---|
| Default | 6.4/10.2; 6.0/8.4; 6.0/6.9 | 14/24; 15/26; 11/22 |
| Bulk threads at nice 10 | 4.5/6.5; 4.6/6.1; 4.2/5.2 | 8.8/11; 6.4/14; 7.4/12 |
| A 300 µs time slice for the loops and the commit thread | 3.0/4.4; 3.1/4.3; 3.2/5.0 | 10/15; 8.5/17; 7.4/25 |
| Both | 2.4/4.9; 2.3/4.1; 2.4/4.1 | 6.7/16; 9.2/14; 5.2/9.9 |

Both are the default, except for the commit thread's slice. Under a surge of small requests, large ones thus get about a tenth of a
contended CPU. On the disk:

| GET/PUT p99, ms | Before | After |
|---|---|---|
| Idle | 0.8/5.2; 0.8/6.5; 1.0/5.0 | 0.9/4.9; 0.7/3.4; 0.8/3.7 |
| 8 downloads | 68/65; 89/83; 66/67 | 2.3/8.0; 2.8/7.0; 2.5/9.8 |
| Their MiB/s | 373; 312; 298 | 1,536; 1,564; 1,408 |
| 8 uploaders | Not run | 3.6/9.7; 3.0/11.6; 3.9/17.2 |

Small PUTs still take 2 to 4 times as long. They cross several threads on each of three nodes, and share the disk with the uploads.

## Shedding

By the profile, writing a response to its socket alone is about 40% of the gateway loop's time for a small GET, and a refusal needs
that too. Refusing two of three requests at once would leave little time for service. So requests wait in a queue, where they cost
nothing and each blocks its connection. Under a standing queue the newest go first, and one late request is refused for every eight
that are served. A limit on requests in progress was rejected, since writes that wait for a quorum would occupy it and block reads.

## Handshakes

The cause of the collapse is confirmed. With 12 nodes on 5 CPUs, the old gateway accepted 1,000 connections a second for 15 s during the
preload of `churn.json`. Its loops used 2 cores while the commit threads were idle, and the preload failed, as in two runs on 6 CPUs.
Each client gave up after 0.4 s and connected again. With a handshake thread the storm ended after 15 s, and the run completed at
13,500 ops/s without a failed operation, though far outside the latency limits on so few CPUs. An earlier run, with 2 CPUs for the
generator, still failed in its preload. Both preceded the change that serves the newest handshake first once a client has given up.

Under overload, a new connection only adds delay. `bench overload surge --protocol http`, 3 nodes on 2 CPUs:

| Handshakes while requests wait | Goodput, % of the peak |
|---|---|
| Not throttled | 44 |
| 50 a second, from a delay of 150 ms | 58 |
| 50 a second, from 10 ms, oldest first | 76; 67 |
| The same, newest first | 83 |
| The same, held for up to 1 s after the queue has gone | 64; 42 |
| 10 a second, held likewise | 91; 74 |

The hold alone showed no gain; it was not run without it at 10 a second. The target of 90% is met in one run only. Even at 10
handshakes a second, accepting and dropping 2,000 connections a second keeps the handshake thread at 9% of the CPUs, and the compilers
take 5% for the new paths. The generator also stalls for about 0.2 s twice in each run, in the seconds with the least goodput. Not
accepting would be cheaper, but would also lock out health checks. Under the throttle, a health check on a new TLS connection waits for
one handshake of each other address.

## Reading the local replica

The gateway passes reads of its own node to the replica's request handler, so there is still one read path. With 3 nodes every read
is local; with N nodes, 3 of N are, unless the client picks a replica. Without TLS, operations a second (server µs each):

| GET | Before | After, through the socket | After, local |
|---|---|---|---|
| 4 KiB | 118,000 (30); 86,000 (42); 88,000 (41) | 102,000 (36); 79,000 (44); 80,000 (46) | 126,000 (26); 104,000 (31); 107,000 (31) |
| 1 MiB | 1,520 (2,410); 1,330 (2,860); 1,270 (3,000) | 1,600 (2,400); 1,510 (2,510); 1,690 (2,310) | 2,620 (1,480); 2,300 (1,670); 2,500 (1,550) |

Encoding the response head directly and routing without splitting the path were meant to make small requests cheaper. They do not
offset three more headers and admission on both hops: a small remote read costs 5 to 19% more than before. Half of a local 1 MiB
read is the gateway's SHA-256, which stays, since most HTTP clients verify nothing.

## Streaming uploads

A PUT that names its digest and arrives at 8 MiB/s or more goes to the replicas while it arrives. It is still spooled above 8 MiB:
otherwise one replica's failure or a change of the set would fail the request. If the client slows down, the write is aborted and
repeated from the spool. One client without TLS, MiB/s:

| Blob | Server CPUs | Received first | Streamed |
|---|---|---|---|
| 8 MiB | 4 | 232; 241; 260 | 242; 238; 247 |
| 8 MiB | 8 | 234; 157; 131 | 224; 112; 208 |
| 256 MiB | 4 | 271; 241; 261 | 261; 287; 310 |
| 256 MiB | 8 | 267; 202; 172 | 319; 186; 282 |

That is far below the expected factor of two: nothing at 8 MiB, and 10 to 40% in the medians at 256 MiB. All three replicas shared
the CPUs and one disk here, which leaves little to overlap. Separate machines were not measured.

## 200 or 201

Sync can bring a new blob to two replicas before the write's own delayed requests do, and both then report a duplicate. An exact answer
needs the third replica's response, for which a write must not wait. The gateway answers 200 only if it sent no content, or had both
responses within 100 ms. That makes a wrong 200 improbable, not impossible; both codes mean "saved". It also gave slow duplicates 201, and
[was replaced](bugs/duplicate-put-reported-as-new.md).

## Thresholds and budgets in release 0.2.0

| Condition | The node |
|---|---|
| Requests have waited over 200 ms for 0.5 s | Serves the newest first, and sheds late small ones |
| A request has waited for its `Epochstore-Timeout-Ms` header, or 10 s | Sheds it unstarted |
| Small requests have waited over 10 ms for 0.1 s | Starts 10 TLS handshakes a second, taking client addresses in turn |
| Memory is in use | Moves large transfers in blocks of 64 KiB |
| A memory budget is 7/8 full | Sheds, and disconnects clients that have not moved 64 KiB in 2 s |

| Budget | Share | Default |
|---|---|---|
| Small requests and unread responses | 1/8 | 128 MiB |
| Large transfers and large JSON bodies | 3/8, at least 48 MiB | 384 MiB |
| Chunks on their way to replicas | 1/12, at least 14 MiB a thread | 84 MiB |
| Hot blobs | 1/8 in memory files, 1/32 in the heap | 160 MiB |

A connection also holds its TLS session and one socket read. Small responses that are already being fetched can exceed their budget briefly.

Beyond the connection limit, a further 1,024 connections get one health check, scrape or 503. Before a node closes a connection after an error, it
discards input for up to 60 s, so that the response is not lost.

A fast `PUT` above 2 MiB streams to the replicas. The node keeps the body until it is saved, so that it can replace a failed replica. Above 8 MiB, after 0.5 s or without memory, it uses
`DATA_DIR/spool`, which needs that much free space plus 512 MiB.
