# A burst of namespace changes stops all writes (open)

**Found by** an independent model-run test of namespaces.

**Symptom.** With about 9 creations a second on busy CPUs, small writes to `default` fell from 70 a second to 5, and 4 got 503.

**Cause.** Every change of any namespace raises one fence (R3) for all writes. A write succeeds only between two changes.

**Fix.** None has been tried. The fence should belong to its namespace, and concurrent purges should share an epoch.

**Test.** The case of this name, which is expected to fail.
