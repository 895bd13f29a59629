# Reads from four large directories failed

**Found by** an independent model-run test of the gateway.

**Symptom.** With 4 directories of 100,000 files, about 70% of the reads of small files got 503.

**Cause.** A directory kept the reservation of its load's peak, 4 times its encoded size. A load that did not fit evicted all others, and was then refused.

**Fix.** A loaded directory is charged at its decoded size. A load evicts only if that makes room, and otherwise waits for the loads in progress, for up to 10 s.

**Test.** Two tests in `DirectoryCacheTest`, and `bin/reproduce large-directories-fail-tree-reads`.
