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

## After the starvation was fixed

That guess was not needed. The bulk threads [starved](bugs/small-grpc-calls-starve-large-calls.md), and with their guard only checks fail, also while the patched node returns. So a limit of 512 streams was not tried.

A quarter of the rate, which is 5 checks a second, with TLS and in memory, on 4 server CPUs of a guest with other work on its other CPUs. One run each; failures include the warm-up.

| Version | `verification_max_age` | Failed checks | Other failures | Timed checks that succeeded, of about 200 |
|---|---|---|---|---|
| Before, with the preload's ramp | 0 | 272 | 119 | 0 |
| The guard | 0 | 274 | 0 | 0 |
| Also sizes in batches | 0 | 256 | 0 | 0 |
| **Also an end to cancelled checks** | 0 | 251 | 0 | 3 |
| The guard | 14d | 207 | 0 | 65 |
| **All three** | 14d | 124 | 0 | 117 |

- **Sizes in batches.** `LocateBlobs` already returns sizes, so a check of over 256 saved blobs sends one for each node and 2,048 digests, instead of a read for each digest. What it omits is still read, as is everything below version 4.
- **A cancelled check** starts no further slice. It had verified all its blobs for a client that had gone.

Neither helps while every copy is read, and the last row does not separate them. The scheduler's counters show why: of the 4 cores, the replicas' loops take 0.9, the store's read threads 0.8, the request loops 0.6, the bulk loops 0.5 and the compilers 0.4 to 1.
`perf` is flat, with 3.5% for the copy from the files at the top. A check also needs 20 rounds of 4 slices, so it misses 2.5 s once a round takes 125 ms, and the p50 of a PUT alone was 40 to 100 ms.
Larger slices were not tried, since their size protects slow disks. **The workload still fails**, and `large-grpc-checks-miss-deadlines` reproduces that.
