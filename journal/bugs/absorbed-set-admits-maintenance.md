# A set that had absorbed an earlier one needed no proof

**Found by** the simulator, as a violation of `SAFE_REMOVAL`: seed 14011670 at commit e43e7684. No release had it.

**Symptom.** A maintenance of B was accepted while a blob had one live copy. C, the third member, could not replicate, and had not confirmed its sync.

**Cause.** The longer admission exempted every set that began after the request, as having no earlier write. B restarted twice while the leader waited for C. The second
new set absorbed the one that had saved the blob, since they had the same members, and kept its own later start.

**Fix.** Every set in the map that the leader evaluates needs proof, as before the longer admission. That left the time between the evaluation and the command's
position in the log, in which two registrations had the same effect: a request that the leader had found unsafe was accepted. From version 4, the state machine
requires proof for every previous set, since only those absorb others.

**Rejected.** Detecting an absorption by a gap between the sets. If the oldest set is absorbed, no gap remains.

**Test.** `LiveCopyTest.setThatAbsorbsAnEarlierOneDuringTheProbeNeedsProof` and `setThatAbsorbsAnEarlierOneAfterTheProbeNeedsProof`.
