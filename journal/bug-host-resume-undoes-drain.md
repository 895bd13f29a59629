# A manual patch refilled a drained node of the host

- **Found by** an independent model-run test of the store.
- **Symptom.** `node maintenance --host` and `node resume --host` made a `DRAINED` node `ACTIVE`.
- **Cause.** `resume` selected more nodes than `maintenance`.
- **Fix.** For a host or rack with nodes in maintenance, it selects only those, and it never selects a retiring node. The runbook passes `--maintenance-only`, for a host whose nodes are all drained.
- **Cost.** Ending both a maintenance and a drain takes names, or two commands.
- **Test.** `HostCommandsTest.resumeOfAHostEndsADrainOnlyWithoutMaintenanceAndNeverARetire`.
