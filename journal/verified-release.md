# Releasing only verified copies

## Problem

A member confirmed a release from its index. With the three members' copies corrupt and unread, the holder deleted the last
intact one. Members now read every copy first, which turns a lookup into three reads of all that the holder has.

## Pacing

Verification uses the throttle of repair-pacing.md, in instances of its own, so that it never queues ahead of third copies.

| Release | Floor while clients are slow | Retire of two drained nodes in `churn.json` |
|---|---|---|
| Urgent, first version | 3 MiB/s, rising to 96, as for fetches | 29.7 s: one run at 5% of the rate, on a machine busy with other work |
| Urgent, chosen | 48 MiB/s, rising to 96 | 18.0; 16.9; 18.0 s at 30% of the rate, on an idle machine (cost-of-safety.md), so not comparable with the row above. Computed for 500 MB a member: 8 s, against 19 s for the first version |
| Any other | 3 MiB/s | |

A release is urgent if its holder is retiring, retired or full. Nobody waits for the others. The first version assumed that
the rate would grow above the floor. Probably it did not, since the event loops of a busy machine always run late.

## Long verifications

A page of large blobs outlasts any fixed timeout. A timeout that grows with the bytes, or doubles on failure, would make one
lost message cost minutes. The member therefore answers "in progress" after 8 s, and the repeated request joins the work.

## Blocked releases

One failure used to end the whole check. A retired directory must deliver its blobs even if one member is dead or one blob is
lost, so each member and each page now proceeds alone. Confirmations could then be days old at the deletion, so a check that was
blocked runs once more from the start.

A retiring or retired node does not wait for the partition to settle, as sync.md has the others do: the partition may need its
blobs to settle. The cost is that a substitute then receives old blobs.

## Declared digests

The first design discarded a damaged copy once, when the node adopted the declaration. It needed no stored state, but a holder
that was restarting missed the declaration, and the operator had to repeat it. The store now records which copy a declaration
covers. Pullers skip nothing, since only the holder knows the age of its copy.

## Polling

Announcements alone, which sync.md chose, leave a node that accepts no connections empty for ever. Each node now also sends two
pulls a second, to its peers in turn. With 330 peers a cycle takes 165 s, so announcements remain the fast path.

## Lag

"A fetch has failed for 5 s" would also hold under load, for a different blob each time. A partition lags only once one
particular blob has missed its deadline. A peer that does not answer is no evidence, or one crash would make both survivors lag.

## Limit

Repair looks at a node's first 16,384 damaged copies. If all of those are irreparable, later ones wait.
