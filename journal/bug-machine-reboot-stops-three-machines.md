# With one of three machines down, the reboot of another stops all writes (open)

This is what the fix of [member-restart-stops-three-machines](bug-member-restart-stops-three-machines.md) left. It was found by a model's reading of that fix.

**Symptom.** Machine 3 was `DOWN` but not `FAILED`, and `ledger-2` and `node-2` restarted with intact disks. Writes failed until machine 3 returned. `/readyz` said
"2 of 3 storage nodes have reported their marks, expected at least 3".

**Cause.** Two nodes are a read quorum only if both are registered processes, and the restarted one cannot register without the ledger.

**Why it stays.** The survivors see the same as after a restore of machine 2 from a snapshot. That entry lists the designs that were rejected.

**Test.** It is expected to fail: `bin/reproduce machine-reboot-stops-three-machines`.
