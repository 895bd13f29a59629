# `mirror --forward` sent small blobs seven times, and failed on a slow link

**Found by** an independent model-run test of slow links.

**Symptom.** At 10 Mbit/s, 12 MB of blobs of 60 kB put about 90 MB on the link, and the run failed.

**Cause.** At least 1 MiB was in flight, and a small forwarded write had 300 ms, including its wait for the link. Each timeout added three direct copies to that queue.

**Fix.** The window of [the rule for bulk commands](../bulk-commands.md) starts at 128 KiB. A small forwarded write has 2.1 s, and falls back earlier only if its forwarder has answered nothing for 300 ms and for twice the recent latency. If all members look slow, one that still answers forwards.

| Step, each on saturated CPUs | Bytes on the link, by the content's |
|---|---|
| The window alone | 3.1 |
| Waiting while the forwarder answers within 300 ms | 2.3 |
| And for twice the recent latency | 2.1, 2.6 |
| Forwarding through a slow member that has answered within 200 ms, and assuming a latency of 0.5 s at first | 1.8, 2.6 |
| That has answered within twice the recent latency | 1.3, 1.2 |

A log of the fallbacks showed why the early steps gained little: a few fallbacks filled the link, all members then counted as impaired, and every later write went direct.

**Cost.** A new client's first writes wait 1 s instead of 300 ms for a silent forwarder.

**Tests.** `WriteTest.waitsForASlowForwarderOnlyWhileItAnswersOtherWrites`, and the reproduction.
