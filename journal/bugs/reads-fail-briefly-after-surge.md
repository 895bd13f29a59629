# Operations failed for about 10 s after a surge on a saturated link

**Found by** the runs for [reads-fail-after-surge](reads-fail-after-surge.md), of which this is the remainder.

**Symptom.** 50 clients use half of a link of 50 Mbit/s, and four times that load for 3 s. [The target](../../docs/benchmark.md) is no failure from 2 s after a surge. In one run, 374 reads and 8 writes failed as
`UNAVAILABLE` from 2 to 12 s after it, and none in the next 20 s.

**Cause.** The surge leaves 16 MB of backlog, which a fair queue would serve within 2.6 s. But every read was sent at once, since a client's windows are per node and never below 32 requests.
So 500 responses competed for a buffer that holds 17. Connections then spent seconds in TCP's backoff, and the duplicates of their reads took a quarter of the link.

**Fix.** `LinkWindow` limits a client's small reads at all nodes together, to its recent rate times its best latency plus 100 ms, and at least one. The backlog then waits in the clients.
Each figure is one surge, on 4 CPUs of a busy machine.

| Client | Failed GETs from 2 s after the surge |
|---|---|
| Before | 389; 356 |
| The window, which a read may bypass after 2 s | 6 |
| ... and duplicates are free after 2.5 s. The bypass released the whole backlog at once | 219 |
| The window without a bypass. Equal shares starve the clients that happen to have the longest backlogs | 71 |
| ... and a duplicate only after 0.7 s of silence; after 0.4 s | 66; 178 |
| ... one more slot for every 8 waiting reads, disturbed by a build | 347; 421 |
| One more slot for each 1.25 s that the oldest read has waited | 1 |
| ... and a duplicate after 0.8 s of silence, outside the budget | 0; 3 |
| ... and clients with short backlogs pause between reads (not kept) | 0; 0 |
| The row before, but only for 3 s after the kernel has reported reordered packets or a long round trip | 306; 1; 9; 3; 4 |
| ... for 10 s, and retransmitted requests count too | 0; 3 |
| ... and a slot for each 0.6 s beyond 1.2 s | 0; 0; 1 |
| The same with a surge that is a tenth larger, as in the rows below | 0; 1 |
| ... with pauses, later but faster growth, and the oldest read first until 4.5 s (not kept) | 0; 55; 68; 3; 1; 16 |
| **A backlog of over 3 s and 11 reads sheds its oldest** | 0; 0; 0 |
| ... of over 2.5 s and 9 reads | 0; 0; 0 |

More slots make every response slower, since each connection's window stays at a few packets. So near the link's limit only shedding gives a margin: with it no read took over 4 s,
against about 60 without. Its cost is 16 to 19 reads that fail in the first 2 s after the surge, and some during it, which were not counted.

Without the kernel's evidence the window would also shrink for a slow disk, which more concurrency helps. The wrong guess was that lost responses leave gaps: this link drops them whole,
and only the client's own retransmission shows that. Nothing on the nodes had to change.

**Left.** Gateways have no such window, and neither have clients without epoll.

**Tests.** `SaturatedLinkTest`, and `bin/reproduce reads-fail-briefly-after-surge`.

## The regression of 0.4.0

After [the stricter evidence](slow-machines-throttle-reads.md) and [the measures for slow nodes](../slow-nodes.md#the-cost-on-a-congested-link), about half of the runs failed a few reads again.
A temporary trace recorded every wait, request and response of each read, with the window's state.

**Cause.** In the six timeouts that were examined, the response was arriving, at a few packets for each round trip, and was complete 0.06 to 0.65 s after the deadline. Four of those reads had been sent early in the surge, and two had waited 3 s in the window.
The window learned only from completed reads, and in the surge's first second hardly any completes. One client had 20 reads in flight when it closed, after 2.2 s. Each client had also sent about six duplicates: three until it
counted as congested, and then its credit, since the delay of three times the mean latency was still that of the idle link. Those took 1.7 s of the link's time.

**Fix.** Each tick checks a slow read whose connection is receiving data, and counts it once toward the same share of 15%. A silent connection is no evidence, so slow nodes still close no window.
A congested client also waits at least 0.4 s for a duplicate.

Five runs each, side by side on 6 CPUs of a busy machine. A sixth run of the first row failed reads before its surge.

| Client | Failed GETs from 2 s after the surge | Reads over 4 s | Responses that were not needed | Failed GETs until 2 s after the surge |
|---|---|---|---|---|
| Before | 26; 1; 0; 0; 2 | 27 to 151 | 273 to 331 | 123 to 198 |
| The window counts arriving responses | 0; 0; 0; 0; 0 | 8 to 15 | 199 to 237 | 177 to 222 |
| **... and no duplicate before 0.4 s** | 0; 0; 0; 0; 0 | 1 to 9 | 153 to 169 | 125 to 172 |

Without the trace, 8 of 8 runs then passed, four at a time. The slowest traced read took 4.7 s of its 5 s, so the margin is small. `SimulatedFleet` with a tenth of the nodes at a quarter of their speed fails no operation, before or after.
Its PUT p99 of each 10 s was 107; 72; 69; 77 ms, and is 100; 78; 68; 74 ms.

| Option | Verdict |
|---|---|
| Extend the deadline of a small read whose response is arriving, as that of a large one is | Rejected. It would hide the late window, and small reads would outlast their timeout |
| Fewer than three duplicates before a client counts as congested | Not tried. Those are most of the remaining ones, but a read must pass two silent nodes |

**Cost.** A client whose last three duplicates are all unanswered leaves a silent node after 0.4 s instead of a few milliseconds, until any read completes.

**Tests.** `SaturatedLinkTest.limitsTheReadsInFlightBeforeTheFirstResponseOfASurgeIsComplete` and `spendsNoCreditOnDuplicatesAtTheStartOfASurge` fail without the fix.
