# `mirror` read its token from a pipe twice

**Found by** an independent model-run test of the command line's input.

**Symptom.** `--token-file <(command)` gave `UNAUTHORIZED` between two namespaces. A CA from a pipe failed alike with admin URLs.

**Cause.** Each client resolved the connection, and so read the files, again.

**Fix.** `Connection` keeps the token, and copies a CA that is no regular file to a temporary one.

**Cost.** None.

**Tests.** `ConnectionTest.readsTheTokenAndACaThatIsNoRegularFileOnce`, and the reproduction.
