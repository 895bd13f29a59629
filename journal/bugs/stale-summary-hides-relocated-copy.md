# A node called an intact copy damaged after a power loss

**Found by** the simulator, with seed 24004972 at `9703f58f`.

**Symptom.** For about 0.5 s after read errors had ended, a node answered `DAMAGED_COPY` although it had the record.

**Cause.** The power loss had kept a compacted segment's summary but not its file, and the start could not read the relocated record. Only a copy without any location waited for a rescan.

**Fix.** The verification of every damaged copy waits for a rescan while pages are unread, and the restorer attaches a relocation of that copy without a write.

**Test.** `RescanTest.readFindsTheUnreadRelocationOfADeletedSegment`.
