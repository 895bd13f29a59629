# Large reads that miss the page cache

## Problem

A node has terabytes of blobs and a page cache of tens of gigabytes, and large blobs are written past that cache. So a large read is usually a miss, although every benchmark's blobs fit in memory.
A buffered miss allocates, zeroes and indexes 256 pages, and then copies them. In C that took 460 to 640 µs of CPU time for a MiB, against 180 for a hit, without the later eviction. The pages also displace small blobs.

## Options

| Option | Result |
|---|---|
| Always `O_DIRECT` | Not built. A blob that many read would be limited by the disk, unless the process had a cache as large as the kernel's |
| **`O_DIRECT` at the first miss, and the page cache at the second** | Chosen. A chunk that is read repeatedly costs one further read from the device |
| Folios of 2 MiB, through a mapping with `MADV_HUGEPAGE` | A hit took 85 µs instead of 180, but a miss 2,000, and twice the bytes from the device |
| Readahead's own large folios, without `POSIX_FADV_RANDOM` | No gain: a random read gets single pages. After a read of the preceding page, 150 to 230 µs, and twice the bytes |

The table of recent misses has 32,768 hashes, and covers reads from 256 KiB. Each direct read opens its own descriptor. Any failure falls back to the buffered read, which reports the error.

## Result

Server µs for a uniform 1 MiB GET with TLS, if every read misses: 3 nodes on 3 CPUs of a busy Zen 3 guest, 14 alternating runs of 0.7 s in one cluster. Each read was evicted afterwards, which stands for the kernel's reclaim.

| Median (range) | Buffered | Direct |
|---|---|---|
| Java client | 2,261 (2,039 to 2,669) | 1,552 (1,287 to 1,896) |
| HTTPS at a replica | 2,392 (1,975 to 2,729) | 1,627 (1,367 to 2,067) |
