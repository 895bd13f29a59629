# The upgrade from 0.1.0, by the changelog

The pinned directories show that the formats can be read. This check asked whether an operator gets from the package of d3e4115
to the package of 605cca0 with only CHANGELOG.md, and whether programs that follow the old manual still work.

## Setup

One loaded machine, with TLS and configuration files, as in the old `docs/deployment.md` but without systemd: 3 members, and 8 nodes in 4
processes and 4 racks, on separate loopback addresses. One address had both a member and nodes. The cluster had 16,384 partitions, and
5,147 files of 0 B to 100 MiB (375 MiB). It had stored `repair_latency_target=0` and `majority_probe_rate=0`, which are now refused, and an
operator name with a tab. It was stopped with a drain of two nodes at 38%. Later runs started from a copy of those directories.

## Results

| Run | Result |
|---|---|
| The changelog's steps | Version 2 committed itself, and the drain ended. All files read back equal over HTTPS, the Java client and gRPC (Python's `grpcio`). The 65 entries of the old history were unchanged, and the epochs had no gap |
| New features on those directories | A tree of 5,000 files, a cache entry of 5 MiB, `diagnostics`, `cache_size`, a retire and a new admin token worked |
| `ledger recover` from the old backup, after that retire | Both nodes stayed retired, and all files read back |
| SIGKILL, `down_timeout=0s`, a tab in a rack's name, and one machine absent at the first start | The rack was refused by name, and renaming it in the file sufficed. All files read back without the machine. The drain was blocked by `NO_COVER` until it returned |
| A local cluster of 2 racks without TLS, with a node `DOWN` | It reopened with no conversion. `status` had `SHARED_RACK` and exit code 0. The old Java example, a maintenance and a drain worked |
| The old manual's requests and commands, on both releases | No JSON field or metric was lost or changed its type. Refused now: writing back a setting below its minimum, `put` of a directory with a pipe, `credentials issue` for an address without `--node`, and a certificate for other processes |
| The old client jar | `UNAVAILABLE`, with both releases in the message |

`disk-format-1.zip` and `workloads/churn.json` have the same Git objects as in d3e4115. The other two fixtures were added later.
`version-1-logs.zip` has never changed. `format-layout-1.txt` changed once, in 2eccaed, which removed three blocker codes of version 2.

## Faults

| Fault | Fix |
|---|---|
| While the nodes started, `status` said "fewer than 3 nodes are active and live; add nodes" beside "6 ACTIVE, 8 UP" | The blocker is `NODE_UNAVAILABLE`, with the nodes' names |
| `convert` dropped the old certificate's other hosts without a message, such as a load balancer's | It lists them. Keeping them was rejected, since one may be another name of a member, which a storage machine must not have |
| A second `convert --host` changed no existing certificate, and a refused `--host '*.example.com'` stayed stored and failed every repeat | Shared hosts are checked first, and then added to all storage machines |
| A member that is named after its host stopped `convert`, if that host also had nodes | Their directory is `HOST-storage` |
| The changelog said that configuration files need no change. A machine with a member and nodes needs a second `credentials` path | Stated as a step |
| The changelog lacked the limit on `lease_time`, the need for `--node`, and what an absent node costs. UDP and the slice were not among the steps | Stated |

The third and fourth were found by reading the command after the second. The steps were repeated on 7b608cc, with the same results for
the drain and the three protocols.

## Left as it is

A drain chooses among the nodes that respond. In the first seconds after the restart it gave 226 partitions two copies in one rack,
probably because the other racks' nodes were still starting. `SHARED_RACK` reported this, and rebalancing had undone it 8 s later. A drained
node keeps its data meanwhile. Waiting for a better rack would let one silent node block a drain.

## From 0.3.0 to 0.4.0

`rolling-upgrade` had four gaps. Its Java clients were restarted for each installation, so none was running at the commit. They read only the blob that they had just written. A client that had
exited went unnoticed. And any transport error of the HTTP load was excused, also at a node that was not restarting. Now one client of each release runs throughout, on 8 threads, and reads all its
blobs at the end. Each release also drains a node, and the old client receives the maps of an expiring namespace.

| Run | Result |
|---|---|
| On 4 CPUs shared with the soak, at a load average of 80 to 100 | **Failed.** 7 operations timed out or were shed while the nodes were rolled back to 0.3.0, and a drain then took over 90 s. The overload is the likely cause; it was not profiled |
| On those CPUs, nearly alone | No operation failed. An outer timeout of 1,000 s ended the last step, which read all blobs over new HTTPS connections. That step now reads 1,000 of each Java client's blobs, and all others |
| `9703f58f`, `bin/reproduce upgrades` on 6 CPUs | Passed in 19 minutes. The old and the new client saved 21,200 and 21,240 blobs without an error. The directories and backups of 0.1.0, 0.2.0 and 0.3.0 opened whole |
| `9703f58f`, the steps of docs/upgrades.md with the two release archives, 4 nodes and no TLS | Each archive was unpacked over the running installation. The upgrade, the rollback, the second upgrade and the commit lost none of 827 blobs, and failed no request of a client that skips stopped nodes |
