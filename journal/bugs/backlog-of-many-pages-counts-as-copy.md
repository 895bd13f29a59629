# Status counted a node that was thousands of writes behind

**Found by** an independent model-run test of release 0.4.0.

**Symptom.** A node had missed 3,000 writes, and fetched them slowly. For 54 s status showed 3 copies and `OK`, while about 750 blobs had 2 at the end.

**Cause.** Each page of a log got its own deadline of 15 s, from its arrival. A backlog whose pages each took less never showed, and a write that was missed just after a pull showed up to 15 s late.
The comparison of blob counts would have shown the first, but is off while claims expire.

**Fix.** The 15 s run from the announcement or poll that asked for the first pull since the log's end. A page that lacks blobs and is not the last also sets that deadline for the end of the log. The time in which a peer is not `UP` does not count.
This is by claims, so it also covers renewals and other namespaces, which blob counts never show.

**Cost.** After pulls from an `UP` peer have failed for over 15 s, the node lags at once if that peer lists a missing blob. No format changes.

**Test.** `LagTest.nodeLagsWhileItFetchesABacklogOfManyPages` and `timeoutOfAMissedWriteIncludesItsWaitForAnEarlierPage`, and `bin/reproduce backlog-of-many-pages-counts-as-copy`.
