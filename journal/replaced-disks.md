# The refill of an empty disk

## Problem

A node that returned with an empty disk stayed the home of its partitions, and fetched them alone. They had two copies for hours, where
the whole cluster repairs a dead node's in minutes.

## Options

| Option | Problem |
|---|---|
| Exempt the refill from the throttle | One link and one disk remain the limit |
| Rebalance the slots away, and let the balancer refill the node | The node would look empty, and attract the whole repair of the next failure |
| Evacuate the slots, with the node as their origin | Chosen. The data moves twice, but the second time at three copies, and the layout is the same afterwards |

A slot goes to the node with the fewest fetches, while that has fewer than the emptied node, which so keeps an equal part. It returns only when the
partition has settled, or it would return before the copy is made. Refills of up to 256 waves, 4 GiB by default, stay in place.

## Results

The most partitions that any node fetches before all have three copies, of 256 (`ReplacedDiskTest`):

| Nodes, racks | In place | Spread | Dead node |
|---|---|---|---|
| 6, 3 | 128 | 64 | 128 |
| 12, 3 | 64 | 16 | 22 |
| 12, 6 | 64 | 6 | 7 |
| 48, 8 | 16 | 1 | 1 |

Nine real nodes in network namespaces, with links of 200 Mbit/s, 0.8 GB on each, `wave_size` 1 MiB and about 500 small HTTP requests a second. One run each, on a
busy machine. The time is from the kill until the status, which trails the disks, shows three copies:

| Case | Time | Clients' p99 meanwhile (7 ms before) |
|---|---|---|
| In place, without the network backoff | 42.8 s | 10 ms |
| Spread | 25.3 s | 30 ms |
| Dead node, with `repair_delay` 1 s | 27.9 s | 24 ms |

With so little data, the throttle's slow start and the status take much of these times. The spread costs clients what a repair does, since all links
carry chunks of 1 MiB, which take 42 ms here.
