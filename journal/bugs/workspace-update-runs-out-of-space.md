# An update passed the check of free space, and then filled the disk

**Found by** an independent model-run test of trees and workspaces.

**Symptom.** 60 MiB replaced 60 MiB on a file system of 100 MiB. The dry run passed, and the update left two versions mixed.

**Cause.** The check compared only the final growth, in bytes. An old file stays until its replacement is renamed, and 128 are written at once.

**Fix.** `SpaceCheck` computes the peak in blocks, and lowers the number of concurrent files until it fits. A file with another hard link frees nothing, and a sparse one only its allocated blocks. It inspects old files only if the new ones alone exceed the free space.

**Cost.** A file that shrinks makes no room for others, since files are written in any order, so some updates that could fit are refused. Snapshots, clones and open files are not seen.

**Tests.** The reproduction, which CI runs.
