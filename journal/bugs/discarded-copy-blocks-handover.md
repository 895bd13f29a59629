# A discarded copy kept a retired directory from exiting

**Found by** a search of random seeds: seeds 11009392 and 11014921 violate `LIVENESS` at 773cfb31.

**Symptom.** A retired directory had a damaged copy of a blob with no intact one. After `declare-loss --digest` it discarded the copy, but never exited, and kept the partition's other blobs.
`BLOBS_UNAVAILABLE` and the advice to declare the loss returned every 16 s.

**Cause.** A log lists a discarded copy until a checkpoint has saved the discard, since a crash would restore it behind the pullers' cursors. A store that has lost records saves no checkpoint before its
activation, and a handover activates it only once it is empty. `ReleaseCheck` thus kept asking the members to confirm a blob that no node had. A store whose writes have failed blocked in the same way.

**Fix.** `ReleaseCheck` omits the entries whose copy is no longer in the index. The release is saved by the same checkpoint as the discard, or a later one, so after a crash the copy either stays discarded or is checked again.

**Rejected.** Activating the store when the handover starts does not help a failed store. It would also save each release at once, and so remove the chance that a restart of a blocked handover recovers records that the first start could not read.

**Cost.** One index lookup for each entry that is sent for confirmation.

**Test.** `HandoverTest.directoryWithLostRecordsExitsOnceItsDamagedCopyIsDeclaredLost` and `directoryThatCannotSaveACheckpointExitsOnceItsDamagedCopyIsDeclaredLost`. Both fail without the fix.
