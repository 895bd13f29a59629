# A retire accepted a verification from before its request

**Found by** an independent model-run test of operations.

**Symptom.** A drained node was stopped, and a peer was down, so the two others verified their copies. One became corrupt afterwards. The retire ended without a read, and left 24 to 27 blobs with one intact live copy.

**Cause.** The peers dated the demand by the partition's last settle, which neither a retire nor the drain of a former holder changes.

**Fix.** From version 5, a new drain or retire stores its epoch in the node's `stopRequestEpoch`, as a maintenance does, and the peers demand the later of the two. A sync report still answers only a maintenance's epoch.

**Cost.** While a third copy is absent, the peers read the partition once more for each request.

**Test.** `MaintenanceVerificationTest`, schedule "a retire follows damage of copies that were verified for the drain".
