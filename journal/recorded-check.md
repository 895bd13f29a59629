# The recorded check of 0.4.0

## Method

A model that wrote none of the product listed the promises of the brief and the manual, compared [`record-check`](../docs/black-box-check.md#all-interfaces-tls-and-retention) with them, and ran it.
All runs had TLS, and 5 or 6 shared Xeon vCPUs for servers and clients together. That carries 300 to 600 events a second; a sample showed 31% idle time. This is a check of answers, not of the peak rate.

| The check lacked | Added |
|---|---|
| Git LFS, the Python client, trees, gRPC checks of over 256 blobs | Recorded like the other interfaces. A tree's digest is computed from the manual's format |
| A node that is stopped because it is safe to stop | The scenario `patch` |
| Quotas, usage, the erasure of purged blobs, the final copies of retained blobs | A fifth namespace, and rules N8, N11 and N15 |
| Health; an accepted request without effect; the ledger's members after a change | Rules on fresh answers |
| Changes at a minority's member: 1 request in 8 runs | Each audited partition includes a member, which gets three |
| This release before `upgrade commit` | The option `version3` |

**Would it notice?** It detected every error that was planted in four records, 31 to 34 in each. One run on a build with five defects found four: expiry at a third of the retention, a purge that nodes do not apply,
no majority check, and a usage one too high. It missed the reverted fix of gRPC's reset, which needs far more cancellations than this load has; `bin/reproduce` has a case for that.

## Runs

A fault is one injection, which may hit several processes. The letters name the findings below.

| Commit | Scenario and seed | Events | Faults | Broken rules |
|---|---|---|---|---|
| `d51bed7c` | `single 9101` | | | The recorder crashed (h) |
| `d51bed7c` | `single 9101` | 83,201 | 5 | Five, all (h) |
| `d51bed7c` | `patch 9102` | 77,680 | 25 | c, and two (h) |
| `d51bed7c` | `overlap 9103` | 74,129 | 31 | |
| `d51bed7c` | `audit 9104` | 76,876 | 5 | One (h) |
| `d51bed7c` | `overlap 9106 version3` | 60,271 | 29 | |
| `be0a8b58` | `single 9107` | 101,672 | 9 | |
| `be0a8b58` | `scale 9108` | 34,874 | 5 | |
| `455b70fb` | `overlap 9110` | 88,468 | 13 | **a** |
| `455b70fb` | `audit 9111` | 68,522 | 6 | **b**, f |
| `455b70fb` | `patch 9113` | 69,078 | 22 | e |
| `c6a431d4` | `audit 9111` | 58,867 | 5 | |
| `9703f58f` | `overlap 9201` | 138,588 | 35 | |
| `9703f58f` | `single 9202` | 117,101 | 12 | |
| `9703f58f` | `audit 9203` | 96,296 | 5 | g |
| `9703f58f` | `patch 9204` | 82,616 | 18 | |
| `9703f58f` | `overlap 9205` | 128,868 | 32 | |
| `9703f58f` | `scale 9206` | 40,486 | 5 | |
| `9703f58f` | `overlap 9208 version3` | 66,664 | 20 | |
| `9703f58f` | `overlap 9210` | 109,174 | 28 | |
| `9703f58f` | `audit 9111` | 69,763 | 4 | |
| `9703f58f` | `audit 9213` | 67,436 | 4 | |

Three more were stopped early, for a change of the recorder or the product, and were not checked.

The 10 runs on the final code, `9703f58f`, have 916,992 events and 3,250,030 checks of 107 rules, with 64,528 saved blobs in `default`. Their 163 faults are 55 stops and kills, 31 pauses, 56 network faults and 21 faulty disks.
The histories have 75 drains, 36 maintenances, 58 retires, 65 additions, 4 declared losses, 83 sweeps, 109 deletions and 95 purges, and 32 changes of the members were requested. **No blob was lost, and no answer was wrong.**

Some rules have few samples there: a drain of 10 nodes during 2 failures has 1, a stopped node's reported health 3, copy counts against the files 13, and changes at a minority 15.

## Findings

| | Finding | State |
|---|---|---|
| a | [A former leader reverted an acknowledged change of the members](bugs/former-leader-reverts-member-change.md). Only the final health showed it, so a rule now compares the members | Fixed |
| b | With two replicas cut off, the write of a blob that a full namespace had got `QUOTA_EXCEEDED`, from a substitute without the claim | Fixed: it is `UNAVAILABLE`, though with the quota's message |
| c | Python's `check_blobs` does not repeat undecided digests at another node. One node that was cut off, but that the client reached, left 2 digests undecided | Open. The result is documented, but the rule on single faults still reports it |
| d | With one member cut off and an idle ledger, a replacement of another stalled for 31 s, with the new member "waiting for the leader's log". It finished 0.4 s after an admin read had appended a barrier | Open; see below |
| e | A sweep kept 3 blobs that were written in the 1.2 s before its generation opened. Each had a paused replica, whose copy the client repeats in the newer epoch | Permitted. The rule now allows 6 s |
| f | A minority's restarted gateways failed 4 of 372 reads of blobs that were in its files. Probably those were released copies on a substitute; the record cannot prove it | The audit now asks the ledger for the holders first. Four runs since, two with that seed, had no failure |
| g | One Java call took 20.2 s. It was among its JVM's first, all of which waited 13 s or more while the JVM compiled the recorder's source beside another test | The recorder now waits for that start |
| h | The recorder's own: a disk fault at a node without a directory; workers that knew only the founding members; a quota's warning taken for bad health; the wrong line of `put --tree`; an estimated usage taken for exact; and rules against a patch's refusal during a partition, a full namespace's other errors, and a download whose blob was deleted | Corrected |

**The stall (d)** stopped the setup of `former-leader-reverts-member-change` in 1 of 2 runs on the final code, and a variant in 1 of 6. By reading only: `Promotion.limitMatchIndex` caps a joining member's acknowledgment,
and a heartbeat counts only committed entries, so nothing raises it before the next entry. That case now polls the members before it waits for the removed one's exit, and passed 3 of 3.
`member-change-stalls-on-idle-ledger` keeps the former order of those steps, but did not stall in 22 runs, nor did 36 replacements in a variant with a cut-off follower or leader.

The removal of the leader through a follower often gets `OUTCOME_UNKNOWN`, since the leader exits before its answer arrives. Each such change was applied.

## Reviews

| Commit | Evidence |
|---|---|
| `391a86c0`, no epoch before a removal's command | One thread appends in the order of submission. Its test fails without it. In `version3`, 19 removals were accepted, each within 4.1 s |
| `b4b37387`, gRPC's reset | With about 30,000 cancellations in 15 s, 837 of 3,914 other reads failed without it, and 0 of 3,230 with it |
| `601a4d6a`, `d51bed7c`, prebuilt codecs | All 1,932 classes that `ArchitectureTest` ignores are nestmates of their records, and refer only to those, their components and the codec's own classes. So all are still used, and no source escapes the test |
| `ead63990`, `9d169353`, slow nodes | They change only probes, pings and third copies, and came without unit tests. The count of impaired peers can drift until the next map, and includes retired nodes |
| `08cb6e6d`, the removal of `reproductions/run` | The queue finds every case, with the same timeout and verdicts. Twelve cases left with their features: version 2, `lease_time` and the Python example |
| `dcfa8074`, a starvation's test | It separates the fix from the defect better, but no longer limits a transfer to 9 s, which the fixed code has exceeded |

A reading of the other changes of the product and its tests up to `9703f58f` found no fault and no weaker test.
