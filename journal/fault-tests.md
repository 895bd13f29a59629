# Fault tests on real processes

## Problem

The simulator checks the protocol, but not Ratis, sockets, signals, files or the launcher. The promises also need tests on
real processes, and those must pass on 2 busy cores, where any assertion on latency fails sooner or later.

## Choices

| Question | Choice | Why |
|---|---|---|
| Load | `BackgroundLoad`, on the public client and the benchmark's `BlobContent` | The benchmark's generator follows a fixed timeline, and a test waits for conditions |
| Operation timeout | 60 s, not the product's 5 s; the worst latency is printed | Worst case seen: 98 ms on 32 shared cores, but 5.3 s with 40 nodes on 2 cores |
| Evidence for copies | Ask the nodes (`CopyAudit`) | The ledger counts a partition without a cover as one copy even after it has been copied |
| Old maps | `HeldMapWriter` sends raw writes | The real client fetches the new map after its first refusal, so it cannot be held |
| Timers and budgets | Only lower bounds on time | A slow machine cannot break them |
| Order of repair | Count the blobs that overtake a single-copy blob on its target, at 16 KiB/s a node | Independent of CPU speed |

## Findings

**A queued transfer kept its old priority.** `TransferScheduler` read a partition's live copies when a transfer was queued.
If two holders then failed, the last copy waited behind the drain that was already queued, and still yielded to client
latency. This was found by reading the code for `DrainWithFailuresTest`, which reaches it only if the partition was already
moving. The queue is now reordered on each map; `TransferSchedulerTest` is the regression test.

**Does the test notice a wrong order?** With the queue changed to first in, first out, it fails: 72 blobs overtook a
single-copy blob, against a limit of 12, and the time below 2 copies was 33.8 s instead of 12.9 s.

**A wrong guess.** The first version killed two nodes from one `add`, and no blob was left with one copy. The test now kills
one original and one added node, with 2,048 partitions, and still asserts that such blobs exist.

**Two permanent failures need an operator.** Partitions that both killed nodes shared are copied at once, but they have no
cover (P5). They settle only after `declare_loss`, and until then a read of an absent blob there is `UNAVAILABLE`. The
load therefore looks up no absent digests in that interval.

**Unexplained.** One run of the minority test took 107 s, at a load average of 150. The next three took 33 to 36 s, two of
them on 2 cores, and showed no stall in any step.

## Figures

One run each, on a 32-core machine that other work kept at a load average of 40 to 130. No answer was wrong and no
operation failed.

| Case | Result |
|---|---|
| 3 pauses of 3 s | 0 epochs, 0 bytes moved, 596 writes during the pauses, worst latency 98 ms |
| 10 of 40 drain, 2 killed | 25 blobs with one copy, for 12.9 s, of which `down_timeout` is 10 s. On 2 cores: 22 blobs, 16.0 s |
| Held maps | 20 placement changes in 80 epochs; 338 writes saved, 2,797 met `STALE_EPOCH` |
| Patching 5 nodes | 4,339,234 bytes moved for 4,351,985 missed |

## A timeout in the first full test run

In the first run of the whole suite, three consecutive writes in `DataApiTest` timed out, for about 15 s in all. Benchmarks
were writing and deleting tens of GB on the same disk (load average 85). A duplicate write in the same seconds, which needs
no fsync, took 0.16 s, so a stall of the disk is the likely cause; it was not observed directly. The first suspect was
`LargeBlobTest`, which ran at the same time. Running the two together reproduced nothing, and an independent process saw no
fsync above 0.4 s. The test was not changed.

## A change before the first epoch

`LedgerSecurityTest` failed once: its change arrived between the first election and the commit of epoch 1, and got a final
`INVALID_STATE`. The leader now answers as if there were no leader yet, which callers retry. The test was not changed, and
hits this window only by chance; `CoordinatorTest` has a deterministic case.

## Elections that never completed on 2 cores

At `07594dc`, `bin/test` on 2 CPUs failed in 18 of the ledger's tests, which waited 60 s for their first leader, and a second run of them failed too. So did
`dc52853`, with 15. The first guess was the shared disk, but the same tests passed on it at that time on 20 CPUs.

The module asks for 4 tests at a time. JUnit's fork-join pool adds a thread for each one that blocks, so all ran at once: about 50 members and 900 threads.
The pool is now capped at 4. No assertion, timeout or fault changed, and an independent review confirmed that.

The failure also showed a limit of the product. Ratis abandons a round of an election after 300 to 600 ms, and never lengthens that. With every fsync
delayed on 3 members in one JVM, a failover took:

| Delay of an fsync, ms | 0 | 100 | 200 | 300 | 400 | 500 | 600 or 700 |
|---|---|---|---|---|---|---|---|
| Failover, s | 0.6 | 1.0 | 1.2 | 1.5 | 1.5 to 2.8 in 3 trials | 4.6; 7.3; 17.0 | None within 25 s, in 4 trials |

An existing leader still served at 700 ms, and service resumed 0.4 s after the delay ended. A backoff is not built: Ratis has no extension point for the
timeout, and a longer fixed one would slow every failover. docs/ledger.md states the limit.

## A new member's first answer on 2 cores

With that cap, `LedgerMemberTest.replacesADeadMemberWhoseReturnHasNoEffect` failed on 2 CPUs: the leader refused a new member that was listening, as if no process
were there. It waited 500 ms for the status of a process that had just started beside ten others. That the answer was merely late is inferred, since the member's log
was not kept. A change of the members now waits 3 s, so a paused member delays it by that long. The test is unchanged.
