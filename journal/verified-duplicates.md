# Waiting for the verification of a duplicate

## Problem

A replica now reads its whole copy before it acknowledges a duplicate. That takes about a minute for 64 GiB. The client gave a
commit 2 s, a write 13.4 s without progress, and an existence check 5 s. An existence check does not even know the sizes. The
gateway skipped a body (`Expect: 100-continue`, Git LFS) on such a check, by index entries alone.

## Options

None of these was timed; they differ in state, not in the bytes read.

| Option | Result |
|---|---|
| Never skip the body | Safe, but sends 64 GiB for nothing, and the replicas verify their copies anyway |
| The replica answers "verifying" each second, and remembers finished verifications by upload ID | Needs a new error code and a cache with an expiry on every node |
| A commit timeout that grows with the size | Alone, it waits for hours on two paused replicas |
| That timeout, and a pong of the verifying replica counts as progress | Chosen. No state on the node; paused replicas still fail a write after 13.4 s |

The first version of the chosen design was wrong. Two acknowledgments must have one epoch, and every repetition in a new epoch
read the copy again. If epochs change faster than a copy is read, two replicas that once get out of step stay so, even for a new
blob. `Commit.verifiedEpoch` therefore tells a replica that it has already acknowledged this write. In `VerificationTest`, with an
epoch each second and verifications of 15 and 17 s, the write is saved after 17 s.

## Verified existence checks

A node verifies only copies of up to 64 KiB within the check, and reports larger ones as held. The client already completes a
blob that is held but not acknowledged, by a write from that holder. That write learns the size, verifies through a commit, and
replaces damaged copies, so large blobs needed no second mechanism. The cost is that they need the ledger's majority.

An unverified batch starts all its slices at once. Verified slices would wait for the disks until their deadlines, so they have 128
digests and four run at a time. In an outage that would take 16 minutes for 100,000 digests (computed), so the batch stops after
eight timeouts.

## `Expect: 100-continue`

The gateway first waited for the verified check however long it took. With three corrupt copies that is its whole 5 s, and the
JDK's HTTP client, which waits as long, then reported 100 as the final status. The gateway now asks for the body after 3 s. A
duplicate that takes longer to read is thus uploaded to the gateway, though not to the replicas. Answering 200 in mid-body would
save that, but a client that reads only after it has sent everything would get a connection reset.
