# Operations in a cluster that is never healthy everywhere

## Problem

On 240 machines a drain was refused for 279 s, a retire for 217 s and a maintenance for 122 s ([where-time-goes](where-time-goes.md)). Each refusal was safe, but was about one moment: every
peer had to answer within the same second, report no lag, and not be catching up.

## Options

| Option | Verdict |
|---|---|
| Accept every request, and let it wait with a blocker | Rejected. The fourth promise says "refuses", and a maintenance takes its node out of the sets when it is accepted |
| Judge a drain only by its own nodes, since they serve until it is done | Rejected for the same promise: a drain beside two dead replicas must be refused |
| Keep a refused request's evidence for its retry | Rejected. Evidence must follow the request |
| **Collect the evidence over several seconds** | Chosen. The rule was already "has answered since the request arrived", and the state machine is unchanged |

The leader pings again while a node's last heartbeat is under 5 s old, pings nodes that join meanwhile, and starts the syncs without waiting for the last ping. A node that has just pulled a cover holds every saved
blob, so its lag does not exclude it; its damage does. Exempting the sets that began after the request was [unsafe](bugs/absorbed-set-admits-maintenance.md). A request that is unsafe even in the best case is refused as early as before. The limit of 9 s is set by the 12 s of a forwarded change.

The first version gave up when the best case was unsafe, and the maintenance below was still refused 6 times. After a home has returned, its substitute's writes count on one node less until it reports, and some partition was always in that
state. The leader now waits for such reports too.

The cost: a refusal takes 5 s if a machine has just died without resetting its connections, and 8 s during a backfill that the request depends on.

## Figures

The simulated cluster of [partition-epochs](partition-epochs.md), with its eight pausing nodes. The operator retries after 200 ms. Both columns have partition epochs.

| Request | Before | With late returns and this |
|---|---|---|
| Maintenance of 4 | Refused 33 times in 40 s, and never accepted | Accepted at the first attempt, after 7.6; 3.4; 3.2 s (three seeds) |
| Retire of a dead node | Refused 24 times, and accepted after 30 s | Accepted at the first attempt, after 3.6 s (before the wait for reports) |
| Drain of 3 | Accepted after 0.5 s, so the refusals were not reproduced | 0.2 s |

With 240 simulated nodes, 24 of them pausing, and 4,096 partitions, each request was accepted at its first attempt: a drain of 10 after 2.3 s, a maintenance of 12 after 4.4 s, and the retire of a dead node after 3.0 s.
They were done after 11 to 14 s. That is one seed, with almost no data.

Completion still needs one moment in which all of an operation's partitions permit the stop, since that is what "safe to stop" says. Above it took 3 to 10 s more.
A drain of 10 among 240 nodes needs about all 230 others to be sound at that moment. If each is silent or lagging with an independent probability p, that has the probability (1 - p)^230: 10% at 1%, and 0.1% at 3%. That is a calculation; no run has shown a stall.

| Option for a drain or retire | Verdict |
|---|---|
| Count a member that lags among the 3 copies of the settled blobs | Chosen. It holds those blobs. The 2 live copies of all blobs still exclude it, so lag delays the end only on two members of one partition |
| Count a third member that has been silent for less than `down_timeout` | Not built. A drained node would stay safe to stop for 10 s instead of 2 after a crash of that member, which is the window of [a fixed bug](bugs/drained-node-counts-corrupt-copy.md). Reconsider it if a fleet's drain stalls on silent nodes |
| Remember each partition that has once had 3 responding copies, or accept a later heartbeat as proof of an earlier moment | Rejected. At the decision, a dead third member looks like a paused one, so each is the previous option with another window |
| Have the peers verify once a drain has stalled, so that 2 copies suffice | Not built. It is the only safe way around a silent third member, but 2 members of each partition must still answer at one moment. For the 2,050 partitions of those 10 nodes, that has the probability 54% at p = 1%, and 0.4% at 3%, and it reads twice the drained data |

A maintenance keeps its rule: beside a substitute without a backfill, both peers are the 2 live copies. Smaller batches have fewer peers.

The leader also proposed completions only from a plan without any move in the cluster, which the waves of a concurrent add make rare. A drain, retire or maintenance is complete by P8 alone, so it no longer waits for that (`CompletionTest`).

## A dead node whose peer has restarted

In a run of `fleet.json` on 240 machines, one node died, and one that shared 3 partitions with it restarted. Those partitions have no cover: only the two may have acknowledged a write, and the second disk may be old. So the dead node's retire
needs a declared loss, which the runbook advises once nothing else blocks it. It was refused for 245 s, and with it the repair, a drain's end and a rack's maintenance, since nearly every refusal under load also named `TOO_FEW_COPIES`:

- The missing cover made the best case unsafe, so the leader refused after 1 s. It neither waited for slow pings nor asked lagging nodes to sync, and then named them.
- The restarted member was named in the uncovered partitions, where no sync can confirm that it is up to date.

| Option | Verdict |
|---|---|
| Ignore lag in the retire of a dead node, which it cannot worsen | Rejected. The fourth promise refuses a retire that leaves a blob below two copies |
| Report only `NO_COVER` whenever it applies | Rejected. It would hide a partition with one survivor from an operator who is about to declare a loss |
| **Finish the probes if only the cover would remain, and name an uncovered partition with two responding holders once** | Chosen. No decision changes, only the blockers and the time of a refusal |
| Count one live copy for such a partition in status | Rejected again ([true-status](true-status.md)): after an old disk, a saved blob is on no running node |

`DeadAndRestartedPeersTest` has that schedule on 24 simulated nodes, of which three pause for 1.8 s in every 4. Before, 3 of 10 refusals named only the cover, and no two in a row; now all 10 do, after 1.2 to 1.8 s instead of 1.0.
The retire was then accepted at once after the declaration, and a maintenance 30 s later. A node that lags for longer than the probe's 4 s is still named, and no real fleet has run this yet.

## Waves

A wave ends only when its reports have been committed, and `ReportBatcher` paused for up to 3 s while retries were slow. [Partition epochs](partition-epochs.md) remove those retries, and so that pause.
Waves also follow a node's fetch rate now ([repair-pacing](repair-pacing.md)).
