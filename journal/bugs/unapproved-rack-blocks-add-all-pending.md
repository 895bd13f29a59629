# One unapproved rack made `node add --all-pending` fail

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** The command failed with `LABEL_UNAPPROVED` for an `ACTIVE` node that had restarted in a new rack.
- **Cause.** The option selected the approved racks, and the test for an ambiguous selection covered nodes to which the command does not apply.
- **Fix.** The option selects the racks of both labels, and the test covers only the nodes that the command changes or waits for.
- **Test.** `HostCommandsTest.unapprovedRackOfANodeToWhichTheCommandDoesNotApplyIsIgnored`.
