# What the fixes of 0.3.0 cost on the data path

Each `bug-*.md` states its own cost. One attempt to time them together was inconclusive. It alternated release 0.2.0 with be0411bd on a 32-core AMD EPYC guest, with
`bench micro mix --size 4KiB --concurrency 256 --server-cpus 0-3`:

| Code | Operations a second |
|---|---|
| 0.2.0 | 25,564, 38,790, 25,026 |
| be0411bd | 25,397, 92,578, 76,307 |

The guest's own variation is far above any difference, so this shows neither a cost nor a gain. The preload for 1 MiB reads over HTTP timed out in all three runs of 0.2.0 and in
one of the other three, which gave 7,145 and 2,727 reads a second. No gRPC run finished. The figures in the manual are therefore still those of 0.2.0.

A second attempt had the data in memory, 8 server CPUs and no ahead-of-time cache:

| Operations a second | 0.2.0 | 8ecfecc6 |
|---|---|---|
| 4 KiB mix | 168,846, 240,393, 258,516 | 195,492, 253,201, 259,683 |
| 1 MiB GET of 200 blobs over HTTP | 13,227, 14,760, 15,334 | 13,658, 13,245, 13,114 |

Small requests show no cost. The median of the large reads is 10% lower, at 510 instead of 432 µs of server CPU each.
