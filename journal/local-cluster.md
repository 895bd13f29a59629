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
