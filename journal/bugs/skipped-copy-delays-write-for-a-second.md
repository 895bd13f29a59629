# A skipped copy delayed a write for a second

**Found by** `churn.json`, whose slowest operation took 1,057 to 1,106 ms in every run. They were PUTs in the 9 s between a node's kill and its substitution.

**Cause.** A write [skips an overloaded member](../slow-nodes.md) if the other two can be expected to save the blob, and sends that copy once one of them fails or the write is late. A dead member counted as such a member.
Each failed copy keeps its slot for 50 ms, so its window passes 640 copies a second, and a client with more has a queue. A queued copy does not fail, and a write with one has no ticks, only a check once a second.
So the write had one acknowledgment, and nothing to send its second copy for 1 s.

**Wrong guesses.** A request for a map that a node holds for up to 1 s; a timeout; the node's refusal of a first copy, which needs a delay of 200 ms for 500 ms.

**Fix.** No copy is skipped while the write window of another member is full. Otherwise the dead member's copy is sent, fails at once, and releases the skipped one.
The slowest operation of the next 17 runs at 450,000 ops/s on quiet hosts took 179 to 872 ms ([churn-tail](../churn-tail.md)).

**Rejected.** Ticks for such a write: it would still wait 50 ms or more, until it counts as late.

**Test.** `SlowNodeTest.noCopyIsSkippedWhileTheWindowOfAnotherMemberIsFull`, whose slowest write takes 1,031 ms without the fix, and under 30 ms with it.
