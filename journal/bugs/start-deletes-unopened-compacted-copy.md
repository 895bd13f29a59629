# A start deleted the compacted copies in a segment that it could not open

**Found by** the simulator, as a violation of `TWO_COPIES`: seed 13203628 at commit 5d86830d.

**Symptom.** A node lost its copy of a saved blob without any damage to its disk. It listed the copy as damaged, and a peer still had one.

**Cause.** A compaction had moved the record, and a power loss kept the old segment's summary without the segment. At the next start, opens failed for a moment. Both records
then counted as damaged, the index took the first, and the new segment was deleted as garbage.

**Fix.** Of two records with one sequence, one in a segment that cannot be opened wins over one that is known to be damaged.

**Test.** `keepsCompactedBlobsInASegmentThatTheStartCannotOpen`.
