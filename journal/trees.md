# Directory trees

A shot of 20,000 files took 19 s to publish, kept no names, and needed one process for each file to fetch. The target was 5 s each way for
20,000 files and 1 GiB.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Format | One `Directory` message for each directory. Build tools read it, and an unchanged subdirectory keeps its blob | One `Tree` blob saves a round trip for each level, but shares nothing, and `GetTree` does not take it |
| A blob that is no tree | An unknown top-level field is an error | Protobuf's usual tolerance: the text `hi` parses, and would restore as an empty directory |
| Limits | Counted on the expanded tree, by carrying each directory's number of occurrences down the levels | Counting blobs: 30 blobs of 10 entries describe 10^30 directories |
| Confinement | Real directories only, never removed; files and links by rename | `SecureDirectoryStream` would also resist a concurrent process, but has no `mkdirat` or `symlinkat` |
| A directory where the tree has a file | An error | Deleting it loses files. Even replacing an empty one lets the link `A` take the place of the directory `a` on a file system that ignores case |
| Correct content, wrong mode | Download again | `chmod` reaches a hard link's other names |
| Resume | By file, from the hashes of what is there | A journal can disagree with the files. Appending to a partial file breaks the rule that no existing file is written |

`Path` removes the slash of a link to `dir/`, so a restored tree had another digest. Such a link is created with `symlink(2)`.

## Speed

All figures are from the mixed sizes of `bin/bench-tree`, on 6 local nodes, and on 32 cores that other work kept at a load average of 20 to 50.
Elapsed times are therefore noisy, and CPU time says more.

The client must hash 1 GiB, which takes 0.9 s of CPU in the intrinsic. A put also makes the nodes write 3 GiB; `dd` with `fsync` needed 4.6 s
for that on the one shared disk. With the nodes on tmpfs a put took 3.5 to 4.8 s. In the end, three rounds on the disk took 4.0, 4.7 and 4.8 s
for the put, and 2.7, 2.3 and 2.8 s for the get; the client used 13 to 14 s of CPU for each.

`perf` showed the optimizing compiler at 14 s of a get's 30 s of CPU, and spinning on the directories' locks at 3 s. Three alternating gets:

| Client JVM | Elapsed (s) | User (s) | System (s) |
|---|---|---|---|
| Defaults | 4.1 to 7.5 | 18.4 to 19.9 | 6.8 to 25.3 |
| Less inlining | 3.7 to 5.3 | 9.8 to 10.4 | 7.3 to 10.3 |
| And 8 carrier threads (chosen) | 3.5 to 4.0 | 9.3 to 9.4 | 5.7 to 7.0 |
| And 4 carrier threads | 3.0 to 5.1 | 8.7 to 9.4 | 5.1 to 5.6 |

Four threads are as good on a local disk, but each blocks for a round trip on a network file system. Less inlining took a put from 19.7 to
10.7 s of user time, and did not slow a get of one 1 GiB file. Single runs of other options: C1 alone needs 21 s, since it lacks the SHA-256
intrinsic; one C2 thread needs 14 to 38 s, since the hash waits in its queue; and C2 for the hash alone needs 9 s, but takes diagnostic flags.

About 1 s of each command is the start of the JVM. Generating the codecs on a second thread took a put of one tiny tree from 1.03 to 0.84 s
(medians of 12 alternating runs). Training the cache with the help of all commands made every start verify Bouncy Castle's signed jars, which
took 0.2 s in the class log. `-XX:-AOTClassLinking` gained nothing.

## On an idle guest with 32 vCPUs

Three runs of `bin/bench-tree` took 4.3, 5.6 and 7.9 s to put, and 1.9, 1.7 and 1.8 s to get. A put syncs 3 GiB to the one disk, and missed its 5 s twice.
