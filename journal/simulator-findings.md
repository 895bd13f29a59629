# What the simulator found

Seeds name runs of the code of that day, and mean nothing for later code. Each bug has a scenario, which failed before its
fix.

## Bugs

| # | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | **Data loss.** A blob that was uploaded again after `declare_loss` of its digest was never backfilled, and its holders could release it. Seed 31,253, `SYNCED_EPOCH`. | Sync and the release confirmation counted a declared digest as present, for ever. The seed's client happened to retry a write just after the declaration. | Nodes fetch a declared digest like any other. It stops blocking sync because its holders discard their damaged copies, and they do so only when no source has the blob. | `SituationTest.blobThatIsWrittenAgainAfterItsDeclaredLossIsCopiedLikeAnyOther` |
| 2 | A second replacement passed the P4 gate, so three nodes on an old map could have given a false "not found". Seed 9,689, `REPLACEMENT_GATE`. | A declaration that named all three members opened the gate, also if one was `UP` with an empty disk and still answering readers. | It opens the gate only if none is `UP`. | `counterexamples.txt`: "a loss is declared for a whole gate of which one member is up" |
| 3 | A starting node never registered. Seed 30, `LIVENESS`, as soon as the simulator replaced ledger members. | It learned the ledger's membership once, and then only through heartbeats, which an unregistered node does not send. A new member became the leader meanwhile. | See 4. | `SituationTest.startingNodeRegistersWithLeaderThatJoinedAfterItsStart` |
| 4 | A node with a committed registration never got its map. Seed 11,172, `LIVENESS`. | It kept polling the leader that had registered it, which had fallen behind and still answered. | The first fix of 3 refreshed the membership after each failed registration, and missed that both bugs have one cause: an unregistered node had no periodic contact with the ledger. It now probes every second. | `SituationTest.startingNodeGetsItsMapWhenTheLeaderThatRegisteredItFallsBehind` |
| 5 | A former substitute kept its copies until the next epoch, which in a quiet cluster never comes. Seed 11,502, `LIVENESS`. | The release scan ran while the partition's only blobs awaited a slow fsync, and the store lists only durable ones. | The scan waits for pending writes. | `SituationTest.substituteReleasesBlobWhoseFsyncOutlastsItsSet` |
| 6 | A partition stayed unwritable after all three members of its gate were destroyed and declared lost. Seed 254,920, `LIVENESS`; the only failure of seeds 200,000 to 299,999 at `3327703`. | The gate opened only if one declaration named all three. | It opens when a declaration names one of them and all are `FAILED`. | `ReplicaSetRulesTest.gateOpensWhenItsMembersAreDeclaredLostInSeparateRequestsUntilOneReturns` |
| 7 | A replacement passed a gate two of whose members were `UP` again, on an old map. The third was really gone, so no answer was wrong. Seed 913,606, `REPLACEMENT_GATE`; the only failure of seeds 820,000 to 919,999 at `07594dc`. | A declaration of loss deleted the gate, so the return of its members could not close it again. | The gate is marked instead, and is open only while none of them has returned. The check is unchanged. | The same test |

All seven are outside what the protocol's model covers: declared digests, three lost members, the ledger's membership and
the store's listing. The model's counterexamples found nothing in the code.

## Limits that it showed

- A flipped bit in the only copy of a write that was never saved keeps the partition from settling, until an operator
  declares the digest lost or a client uploads it (seeds 2,634 and 4,057). No node can tell such a write from a saved blob
  whose other copy is gone. The health check `BLOBS_UNAVAILABLE` names the digest.
- After fix 2, a declaration for three members that are all silent still opens their gate; otherwise the partition could
  never be written again. If all three are in fact alive on the old map, a client that reaches only them can get "not
  found" for a later blob. Seed 114,904 showed this once the simulated operator also declared partitioned nodes lost. It is
  not fixed, and the check now excuses readers whose map precedes such a gate. Nothing can fence silent nodes without a
  clock. Two remedies are untried: a node that knows it is cut off could stop answering "absent", which leaves only the
  moment after a pause; or every "not found" could read the ledger's epoch, which closes the gap at the cost of a round trip.
  Both would make every miss fail while the ledger has no majority, although all three replicas answer. The limit stays, as
  a precondition of `declare_loss`.
- Seed 312,725, the only failure of seeds 300,000 to 399,999 at `9ae3ca0`, was the same limit in an existence check: three
  running nodes that had been declared lost answered "absent", and the batch ended after the client had a new map. The
  exemption looked at the client's epoch at the end. It now looks at the start, and applies only if all three members are
  really running on an older map then and the blob was saved after the gate. The first version required none of that.

## False alarms

- A node was refused for ever after it had rejoined under its name and then got its retired directory back. The refusal is
  right, and the simulated operator now erases the directory as the message says.
- The audit began while a node was unregistered or its disk was stalled. Convergence now includes both.

## What made the checks sharper

- Three seeded defects were at first caught only by luck of timing, or only after 771 seeds (release without
  confirmation). Each now has a schedule of its own, and scripted readers reach no holder of the blob.
- Checking synced epochs against the disks catches a defect in sync at once, without the further faults that would turn it
  into a wrong read. It caught 4 of the 17 seeded defects, and bug 1.
- A profile of a run is flat: no method has more than 6% of the samples. A fault phase of 6 to 24 s instead of a fixed
  20 s cut a seed from 28,000 steps to 18,000.

## Seed 10042151: a read that never asked its holder

The only reachable holder had restarted without a ledger, so the client avoided it, as it did the silent replicas. A read timed out at another node. Each further request
then needed the hedge budget, and the read failed after 5 s without having asked the holder. No answer was wrong. The budget had lately been cut from 50 to about 5 a second for a
slow client (scale.md). Each read now has one hedge of its own, halfway to its timeout. In the unit test, 487 of 900 such reads succeeded before, and all do now.

## Seed 12440617: the sequence of a large blob

`DAMAGE_IS_NOT_ABSENCE` at 0940f9b9: a large blob's file was deleted after a power loss, 0.74 s after its commit and before any checkpoint. That is the documented case that looks like a torn write,
which the checker accepts by the record's sequence. It had read 0 from the header, since a large blob has its sequence only in its name. It now reads the name.

## Seed 13101480: one copy beside a nearly full substitute

A bug of the planner: [absent-blobs-reserve-space-of-second-copy](bugs/absent-blobs-reserve-space-of-second-copy.md).

## Seed 14001442: a copy larger than every node's free space

`REPAIR` at e43e7684 demanded a second copy of a blob of 1,049,576 bytes, while the two serving nodes that were not full had 1,038,846 and 1,038,634 bytes free. The audit had asked only for one free byte.
That is right for a blob of up to one chunk, whose refusal makes a store report no free bytes, but not for a larger one. Asking for the size of every blob was too weak: it excused a node that never tried,
and a second copy that fits in the store's reserve. Only a larger blob must now fit, with its headers, and with that reserve where the store grants it. The audit still demands nothing of a node without free bytes.

## Seed 12602249: a holder that the reader learns is retired

`READABLE` failed once, on a commit that was later rebased; four commits around it pass that seed. A client began a read with a map in which the only reachable holder was up, learned during the read that it was retired, and answered "unavailable".
A `FAILED` node is retired without a release, so it may still serve a client while it is cut off from the ledger. The new route did not list it. A read now remembers the nodes that a newer map has dropped, unless they
answered "absent", and asks each once in the second half of its timeout. Only content counts from them. `ReadTest.asksAHolderThatANewerMapHasDropped` has the case as it was recorded. The checker is unchanged.

## Seeds 13203688 and 16002131: replicas that answer only pings

`READABLE` at 5d86830d. The first guess was that the holder, D, refused the read because it was 12 epochs behind. It was never asked. The client counted as congested and had no credit for duplicates, so it waited 3 s for C and then asked B.
Both dropped its reads and answered its pings, and the final attempt required the asked nodes to be silent. A stalled disk looks the same. The attempt is now also made if a request of this read has timed out or been idle for 1 s.
The guards against overload stay: no attempt while answers are slow or a request is in transfer, and none to a node whose window is full. With two such replicas and a round trip of 300 ms, 140 of 300 reads
succeeded before, and all do now (`DistantReadTest.readsLeaveReplicasThatAnswerOnlyPings`). Seed 16002131 had two such replicas too, and was not traced further.

## Seed 16002658: a third copy that cannot fit

A false alarm of `REPAIR`. The only other node had 4,561 free bytes for a blob of 65,537, and was in no current set of the partition, so the planner rightly gave it nothing and it never tried. A third copy on such a node must now fit.

## Seed 16033836: a retire that ended just after its peers had died

`LAST_COPY`. A drained node was `DOWN`. All three members answered the probe for its retire and were then killed. The probe waited 0.6 s more for a report, and the retire was accepted and done within 50 ms, since their last heartbeats
were still recent. Dating the check from the request, as for admission, would have excused it. Instead the two live copies now need a heartbeat of the retire's epoch, which costs at most one heartbeat interval.
`LiveCopyTest.retireOfAStoppedFormerHolderNeedsHeartbeatsAfterItsAcceptance` has the case.

## Seed 16027101: a confirmation of a full node

A bug of admission: [confirmation-outlasts-fullness](bugs/confirmation-outlasts-fullness.md).

## Seed 16004566: a claim that recovery dropped

A bug of the store: [unread-repair-supersedes-claim-record](bugs/unread-repair-supersedes-claim-record.md).

## Seed 24004972: a stale summary hides a moved copy

One of two failures in 30,000 new seeds at `9703f58f`: [stale-summary-hides-relocated-copy](bugs/stale-summary-hides-relocated-copy.md).

## Seed 24024793: a relabel without a blocker

A bug of status: [relabel-has-no-blocker](bugs/relabel-has-no-blocker.md).
