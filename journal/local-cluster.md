# The local cluster and the command line

## Partitions on one machine

The benchmark and the fault tests must drop the traffic between a group of processes and clients and the rest. All of it
is loopback traffic from 127.0.0.1, so the difficulty is to know a packet's sender. Only the chosen option was built.

| Option | Assessment |
|---|---|
| User-space relays | Need no root, but put a proxy on the measured data path, and need a separate advertised port for everything |
| A network namespace for each process | Changes every address, adds veth cost, and the test's JVM has to be routed to them |
| A fault switch in the transport | Test code in the product, and real sockets would never see the silence |
| A source address for each process | Every connecting socket of the product would have to bind one |
| **nftables by group ID** | Needs root. No product code, and no rule exists outside a partition |

Each process of a partitionable cluster runs under its own group ID, which `meta skgid` matches. Native clients share one
JVM, so they bind distinct source addresses. A response carries the receiver's port but nothing about who asked, so the
connections that exist when the partition starts are listed with `ss`, and their responses are dropped by port pair.
The table has the `owner` flag and belongs to an `nft` child: a killed test cannot leave rules behind.

## Builds under running processes

A JVM opens jars lazily, so replacing them breaks a running cluster long after the build. `bin/epochstore` builds a copy
of the sources into a directory named by their fingerprint, under a file lock, and deletes an old build only when no
process has it open.

## Start-up time of short commands

`status` on a local cluster, three alternating runs on 32 cores that other work kept at a load average near 60, so the
CPU time says more than the wall time.

| | Wall time (s) | CPU time (s) |
|---|---|---|
| Plain JVM, only the named command's parser built | 1.4 to 2.3 | 2.7 to 2.8 |
| `bin/epochstore`: ahead-of-time cache, C1 only | 0.9 to 1.1 | 1.4 to 1.6 |

In an earlier series at a load average near 80, the cache alone took the CPU time from 3.7 to 4.2 s down to 2.3 to 2.8 s.
It gains less than expected: the class log shows that picocli's classes still load from their jar, and that Jackson spins
method handles at run time. `put` and `get` keep C2, because SHA-256 needs its intrinsic.
