# A limited token staged content in another namespace's upload

**Found by** an independent model-run test of namespaces.

**Symptom.** The other write succeeded, but sent its file six times instead of three.

**Cause.** The RPC server did not check the namespace of an `OpenUpload`.

**Fix.** It checks every stated namespace against the token.

**Test.** `SecurityTest.limitedTokenUsesOnlyItsNamespaces`, and `bin/reproduce limited-token-corrupts-shared-upload`.
