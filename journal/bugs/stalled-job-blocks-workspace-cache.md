# A suspended job delayed others by 20 s for each 128 files

**Found by** an independent model-run test of trees and workspaces.

**Symptom.** A tree had one blob 520 times, and a job was suspended during its download. The next job took 102 s.

**Cause.** Each file started its own timer when it began to wait, 128 at a time.

**Fix.** `BlobCache` keeps one observation for each locked blob, from the first time that it finds it locked. The job now took 23 s.

**Cost.** One `stat` for each locked blob.

**Tests.** `BlobCacheTest`, and the reproduction.
