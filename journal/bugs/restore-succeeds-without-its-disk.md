# A restore exited with 0 after its disk was unmounted

**Found by** an independent model-run test of the backup tools.

**Symptom.** The namespace lacked 5,289 of 14,000 blobs.

**Cause.** An absent subdirectory was listed as empty, and the marker was checked only at the start.

**Fix.** The marker is checked after each subdirectory, as in [a backup](backup-succeeds-without-its-disk.md), and [the directory's index](../backup-index.md) names the files that are gone.

**Cost.** 256 `stat` calls.

**Tests.** `MirrorTest.failsOnceTheDirectoryHasBecomeAnEmptyMountPoint`, and the reproduction.
