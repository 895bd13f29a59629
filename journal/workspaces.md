# Workspaces and the local cache

`get --tree` left removed files, overwrote edits silently, and made every render job download everything. Over a directory where the tree had a file, it failed after it
had replaced other files.

## A plan before the first write

The restore now compares first (`RestorePlan`) and writes second. Seven cases left two versions mixed, and each failed its test before the change: a directory in the way of a
file or of a link, an unwritable directory, a path above `PATH_MAX`, a missing blob, a blob of another size, and too little space.

| Question | Choice | Rejected |
|---|---|---|
| A missing blob | One size query for each file to write, only if the output has an earlier version | An existence check needs the ledger's majority and renews. In a new directory nothing can mix, and a partial result resumes |
| An outage in the middle | Repeat the command | Staging all files and renaming at the end needs space for both versions, and loses its downloads to a kill, since an unlocked temporary file counts as abandoned |
| Order of deletions | First | Last is gentler after a failure, but where letter case is ignored, deleting the old `Foo` would remove the new `foo`. It would also let a link take the place of a directory that is in use |
| `--path` | Keeps the position, and repeats | Making the subdirectory the root breaks relative links between two selected paths, and its digest already does that |
| Which files are correct | Hash them all | An index of sizes and times would save 0.9 s of CPU for each GiB, but misses an edit that keeps both. Worth building for workspaces of hundreds of GiB |

## The cache

| Question | Choice | Rejected |
|---|---|---|
| A job's write | Clones or copies, and a hash at each use | Read-only hard links do not stop root, or an owner's `chmod`, and the write reaches every other workspace. They were the option `--link` (commit afd07e8a) until a test showed one job's `echo >>` in two files of another workspace. Copying when the process is root would not stop a `chmod`, and links gained no elapsed time. The immutable flag forbids `link(2)` too |
| Durability | None, since each use verifies | A sync for each blob |
| One download for each blob | A byte-range lock for each digest, in one file | A lock file for each blob doubles the creations, and needs its own cleanup |
| A blob that another job is downloading | Go on, and return to it at the end | Waiting at once: jobs walk in the same order, so one would download while seven poll |
| A stopped job | Wait while its partial file grows, and 20 s otherwise | A timeout by size is hours for a large blob, or too short for a slow link |
| The bound | A counter that only a scan lowers | Trimming at the end lets N jobs exceed the bound N times |

Checked outside the test suite: with a job stopped by SIGSTOP, another restored 100,000 files in 27 s, of which 20 were the wait. Four jobs with 160 MiB of trees and a bound of 20 MiB
never showed more than 20,484 KiB in `du`. On XFS, four workspaces of one 300 MiB file took no more space than the first, and a write to one left the others intact. With the cache's file system full, the restore succeeded.

## Speed

One round of `BENCH_MIB=256 BENCH_PARTS="update cache" bin/bench-tree --tls --nodes 3`, on ext4 and 8 cores that were shared with other work, at a load average of 90. Elapsed times are noisy.

| 20,000 files | Elapsed (s) | User; system (s) | Files downloaded |
|---|---|---|---|
| One job | 4.5 | 10.8; 4.2 | 19,999 (one is empty) |
| With an empty cache | 4.2 | 11.8; 9.8 | 19,999 |
| From the cache | 2.7 | 6.2; 7.5 | 0 |
| Repeated, all files correct | 2.0 | 5.0; 1.1 | 0 |
| 8 jobs | 16.7 | 82.9; 29.7 | 159,992 |
| 8 jobs with a cache | 12.1 | 55.5; 34.0 | 19,999 |
| And hard links, since removed | 11.8 | 65.2; 23.3 | 19,999 |

A change of 199 files downloaded 199. The cache costs a first job the creation of each file twice. With files this small, links save only system time.
