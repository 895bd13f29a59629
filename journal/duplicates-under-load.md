# Duplicate PUTs beside large existence checks

## Problem

PUTs had timed out under thousands of duplicates a second and large existence checks, while a patched node caught up. `workloads/duplicates-patched.json` has 4,800 duplicates and 20 checks of 10,000 digests a second.
One run each with TLS, in memory, on 12 server CPUs of a Zen 3 guest beside another benchmark, after duplicates' verifications were batched:

| Protocol | Failed operations | Worst window's GET; PUT p99 (ms) | The other windows' PUT p99 |
|---|---|---|---|
| Native | 0 | 92; 114, in the first window | 13 to 43 |
| Native, three times the rate | 0 | 416; 422, in the first window | 28 to 176 |
| HTTPS | 0 | 59; 100, in the first window | 13 to 95 |
| gRPC | **1,382**, of which 325 were PUTs and 1,046 checks | 4,424; 4,588 | 1,229 to 2,458 |

No run meets the latency limits. The generator's own delay was nearly as high in the native runs.

Only gRPC's checks verify copies and read sizes, and 200,000 digests a second exceed these CPUs. So checks must fail, but PUTs should not. Each loop ran up to 16 checks at once, and a PUT's requests waited behind theirs.

## Options

3 nodes on 3 CPUs of a busy machine, with 4 checks of 10,000 digests and 220 PUTs a second; one run each. Nearly all checks missed their deadline in every row.

| Limit for each loop | PUT p50; p99 (ms) |
|---|---|
| None | 375; 1,475 |
| 2 groups of size reads | 643; 2,638 |
| 1 large check | 46; 190 |
| **2 large checks** | 95; 553 |

The first guess, that the size reads filled the client's windows, was wrong. Two slots are chosen so that one check which waits for large blobs does not stop the others, and each gives up its slot after 5 s.
A check whose call has ended meanwhile is skipped.

## With small calls on the request loops

[Small calls](grpc-transport.md) no longer share a loop with the checks. After a wait of 0.5 s the newest check goes first, which did not save them: nearly all still miss their deadline of 2.5 s.
Their verifications run at normal priority, and starved the large transfers. So while checks are cancelled, a slot now pauses for 8 times the loop's wait for a CPU.

A fifth of the rate on 4 nodes and 3 CPUs of a busy machine, one run each:

| | Failed large PUTs; GETs | Their p50 (ms) | Failures in a window before the restart, with its 25 checks |
|---|---|---|---|
| Without the pause | 418; 42 | 2,540; 1,434 | 27 to 155 |
| With it | 109; 19 | 889; 485 | 14 to 32 |

**The workload still fails.** On 12 CPUs of a Zen 3 guest, beside another cluster, 11,899 operations failed, against 1,382 in the first table's run. Six of its eight windows lost 78 to 120 operations, about their 100 checks, with a PUT p99
of 61 to 199 ms instead of over 1,200. The other 11,090 failed in the two windows in which the patched node returned, and include what the generator shed. In the small cluster, the sampled timeouts of small calls were all at one node, as the patched one became ready.

The cause is not isolated. One guess: starved large calls and checks fill the 128 streams of a connection to the cold node, and small calls wait in the client. Returning sizes with the check, which would save a read for each digest, is not built.
