# Large blobs never made a node full

**Found by.** An independent model-run test of the store.

**Symptom.** Two small nodes had under 4 MiB free. Every PUT of 4 MiB got 507, although three other nodes had 2 GiB each.

**Cause.** Only the refusal of a blob of up to 1 MiB made the store report no free space.

**Fix.** A larger refusal counts if under 10% is free, or if sync cannot store a blob that a peer holds. A smaller write that still fits
does not end that.

**Other options.** Counting every refusal was rejected: one oversized upload would make all nodes full.

**Cost.** Up to 10% of a disk, or the size of one blob, stays unused. A blob that all three replicas refuse with over 10% free still gets
507. No format changes, and it needs no `upgrade commit 3`.

**Test.** `FullStoreTest`.
