# On three machines, an empty disk and another member's restart stop the ledger (open)

**Found by** an independent model-run test of the store. It was not run on release 0.2.0.

**Symptom.** Each machine has a member and a node. After a power loss, one returns with an empty disk. All six processes run, but there is no leader, and writes
fail. Reads work. By reading, only `ledger recover` ends that.

**Cause.** The two intact members are a bare majority, and so wait for the marks of all three store IDs. The third is gone, and its node can register a new one
only with a working ledger.

**Not attempted yet.** The empty member is the one faulty ledger disk of the failure model, and the empty node the one faulty mark, so the others' answers could
suffice when both are seen.

**Test.** `bin/reproduce replaced-machine-blocks-three-machines`, which is expected to fail.
