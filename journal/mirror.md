# The mirror

An off-site backup needed a list of digests that the user kept. The listing of a namespace replaces it. The target was 70% of the rate of `get --tree`.

| Question | Choice | Rejected |
|---|---|---|
| Resume | Ask the target what it lacks | A cursor file skips the blobs that arrive below it, and can disagree with the target |
| A directory's format | One plain file for each blob, in 256 subdirectories | Pack files would need fewer inodes and syncs, but a backup should be readable without this program |
| Durability | `fdatasync` before each rename, 128 at once | One `syncfs` at the end: after a power loss, a file of the right size could hold zeros, and every later run would skip it |
| Verifying an upload | Send the file under its name's digest, and let the replicas refuse it | `put(Path)` hashes first, and would store a damaged file under a new digest |
| Blobs that the target has | Size or index; `--verify` reads them | Reading a whole backup each night is not incremental |
| A blob that cannot be copied | Name it, go on, exit with 1 | Stopping would leave every higher digest without a backup |
| Rate limit | Before each chunk, with two large blobs at a time | Before each blob lets one of 10 GiB fill the link. With 128 at a time, a chunk's turn comes after the client's timeout |
| A source without the marker file | An error | An unmounted disk would restore 0 blobs with exit code 0 |
| The second cluster's credentials | Only its own options | Falling back on `EPOCHSTORE_TOKEN` sends one site's token to the other |

`renew --tree` has its own walk. It reads a directory once for all roots and goes on after a missing one, so that one lost blob does not let the rest of a tree expire.

## Speed

20,000 files and 1 GiB of `bin/bench-tree`, 3 nodes with TLS, ext4. The 8 cores and the disk were shared with other work, at a load average of 200, which made everything about ten times slower than on an idle machine.
Three alternating rounds:

| | Elapsed (s) | CPU (s) |
|---|---|---|
| `get --tree`, which syncs nothing | 21.2, 20.1, 11.9 | 21.2, 18.7, 17.4 |
| Mirror | 22.9, 15.2, 18.2 | 25.1, 23.3, 23.4 |
| Mirror without syncs, as an experiment | 21.1, 19.0, 23.5 | 20.6, 20.6, 18.3 |

That is 92%, 132% and 65% of the rate, and 74 to 84% by CPU time. The syncs cost about 4 s of CPU. A guess that the first page of the listing delays the start was wrong: to tmpfs, the first file appeared after 3.5 to 4.7 s, and that of
`get --tree` after 4.7 to 6.4 s, and the whole runs took 12.4 to 17.0 s and 15.3 to 17.8 s. A second run took 5.3 s of CPU, one with `--verify` 8.1 s, and `renew --tree` 2.6 s.

Three more rounds, at a load average of 80: `get --tree` took 5.8, 5.2 and 5.2 s, and the mirror 6.5, 6.2 and 7.6 s, which is 89%, 84% and 69% of the rate. Syncing the files of `get --tree` afterwards took 1.1, 0.7 and 2.6 s more.
A second run took 1.8 s. For 300 files and 8 MiB, in one run, the mirror took 3.7 s and `get --tree` 2.5 s.

One run each on tmpfs, at a load average of 70: 10,106 blobs and 301 MiB took 3.0 s to a directory and 4.0 s from there to a new cluster, where their `put --tree` had taken 4.3 s. Four blobs of 790 MiB took 5.3 s
between two clusters. `--rate 20MiB` gave 18 MiB/s including the start. One blob of 12 MiB between clusters at `--rate 512KiB` took 49 s, since its download and its upload follow each other.

When the target cluster stopped, a run took 42 s to end: the first 63 failures had made room for new copies, which made all their attempts too. Retries now stop once the outage is evident.

## On an idle machine

On 32 idle cores, during a drain and a crash, the mirror reached 72, 61 and 53%: 4.6 to 5.3 s against 2.8 to 3.3 s. Without faults it took 5.9 and 6.0 s against 4.7 and 4.1 s, and with `fdatasync` stubbed out 4.8 and 4.2 s.
So the syncs are the whole difference. They cause 63,000 writes and 4,400 flushes, which keep the device busy for 2.8 s; one sync of all files needs 1,200 writes and 0.65 s. The file system was ext4 without a journal,
where the sync of a new file also writes its directory, and the nodes share the device.

Two runs each on a second machine, where `get --tree` took 3.5 and 3.6 s:

| Change | Seconds | Kept |
|---|---|---|
| None | 4.5, 4.4 | |
| Each batch of 2,048 in random order. In digest order, the 128 copies share two directories' locks, and one or two partitions' nodes | 4.2, 4.0 | Yes |
| At most 16 syncs at once | 4.9, 4.7 | No |
| Syncs on 32 platform threads | 4.5, 4.5 | No |
| Random order, 256 copies and 64 such threads | 4.2, 5.6 | No |

The wrong guess behind the last three was that the carrier threads, which the JDK adds for each blocked sync, cost the time: one run with at most 24 of them had taken 4.6 s instead of 5.9.

On 3 CPUs, the check of each batch held up new copies for 20 to 60 ms, about 7% of a run. It now overlaps the previous batch; that gain was not timed by itself. A first page of 2,048 blobs started the copies 0.4 s sooner there,
but the runs took 5.7, 5.4 and 5.1 s against 7.3, 5.2 and 4.5 s, so the page keeps its size.

With both changes, during a drain and a crash, three alternating runs reached 93, 89 and 90% ([figures](../docs/performance.md#trees-and-mirrors)). That machine's `get --tree` was slower than the first one's, and the old code was not run on it.

A C program wrote 20,480 files of 10 kB on 3 CPUs, to a disk that other work shared:

| Method | Elapsed (s) | Device busy (s) |
|---|---|---|
| 128 threads that each sync, in digest order | 4.0, 2.0 | 2.4, 1.8 |
| The same across 26 directories (as chosen) | 2.1, 1.7 | 2.0, 1.6 |
| Write 512, sync each, rename all | 2.1, 2.0 | 1.1, 1.2 |
| The same with `syncfs` first | 3.9, 2.0 | 3.0, 1.0 |
| Only `syncfs` before the renames | 1.9, 1.7 | 1.1, 0.9 |

`syncfs` waits for other programs' data, the likely cause of the 3.9 s, and alone it is no guarantee on FUSE. Groups that sync before they rename would save a third of the device's time, and are the next step if the disk is the limit.
