# One rule for bulk commands

`put`, `get`, `renew` and `mirror` each had their own pacing and retries, or none. Eight bugs came from that: a command overloaded a slow link, or ended at its first error, and the rest of its blobs expired or had no backup.
They now share `RetryPolicy`, one instance for each command and cluster, and its `TransferWindow`. The options below were rejected by reasoning, unless they have figures.

| Question | Choice | Rejected |
|---|---|---|
| Pace | The bytes in flight are those completed in the last 0.5 s and one round trip, and at least 128 KiB | The earlier floor of 1 MiB is 2.5 s of three copies at 10 Mbit/s, above a request's timeout of 2 s. Without the round trip, the window would never grow on a path of 500 ms |
| Blobs with absent replicas hold the window for a timeout | After a failure without any success meanwhile, 128 transfers may run until the next success | Expiring their charge by time would also add load to a link that is merely slow |
| When a request gives up | After 3 attempts without progress of any other. An attempt that has outlasted two of them counts as progress, since the client ends a transfer that moves nothing | A fixed count fails the excess of an overload. Counting only completed requests fails small ones beside a large blob |
| When the command gives up | After 3 rounds of failures without progress, if an existence check of 256 evenly spaced digests then decides none | A count of failures in a row, earlier 64. A mirror goes in the order of the digests, so one bad partition, or 64 unreadable files, looked like an outage |
| A wrong address | A client that has never had a map gives up after its first attempts | "No success yet" also ended a command whose first blob had absent replicas |
| A full namespace | Stop writing, go on checking | Trying each write would download every missing blob of a mirror first, and `NO_SPACE` takes a timeout each |
| The result | Name each failure as it happens, and throw the first at the end | A new exception type would break programs that catch `BlobNotFoundException` from `getTree` |

**Costs.** A `put` of one file to a partition with two absent replicas fails after three timeouts instead of one. An outage ends a command after about four. While many partitions are unavailable, uploads are slow, since each failing write
holds its share of the window for a timeout. The probe needs the ledger's majority, so without it three rounds of failures count as an outage.

**Speed.** 10,000 files and 147 MB on tmpfs, 3 local nodes, 6 CPUs that other work shared, alternating after one warm-up round. Any difference is within the noise.

| Seconds | 0.4.0 | With this rule |
|---|---|---|
| `put --tree` | 3.4, 2.1, 2.3 | 2.7, 2.6, 2.3 |
| `get --tree` | 2.9, 1.8, 2.3 | 2.2, 2.2, 2.6 |
