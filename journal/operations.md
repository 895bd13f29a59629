# Operating the cluster

## Following the runbooks

Each runbook was followed with the unpacked package, on loopback with TLS: 3 ledger members, 16,384 partitions, and 12
nodes in 6 processes, later 32 in 9. Plain processes stood in for systemd, and a script that returns 2 s before it restarts
a process stood in for `reboot`. The machine had a load average of 50 to 70, so the times are only indications. A Java client
wrote about 200 blobs a second and read 8 for each, until the last runbook.

| Runbook | Result |
|---|---|
| Patch | 6 hosts in 3 batches, 71 s, no failed request |
| Add 20 | The dry run said 287 MiB, and 287 MiB moved |
| Dead node | An emptied disk was refilled with no command. Retiring a dead host took 5 s; its old directories were then refused |
| Two dead hosts | `NO_COVER`; `retire` refused; `declare-loss` named 220 partitions; `retire` then succeeded |
| Ledger member | Failed at first (below). After the fix, both an emptied disk and a new address worked |
| Majority | Recovered from a survivor's directory. It first refused, rightly, because 4 nodes did not answer |
| Full disks | Writes were refused with `NO_SPACE`, and succeeded after 3 nodes were added |

The client had 66,199 acknowledged writes and read them all back. None of its 532,360 reads failed or was wrong. Its 346
failed writes all fell in the time without a ledger majority. `operation show`, `operation cancel`, `cluster partition`,
and the README's cluster commands in a fresh clone, worked as documented.

### Fixed

- **A joining ledger member closed itself.** Ratis promotes a member that is up to 1,000 entries behind. This one had only
  a snapshot, whose configuration did not name it; its election timer expired, and Ratis closes a server in that state.
  After a restart it could not vote, so stopping one more member cost the majority. Now the gap is 32 entries, and the
  timer starts only when the member's own log names it. `MemberLifeCycleTest` sends the leader's calls in that order, and
  fails without the fix. In the source of Ratis 3.3.1, an append without `initializing` is the only call of a leader that
  starts the timer. It cannot be stopped again, so a member whose configuration entry is then truncated still closes itself,
  and exits with an error so that it is restarted.
- **`status` said `OK` while a ledger member was unreachable.** `GET /v1/cluster` now asks the members, as `ledger members`
  does, and reports `LEDGER_MEMBER_DOWN`. Ratis's own record of its followers needs no call, but only the leader has it.
- **Progress stayed at 0%** in the dashboard and in `status`: the total was recorded only when an operation was read by ID.
- The dry run of `add` said "0 partitions", its progress said 30,674 of 16,384, and that of `declare-loss` did not
  mention a loss. A member that had not caught up reported "2 partitions". `node list` lacked the host.
- Wrong guess in the first runbook: to raise `capacity` with `node patch`. On a full cluster maintenance blocks, and
  rightly ([review.md](review.md#checked-and-sound)).

### Not fixed

- Live copies are counted by partition. With a whole rack full, blobs were saved with 2 copies while `status` showed 3
  (and `NODE_FULL`). That check now counts the affected partitions. The live copies are unchanged: they are the number that
  the safety checks use, and the ledger does not know which blobs a full node lacks.
- While added nodes relieve a full cluster, the operation shows `NO_SPACE` and advises adding nodes.

## What `node patch` stops

It used to put a batch of nodes into maintenance and run the command for each. The usual command reboots a machine, which
also stops nodes outside the batch, and returns before anything stops. Both hazards were only documented.

| Option | Verdict |
|---|---|
| Refuse hosts with several nodes | Safe, but that is the normal deployment |
| Extend each batch to whole hosts, and still run once per node | Reboots a machine once for each disk |
| Run once per host, and wait for a new incarnation of every node | Chosen. `--per-node` and `--no-restart` opt out |

Batches are now found by dry runs, since `/v1/maintenance-batch` may return part of a host.

## Defaults that leaked

- The CLI sent its token in clear text to a mistyped `http://` URL. It now refuses.
- Only the systemd units set a umask, so other data directories were world-readable.
- Any web page could POST blobs to a local cluster. Requiring a token there would spoil the first `curl`, so requests with
  an `Origin` header are refused instead.

## The dashboard

Plain modules need no second toolchain. Replacing the page on each poll would lose focus and clicks, so `dom.js` updates
only what differs; it is also the one place that creates elements, and never parses markup.

Screenshots led to these changes: node details follow `pointermove`, because a new health check moved the page and fired
`pointerover` on another node; the history hides data movement by default, since one `add` made about 200 such epochs; racks
got separators; and the state's label moved to a second line, where it no longer cuts off the name.

## Measuring TLS

The first attempt used `bench micro mix` at a load average of 75 to 89, and was stopped after two pairs: 172 and 294 µs of
server CPU per operation without TLS, and 87 and 81 µs with it, at rates from 6,000 to 45,000 a second. The noise was larger
than the effect, probably because the shared disk set the rate and so the size of each batch. Reads alone do not wait for
the disk; their figures (17.0, 20.1 and 19.5 µs a read without TLS; 19.6, 29.2 and 38.9 with it) have the expected sign in all three pairs.
