# `get --tree` deleted a file of its own tree

**Found by** an independent model-run test of trees and workspaces.

**Symptom.** A tree had a file named like a temporary one. Every second restore deleted it, and exited with 0.

**Cause.** Each directory's unlocked temporary names were deleted after the plan had counted the file as correct.

**Fix.** The plan lists the temporary files to delete, and leaves out the tree's names, also those that `--path` does not select.

**Cost.** None.

**Tests.** `WorkspaceTest.keepsAFileOfTheTreeThatHasATemporaryName`, and the reproduction.
