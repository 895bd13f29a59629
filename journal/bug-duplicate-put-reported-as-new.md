# During a maintenance, a duplicate PUT got 201

**Found by** an independent model-run test of the store.

**Symptom.** With one node in maintenance and another 25 ms away, 48 of 100 PUTs of saved blobs got 201 instead of 200. Both mean saved.

**Cause.** "Already saved" needed both of the first two acknowledgments to say "present", and a substitute has no old blobs.

**Fix.** If those two disagree, the client or the forwarding replica waits for the third, until 100 ms after the first. No answer can be exact: a silent replica's copy is unknown, and
after a longer wait [sync could have spread the write's own copy](already-saved.md).

**Cost.** Only such a write is delayed, by at most 100 ms.

**Left.** A duplicate that takes longer is still reported as new. On saturated CPUs 12 of the 100 PUTs were, and otherwise none in two runs.

**Tests.** `WriteTest.thirdMemberDecidesWhetherTheBlobWasSavedIfItAnswersSoon`, and `bin/reproduce duplicate-put-reported-as-new`. The forwarder's part has no test of its own.
