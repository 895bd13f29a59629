# `get --tree --delete` accepted a link to the root directory

**Found by** an independent model-run test of the workspace code, by reading.

**Symptom.** None was provoked. `-o /` was refused, but a link to `/` was not, and the restore follows links in its output's path.

**Cause.** The check only normalized the path's text.

**Fix.** The command and `TreeClient` resolve the path, and compare the result with `/` by device and inode, which also covers a bind mount. A link after `absent/..` is resolved too.

**Cost.** None.

**Tests.** `WorkspaceOptionsTest.refusesDeletionInALinkToTheRootDirectory`, which runs only the check.
