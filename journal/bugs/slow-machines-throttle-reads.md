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

**Cost.** On a busy machine, that reproduction failed one read in 2 of 3 runs with the fix, and in 1 of 3 simultaneous runs without it.

**Tests.** `SaturatedLinkTest.fewSlowReadsDoNotLimitTheReadsInFlight` and `SocketProgressTest`.
