# Three copies from the client, or forwarding by a replica

## Problem

A write needs its content on three nodes. If the client sends all three copies, its link carries three times the data. If a
replica forwards them, the nodes' links carry two of the copies, and every write passes through one node that may be silent.

## What was built

`Forward` wraps an ordinary `Put`, `StageChunk` or `Commit`. The receiving member sends it to all live members in parallel,
and answers at the second acknowledgment. Each member applies P3 itself, so the rules do not change. Chunks are forwarded as
they arrive. After any failure the client falls back to the direct write, which keeps all retry logic in one class. A quarter
of the simulator's clients use forwarding.

A chain was not built: it adds a hop, and its middle node would stall the quorum.

The first version passed the forwarder's own write to its handler by a method call. The simulator then failed 21 of 30 seeds
with `SAVED_ON_QUORUM`, since it checks only acknowledgments that cross the network. The own write now goes through the
transport, so the check stays as strict. That costs one loopback transfer for blobs of up to 1 MiB, which is part of the CPU
figures below.

## Measurements

Servers as the limit: `bench micro put --protocol native|forwarding --server-cpus 0-11`, 6 nodes on an idle 32-vCPU guest, runs
of 3 to 4 s after 5 to 6 s of warm-up, alternating.

| Case | Direct | Forwarded |
|---|---|---|
| 4 KiB, PUT/s | 71,700; 76,600; 71,100 | 58,400; 63,100; 58,400 |
| 4 KiB, server CPU per PUT (µs) | 113; 103; 112 | 153; 139; 148 |
| 4 KiB, p99 (ms) | 6.9; 6.8; 7.1 | 11.3; 10.6; 11.3 |
| 4 KiB, client cores | 3.8; 3.6; 3.7 | 2.8; 2.8; 2.6 |
| 1 MiB, PUT/s (the shared disk is the limit) | 323; 452; 317 | 400; 388; 458 |
| 1 MiB, server CPU per PUT (ms) | 11.8; 11.3; 11.6 | 14.8; 15.5; 16.9 |

The client's link as the limit: `epochstore put [--forward]` in a network namespace whose veth has `tc tbf`, alternating. The
times include the start of the JVM and the hashing, about 2 s on the busy machine that ran them.

| Case | Direct (s) | Forwarded (s) | Time on the link (s) |
|---|---|---|---|
| One file of 256 MiB, 1 Gbit/s | 8.6; 8.3; 8.5 | 5.2; 4.2; 5.3 | 6.4 and 2.1 |
| 5,000 files of 4 KiB, 100 Mbit/s | 7.5; 7.5; 7.1 | 4.7; 4.2; 4.3 | 4.9 and 1.6 |

In the last case, 7 to 36 of the forwarded files were reported as saved already. The likely cause is a forward that timed out
in the link's queue, after which the direct write found the blob present.

## Choice

Direct writes are the default. Forwarding costs a third more server CPU and 60% more at the p99 of small writes, and the servers are
what all clients share. A paused forwarder also holds its writes for 300 ms or more, where a direct write does not wait for the
third member at all. The 1 MiB rates overlap, and decide nothing.

Forwarding stays as `ClientBuilder.forwardWrites` and `epochstore put --forward`, for a workstation or a remote site.
