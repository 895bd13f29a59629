# Millions of large blobs on one node

## Problem

Each blob above 1 MiB was a file in one directory. Default ext4 refused more than 4.3 million such names. A cold start read that
directory one block at a time, and kept every name on the heap. The target is that a node with 6 million serves 10 s after a crash.

## Method

The files were sparse, on 8 TiB of default ext4 on a loop device with direct I/O, with 8 AMD EPYC vCPUs and the default heap. Each run
killed the node, dropped the page cache, and timed `cluster restart` up to the first correct HTTP GET of a real 3 MB blob.

The floor is the listing of the 769 MB of subdirectories. With 1, 8, 32 and 64 processes, `ls -f` took 34.7, 11.7, 4.0 and 3.2 s.

## Options

| Variant | Seconds | Peak resident memory (MB) |
|---|---|---|
| One directory, 4 million files, `d3e4115` | 59.1 | 970 |
| That directory with today's code | 33.1 | 990 |
| Subdirectories, 6 million files, 32 threads that each build a list of names | 10.6; 13.3; 11.6 | 1,330 |
| 64 threads that stream the names, alternating with the row above | 11.5; 9.0 | 720 |
| The same with the ahead-of-time cache, as below | 9.1; 8.0; 9.4 | 730 |
| **Names parsed without a regular expression**, and sequences read once, alternating with the row above | 7.5; 8.2; 7.4 | 760 |
| That design in a later build, alternating with `ls -f` at 3.1, 3.0 and 3.8 s | 7.3; 8.1; 6.8 | 760 |

Between the last two series, the later build took 14.4, 12.2, 12.7, 10.8 and 15.6 s, and the unchanged earlier one 12.8 and 13.2 s. So
the guest was slower, probably from other work on its host. The floor was not measured then.

The device was expected to be the limit. But a profile with the regular expression had 41 s of CPU time, of which parsing took 9, adding entries 6,
and building the partitions 6.

## Choice

A subdirectory holds 16,384 consecutive sequences. A batch therefore syncs one directory, or rarely two, and a small store has few.
Directories by digest would cost a sync for each file of a batch, and were not built.

A summary file for each directory would replace 769 MB of random reads by 288 MB of sequential ones. It was not built, since a missing file would
then count as held until it is read. The listing finds it at the start, as before.

Files of format version 1 are not moved, since ext4 never shrinks a directory, and its listing would stay slow.
