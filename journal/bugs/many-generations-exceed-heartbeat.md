# With many generations, usage reports stopped, and quotas were not enforced

**Found by** an independent model-run test of quotas.

**Symptom.** With 1,020 namespaces of 203 generations, all counts froze, and `default` took 33 MB within a quota of 1 MiB.

**Cause.** The report exceeded the 2 MiB of a request. The other heartbeats arrived, so the ledger took the last report as current.

**Fix.** A report of over 16,384 entries is a snapshot that several heartbeats carry, and a member uses it once it has every part. Below version 5, a node omits more than 65,536 generations, and the usage is `unknown`.

**Rejected.** Merging a namespace's oldest generations: a sweep's dry run would count too few blobs.

**Cost.** The largest report takes 33 heartbeats, at least 50 ms apart.

**Test.** `UsageReporterTest` and `UsageAssemblerTest`.
