# A new cache on a full disk failed the restore

**Found by** an independent model-run test of trees and workspaces.

**Symptom.** `get --tree --cache` exited with "No space left on device", although the output had space.

**Cause.** Only the use of a blob had a fallback, and opening the cache writes its usage.

**Fix.** Any error in opening it is a warning, and the job goes on without the cache, with the check of free space.

**Cost.** A cache without write permission is a warning too.

**Tests.** `WorkspaceTest.restoreGoesOnWithoutACacheThatCannotBeOpened`, and the reproduction.
