# A damaged ahead-of-time cache crashed every start

**Found by** an independent model-run test of the package and its caches.

**Symptom.** With the second half of the file zeroed, the JVM ended with SIGSEGV until it was deleted.

**Cause.** The JVM verifies no checksum by default, and the file was renamed without a sync.

**Fix.** The file is synced first, and every JVM runs with `-XX:+VerifySharedSpaces`, so that it starts without a damaged cache. `train` replaces the servers' caches unless a JVM can load both.

**Cost.** A checksum at each start: with a cache of 66 MB, `java -version` took 0.37 to 0.40 s of CPU time against 0.35 to 0.38 s. A damaged cache of the command line stays until the next release or JDK, so those commands start more slowly.

**Tests.** The reproduction, which CI runs.
