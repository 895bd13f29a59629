# A substitute could count as two copies

**Found by** a model's reading of the code.

**Symptom.** None was seen on a cluster. `CopyRule` gave 2 copies for writes that only one counted node had.

**Cause.** A full node that has left a set counts for its writes if its substitute does, since that fetches what it has refused. If the substitute had been a member of the same set, in another slot, it also counted for itself.

**Fix.** From version 5, the full node then counts only for what the write quorum proves.

**Test.** `CopyRuleTest.substituteThatWasAMemberOfTheSetDoesNotAlsoCountForAFullMember`.
