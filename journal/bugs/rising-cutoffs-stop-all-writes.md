# Rising cutoffs stopped all writes on slow disks

**Found by** an independent model-run test of the core.

**Symptom.** With a tick of 1 s, eight expiring namespaces and fsyncs of 600 ms, every write to `default` got 503, on nodes that stayed `UP`.

**Cause.** A queued write waited for the checkpoint of the newest cutoffs, and each save ended after a further rise. The applied epoch, for which a purge waits, likewise advanced only while the newest table was durable.

**Fix.** A write waits for the cutoffs under which it was queued. Later ones are concurrent with it, as they always were with a running batch. The applied epoch advances with each durable table.

**Test.** `CutoffTest.cutoffsThatRiseFasterThanACheckpointIsSavedStopNoWrite`, `ClaimTest.heartbeatReportsAPurgeWhileLaterOnesKeepArriving`, and `bin/reproduce rising-cutoffs-stop-all-writes`.
