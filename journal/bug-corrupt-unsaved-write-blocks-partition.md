# A corrupt copy of an unsaved write blocks its partition (open)

**Found by.** An independent model-run test of the store.

**Symptom.** A PUT failed while two of three replicas were down, and a bit flipped in its only copy. 120 s after their return, the partition
was unsettled, health was critical, and maintenance was refused. `declare_loss` of the digest ended that.

**Cause.** Sync never skips an entry of a log, and a damaged copy is discarded only after a declaration.

**Fix.** None.

**Other options.** The leader could declare the digest lost once all other members answer "absent". That was not built. The disks look the
same if the blob was saved, one replica has returned with an old disk, and the other copy is corrupt or unreadable for a while. The cluster
would then delete the last copy by itself and answer "not found", where it now answers "unavailable". A safe fix must let the partition
settle while the digest stays unavailable, which needs a replicated record of the digest that readers and copy counts respect.

**Cost.** The partition waits for an operator.

**Test.** `bin/reproduce corrupt-unsaved-write-blocks-partition`, which is expected to fail.
