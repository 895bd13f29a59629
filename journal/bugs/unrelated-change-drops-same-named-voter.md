# A change of members removed a voter that it did not name

**Found by** an independent model-run review, by reading.

**Symptom.** An interrupted replacement leaves two voters with one name. The next change, of any other member, silently removed one of the two, whichever had the lower ID.

**Cause.** `MembershipChanger` built the new voters in a map by name.

**Fix.** It keeps a list. Both voters stay until a request has their name: an addition keeps the one at its address, and a removal removes both.

**Test.** `MembershipTest.keepsBothVotersOfAnInterruptedReplacementInAnotherChange`.
