# A former holder that was declared lost became safe to stop without a probe

**Found by** the simulator, as a violation of `SAFE_TO_STOP`: seed 14017227 at commit e43e7684.

**Symptom.** A was safe to stop, although two of the three members of a partition that it had left had crashed before the request.

**Cause.** A was declared lost, so the request for its maintenance did not concern the partitions that it had left, and probed none of their members. A then came up, which ends a declaration.

**Fix.** From version 4, a maintenance concerns those partitions even for a declared node.

**Test.** `LiveCopyTest.maintenanceOfADeclaredFormerHolderProbesThePartitionsThatItHasLeft`.
