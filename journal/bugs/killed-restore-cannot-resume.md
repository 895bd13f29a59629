# A killed restore's temporary files kept it from resuming

**Found by** an independent model-run test of trees and workspaces.

**Symptom.** After SIGKILL at 150 of 300 MiB on a file system of 400 MiB, every repeat was refused for lack of space.

**Cause.** The check ran before the temporary files were deleted, and gave no credit for them.

**Fix.** They are part of the plan, count as free space if no process has them locked, and are deleted before the first write.

**Cost.** None.

**Tests.** The reproduction, which CI runs.
