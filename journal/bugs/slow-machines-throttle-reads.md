# Slow machines made clients throttle their own reads

**Found by** `fleet.json` on 240 machines ([fleet-runs](../fleet-runs.md)).

**Symptom.** 4.95 million GETs failed with "this client has offered more than the replicas can serve", beside 688 failed PUTs. The GET p99 was 1.5 s, above the PUT's, where bare round trips had 0.2 s.
A generator machine with 31% idle time lost 4,163 reads, and a saturated one 590,000.

**Cause**, by reading the code; the run had no counter for it. [`LinkWindow`](reads-fail-briefly-after-surge.md) took the link for congested:

- Its evidence was any retransmission on a connection since its last check, which could be minutes ago, and counted for 10 s. Those machines retransmitted 0.1 to 0.4% of their segments, so it was always there.
- One answer of a slow node raised the mean latency past the target. A client with 45 reads a second then had 5 slots, which the next reads of slow nodes filled. Its rate fell, and the limit with it.
- A response that waited for the client's own loop counted as slow too.

**Fix.** The window closes only if 15% of the recent reads have evidence, which is one or two of a client with few reads. A connection is evidence if it had a gap, retransmitted during that read, or has a queue in its round trip, and never if the response has lain in the socket for 60 ms.

**Rejected.** Evidence from 4 of the last 8 reads: clients with 4 reads a second then reacted too late, and `SaturatedLinkTest` failed reads after a surge. Three slow reads in a row: a lossy link completes its fast reads first, and `reads-fail-briefly-after-surge` failed 309 reads. Requiring the loss of an eighth of the segments since the last check: each connection's first loss then went unnoticed, and that reproduction failed in 2 of 3 runs. Subtracting retransmissions that the peer reports as duplicates: a response that is
lost whole looks just like that.

**Cost.** On a busy machine, that reproduction failed one read in 2 of 3 runs with the fix, and in 1 of 3 simultaneous runs without it. The window now [also counts responses that are still arriving](reads-fail-briefly-after-surge.md#the-regression-of-040).

**Tests.** `SaturatedLinkTest.fewSlowReadsDoNotLimitTheReadsInFlight` and `SocketProgressTest`.

## Starved clients

**Symptom.** In the next run of `fleet.json`, all 2,942 failed operations were reads that the window had shed, on 4 of 128 generator machines during 2 to 6 s in which other guests took 45 to 70% of their CPU time. Their PUTs all succeeded.

**Cause.** The evidence was real, since the machine's tunnel was starved too, but the latency did not depend on the reads in flight. The limit is the recent rate times about 100 ms, so at a latency of 400 ms each lowered the other.

**Fix.** If the window's own timer runs over 100 ms late, the client counts as starved for 5 s. It then keeps the slots that its rate of the last 30 s needs at a latency of 1.5 s, and sheds no backlog under 3 s of that rate.

| Option | Verdict |
|---|---|
| Open the window of a starved client | Not built. Traces of `reads-fail-briefly-after-surge` on busy CPUs show loops that stall in the surge, which would release the whole backlog |
| Never limit a client below its earlier rate | Not built. Such clients would keep a link saturated whose capacity has fallen, or that others have filled |

**Left.** A client whose timers are prompt, behind a starved tunnel, is still limited. The fix has not run on a fleet. With it, `reads-fail-briefly-after-surge` passed 12 of 12 runs.

**Tests.** `SaturatedLinkTest.starvedClientKeepsItsRate` has 40 reads a second of 400 or 800 ms, on a loop that pauses for half of the time. All four of its cases shed reads without the fix. `starvedClientStillLimitsASurge` checks the bound.
