# With one of three machines down, the reboot of another stops all writes (a limit)

This is what the fix of [member-restart-stops-three-machines](member-restart-stops-three-machines.md) left. It was found by a model's reading of that fix.

**Symptom.** Machine 3 was `DOWN` but not `FAILED`, and `ledger-2` and `node-2` restarted with intact disks. Writes failed until machine 3 returned. `/readyz` said
"2 of 3 storage nodes have reported their marks, expected at least 3".

**Cause.** Two nodes are a read quorum only if both are registered processes, and the restarted one cannot register without the ledger.

**Why it stays.** The survivors see the same as after a restore of machine 2 from a snapshot. That entry lists the designs that were rejected.

**Any fix has a mirror image.** Let machine 2 stop while machine 3 is `DOWN`. Today machine 1 continues with machine 3 if that returns first. So by symmetry machines 2 and 3
may have continued while machine 1 was cut off, and machine 1 cannot tell a reboot of machine 2 from its restore after that. To permit the reboot, every decision would
have to be on both `UP` nodes, and then the return of machine 3 would no longer end the outage. Only one of the two orders can be safe. `FAILED` switches to the
other order after `repair_delay`, when machine 3 is unlikely to return. A timeout in place of that would make the history's safety depend on clocks. This is an argument; nothing was built.

A node's lock file does not help the reader either. It shows that the earlier process has exited, which [a writer needs](../ledger-read-groups.md), but not that the disk is intact, and a reboot voids it.

**What was done.** `status` names the absent members and nodes, and the recovery if they are lost. The deployment guide gives the sizes that avoid the outage: 5 members are a supermajority without one, and 3 of 4 nodes are a read quorum after any restart.

**Test.** `bin/reproduce machine-reboot-stops-three-machines` asserts that advice, follows it, and as its control shows that 4 nodes have no outage.
