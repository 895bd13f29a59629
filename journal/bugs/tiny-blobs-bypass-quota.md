# Tiny blobs filled the cluster within a quota

**Found by** an independent model-run test of limited tokens.

**Symptom.** A token that was limited to a namespace with 1 MiB filled nodes of 16 MiB with 70,000 blobs of 3 bytes.

**Cause.** A quota counted only content, while each blob takes about 230 bytes of a disk besides, and 62 of the index.

**Fix.** A quota also limits the blobs to one for each 256 bytes. A namespace then takes at most about twice its quota on each replica.

**Rejected.** A charge of 4 KiB for each blob: it would lower the effective quota of ordinary namespaces, by a third for blobs of 8 KB.

**Cost.** A namespace whose blobs average under 256 bytes is flagged earlier.

**Test.** `NamespaceStatusTest.quotaLimitsTheNumberOfTinyBlobs`.
