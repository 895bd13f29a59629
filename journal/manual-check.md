# Running the manual

The commands of the README and `docs/` were run from fresh clones, at `b98a80e` and `9bcb5b2`, on 3 CPUs, with the data on tmpfs and in a
private network namespace. With the variants that bad input and the options needed, that made about 230 command lines. A script checked
the links and anchors, and the class names, options and metrics that the pages name.

## What ran

| Pages | Commands | Result |
|---|---|---|
| README | `cluster start` and the quick start | As documented; 38 s with the build, from cached dependencies |
| README | `bin/test` | Passed up to the last module, `acceptance`, where it was stopped |
| HTTP API, admin API, command line, Git LFS, monitoring | Every example, route and subcommand; Git LFS also with TLS | Two bugs (below) |
| Java client | The example program, the page's code with TLS, `mvn deploy` | One bug |
| Deployment, security | Installation in a private mount namespace, TLS, token rotation, a new CA | As documented |
| Runbooks | Patch, add, empty disk, dead nodes, declared loss, member replacement, recovery from a directory and a backup, full disks | As documented, with 8 to 10 nodes; the 40 test blobs stayed intact |
| Simulator, fault tests, dashboard, storage | 50 seeds, a trace, `PartitionTest`, the dashboard's tests, `DiskFormatGenerator`, `StoreBenchmark` except `read` | Passed |
| Benchmark, performance | Every `bench micro` mode for one short run; `schedule`, `generate` and `merge` with 2 generators; `--check` of each workload | No wrong or failed operation |
| Benchmark | `churn.json` at 1,350 ops/s, with all servers on 2 CPUs | No wrong answer or lost blob, but 14 operations failed and the latency limits were missed |
| Black-box check | `local` with 2 faults, `record`, `check` | Passed |

## What did not run, or only started

| Command | Reason |
|---|---|
| `systemctl` | The machine runs no systemd. The units passed `systemd-analyze verify`, and their commands ran as the user `epochstore` |
| `ssh` in `node patch` | One machine. A script restarted the host's process instead |
| `mvn install` | The local repository is shared. `deploy` wrote the same artifacts to a directory |
| The installation of Maven and the test tools; completion in Zsh | The tools were present, and Zsh was not |
| `fleet.json`, `large.json`, the faults on separate machines | They need many machines, or 25 GB |
| `bin/soak`, 100,000 seeds, `bin/blackbox test` and `--load`, `failover.json` | Started, and stopped after 25 to 90 s |
| `StoreBenchmark read` | Stopped after 200 s. On tmpfs a cached read took 80 µs, probably because each goes through the read threads |

## Bugs

| Symptom | Fix |
|---|---|
| `POST /v1/operations?dry_run=true` ignored the query and started the operation | A change with an unknown query parameter, or with a body that it does not use, gets 400 |
| `curl -F file=@NAME .../cas` stored the multipart envelope and answered 201; a `Content-Encoding` was ignored too | Both get 400 |
| The Java client was refused with a token that was read from its file, with the line break | It strips white space |
| The error for an unknown JSON field named a Java class; with only loopback, `put` and `get` printed a warning of Netty | The error lists the fields; the warning is off |

## Left

- After a recovery, `status` says `OK` for a ledger of one member. The runbook says so.
- A node cannot tell a missing mount from a replaced disk. With all 8 nodes started on empty directories, old blobs were `UNAVAILABLE`
  and new writes were accepted. Back on their own disks, the nodes served every old blob, the new ones were `UNAVAILABLE`, and `NO_COVER`
  stayed until a declared loss. No answer was wrong. The deployment now leaves each mount point to root, so such a node does not start.
- `bin/test -pl simulator -am` failed once, in `MembershipTest.replacesADeadMemberAndRefusesAnAbsentOne`: the change of members was refused
  with Ratis's `NOPROGRESS`, whose timeout is 5 s. The machine's load average was 40, and the ledger's slowest tests took 3 to 4 times as long
  as in the first `bin/test`, where it passed. Alone it passed 6 of 6 times. A lack of CPU is the likely cause, but that is not proved.

## The check of release 0.2.0

The commands ran again at `2ee1f31e`, on 32 CPUs that other work loaded to an average of 15 to 130, so no latency here means anything. Each
cluster had private network, mount and PID namespaces. The names and constants in the pages were compared with the source.

| Pages | What ran | Result |
|---|---|---|
| README, command line, admin API, HTTP API, Java client, Git LFS, ccache, sccache | The examples, every `GET` route and the everyday subcommands, from the checkout and from the package | As documented |
| Deployment, credentials | The package's installation; 3 members and 8 nodes with TLS on 7 addresses; renewal, each rotation and a revocation | A tree stayed readable after each step |
| Runbooks, with TLS | Maintenance, patch, one disk by SIGHUP, dead nodes, a declared loss, member replacement, backup, recovery from a directory | The same |
| Build caches | Git LFS and sccache with TLS; Gradle 9.3.1; Bazel through `BazelTest` | Hits |
| Benchmark | Every `micro` mode, `disk`, `overload restart`, a distributed run with TLS, `--check` of each workload, `bench-hot-blob` and `bench-tree`, at a small scale | No wrong answer. `disk` and the distributed run missed their latency limits |
| Benchmark | `churn.json` at 1,350 ops/s | Its preload failed as overloaded at a load average near 100. With 3,000 preloaded blobs, at about 20, it passed |
| Tests | 12 seeds, a trace, `PartitionTest`, `DiskFormatGenerator`, the fuzzers, three modes of `StoreBenchmark`, `promtool`; `blackbox` `test` of one scenario, `local` (too short for a fault), `record` and `check` | Passed |
| Soak | `bin/soak 20s` | Failed on growth: the medians of one node's threads were 44, 40 and 47. The page now says that a short run can |
| Configuration | 102 variants of `server.conf`, `ledger.conf` and `failover.json`, as editors save them or with errors | 69 gave the expected result, and 33 a message with the line, key or value. None was misread |

| Not run | Reason |
|---|---|
| `systemctl`, `sudo`, `ssh`, a remote `rsync`, `uuidgen`, mounting a disk | One machine without systemd. The units passed `systemd-analyze verify`, and their commands ran as the user `epochstore` |
| A rolling upgrade | There is no later release. `upgrade status` and `commit` ran |
| `credentials convert` | It needs a cluster of 0.1.0; see the [upgrade check](upgrade-check.md) |
| The runbooks for full disks and a retired directory; Gradle and ccache with TLS; the dashboard in a browser | Not repeated |
| `mvn install` | The local repository is shared; `deploy` to a directory ran |
| All of `bin/test` and `.ci/run`, the other workloads and overload scenarios, `blackbox --load`, separate machines | Their duration or size |

| Fault | Correction |
|---|---|
| Gradle's configuration had no effect without `--build-cache` | The page names it |
| The runbook's `--host store-17` is refused with the example configuration, whose host is `store-17.example.com` | The full name |
| The `rsync` loop uses a member's name as its host, and left the group unchanged | The page says so, and names the group |
| The rolling upgrade omitted `train`; the limits of `--partitions` and `digests`, and the state `ENTERING_MAINTENANCE`, were missing | Added |
| `openapi.json` permitted an `operator` of 256 characters, and the server 255 | 255, with a test |
| `train` did not end within 112, 150 and 170 s at load averages of 60 to 130. It offers 3,300 operations a second for each visible CPU, up to 16, but got 1.4 cores. At about 20 it took 39 s on 4 CPUs | The page asks for idle CPUs. The load is unchanged |

The manual lost a quarter of its words. Thresholds and formats that only a developer needs moved to the ends of their journal entries.

## The check of release 0.4.0

The commands ran at `d51bed7c`, on 5 CPUs of a busy machine. A script checked the links, and that the source has each name in the pages. The limits and timeouts were compared with the source's constants.

| Pages | What ran | Result |
|---|---|---|
| README | The first screen, in a fresh clone | As documented |
| HTTP API, admin API, build caches, monitoring | The examples, most errors, every token role on both ports, and the exported metrics against the page | As documented |
| Command line, retention, mirror, trees, credentials | Every command's help; a mirror both ways, a sweep, a deletion, a purge, a patch, a dead node's replacement, and each rotation's commands | Three wrong texts (below) |
| Java and Python clients, Git LFS, ccache, rclone | The pages' code, with TLS for the clients and rclone | As documented |
| Runbooks, from the package | `train` (303 CPU s, and 170 s on 4 CPUs), a relabel, and a recovery from a member's directory | As documented, but the page gave 200 CPU s |

Not run: the deployment with systemd, upgrades, Bazel, sccache, Gradle, the dashboard and all benchmarks.

| Fault | Correction |
|---|---|
| The peer, overload and other figures were those of 0.2.0 and 0.1.0 | Replaced, or [moved here](past-figures.md#the-manual-of-release-030) |
| The error for `--seed` with an HTTP port referred to `node list`, whose table has no address | It names `--json` |
| The help of `--host` promised that no machine gets two copies | That needs 3 hosts |
| `poll_interval` accepts more than its "at most 5ms", and acts as 5 ms | The page says so |
