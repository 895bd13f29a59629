# `node patch` exited with 0 without patching a selected host

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** With `--host A --host B` and B drained, it printed "patched 1 nodes", and never named B.
- **Cause.** A host, a rack and the default selected only their `ACTIVE` nodes.
- **Fix.** It patches the others, names the omitted nodes and fails with `PATCH_INCOMPLETE`. Running the script for them was rejected: such a host may be switched off, or in the maintenance of another operator.
- **Cost.** A patch of all hosts exits with 1 while one has only drained or pending nodes.
- **Test.** `HostCommandsTest.patchFailsAfterTheOtherHostsIfASelectedOneHasNoActiveNode`.
