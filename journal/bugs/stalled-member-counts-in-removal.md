# A member with a stalled disk counted in a removal's majority

**Found by** an independent model-run review, by reading.

**Symptom.** Of 5 members, one is down and one answers but stores nothing. The removal of a healthy one was accepted, and then nothing could commit.

**Cause.** The check counted every member that answered a status request.

**Fix.** A remaining voter counts only once it has applied the entry that started the change. The leader waits up to 8 s for a majority of such voters, and then refuses. Of several outgoing members, the one that has applied least goes first.

**Cost.** One more round of status requests for each change.

**Test.** `MembershipTest.refusesARemovalThatNeedsAMemberWithAStalledLog`.
