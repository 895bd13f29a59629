# Code review

A reading of the production code by a model that had written none of it, against the protocol's rules and the source of
Ratis 3.3.1. It found no violation of P1 to P10. The bugs were all in code that the simulator replaces or cannot see: memory
limits, sockets and the Raft library's files.

## Fixed

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **One power loss could stop the whole ledger.** A member whose last append was torn refused to start, and `ledger recover` loads a directory the same way. | Ratis ignores a partial entry only at the end of the file, but preallocates segments with zeros, so it sees a checksum error. The earlier power-loss runs had not shown it. | `TornLogTail` truncates the open segment if its first bad record has an all-zero sector. | `MemberRestartTest.restartsAfterTornAppends...` |
| **A full node refused reads.** After 40 clients had tried a 16 MiB upload, no read succeeded for 20 s. | The first chunk was refused, and the next 7 began a new upload that waited 60 s for it. Their requests filled the server's 96 MiB. | `EarlyChunks` holds at most 8, for 1 s, and an upload begins with its first chunk. | `FullClusterUploadTest`, `StorageNodeTest.answersChunksWhose...` |
| Incomplete frames could exhaust a server's direct memory: 2 MiB for each connection. | Only complete requests were counted, and the stall timeout skips a connection with a request in progress. | 128 MiB for the whole server. | `FrameFormatTest.shedsConnectionsWhose...` |
| An HTTP client that stopped reading could keep its connection and 1 MiB of the download budget for ever. | The timeout applied only to an unwritable channel, and Netty calls one writable with up to 64 KiB pending. | It applies to every pending write. | `HttpServerTest.stopsWritingToClientThatDoesNotRead` |
| Clients that reset their connections during a slow write could fill the gateway's heap. | The reservation ended with the exchange, and the write kept the content. | The write retains the reservation. | `HttpServerTest.keepsRetainedReservation...` |
| `get -o FILE` made a private file readable by others. | The new file had the default permissions. | It takes those of the old one. | `EpochstoreClientTest.downloadKeepsThePermissions...` |

The tests of the first four failed before their fixes. The last two were found by reading, and not reproduced first.

For the torn log, two simpler options were rejected. Ratis's `WARN_AND_RETURN` policy truncates at any damage, also in
closed segments, and so turns a flipped bit into an old disk. Without preallocation a torn entry is usually at the end of
the file, but a file system may extend a file before it writes the data.

A wrong guess: 12 clients were expected to block the full node. Past 48 MiB each connection adds only one chunk, so 12 did
not, and 40 did.

## Second reading

A second model went through the known weaknesses, the libraries' sources, the planner, the failure detector and the command
line, and ran the manual's commands.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **A process without a free file descriptor ran protocol code on a second thread.** | If Netty cannot create a socket, it fails the connect on its global executor, and the listener called the response handlers there. | The listener returns to the loop. | None asserts the thread; found in the source |
| The same shortage stopped a node's writes until a restart. | Any failed open failed the store. | The open waits, which counts as a stall. | `DescriptorLimitTest` |
| A new blob was reported as "already saved" (HTTP 200), **also without forwarding**. | A retry after a timeout or `NO_QUORUM` found the copy of its own first attempt. | After a failed attempt with content, a write says "new". It may now say so for a duplicate. | `WriteTest.reportsANewBlobAsNew...` |
| Clients that reset their connections could fill the gateway's heap with existence checks, LFS batches and small uploads. | The reservation and the connection's slot ended with the exchange, and the work went on. | `HttpExchange.retainResources` keeps both. | `HttpServerTest.countsRetainedExchange...` |
| A Git LFS push could fail while large existence checks held the memory for bodies. | The client repeats a batch request after a network error or 429, but not after 503. | The first 32 KiB of a body need no reservation. | `HttpServerTest.shedsBodies...` |
| A joining ledger member could exit with status 0, and so stay down. | Ratis closes it if a new leader overwrites its addition, and that was taken for a removal. | It exits with an error. The closing itself remains. | `MemberLifeCycleTest.doesNotCountAsRemoved...` |
| `ConfirmHeld` could name any size, or another partition's blobs. | No check. The other peer requests already answered out-of-range values. | It is refused. | `StorageNodeTest` |
| `put` exited with 0 after it had failed to print the digests. | `PrintStream` hides errors. | Exit code 1. | `DataCommandsTest.putFailsIf...` |
| `capacity = 0` meant the whole file system, and `--check` printed it as the default. | 0 stood for "not set". | It is refused. | Run once |
| A local cluster could report a starting process as exited. It ended one soak. | Probably a read of `/proc/PID/cmdline` that overlapped an exec: the process had only just begun its log. | The read is repeated until it is stable. | Not reproduced |
| A JVM with many nodes, or a small heap, would run out of memory under ordinary reads. | Each node's cache of hot blobs took 32 MiB. | All caches of a JVM share a sixth of its heap. | None; found by reading |
| The manual's `mvn deploy` failed with Maven 3.8. | Its default plugin has another syntax. | The plugin's version is fixed. | Run once |

[soak.md](soak.md) has the causes of memory growth. The runbooks wrongly said that `resume` is refused until the nodes run
(it blocks) and that `status` misses a lost member, and did not tell the operator to stop a machine before declaring it lost.

### Assumptions about libraries

| Source | Read | Result |
|---|---|---|
| Netty 4.2.21, source jars | `AbstractBootstrap.initAndRegister` | The bug above |
| | `ServerBootstrapAcceptor` | A failed accept pauses accepting for 1 s, and keeps the port |
| | `HttpObjectDecoder` | It refuses `Content-Length` with `Transfer-Encoding`, repeated lengths, and a last coding other than `chunked`, so `HttpExchange` may trust either header |
| | `VoidChannelPromise`, `WriteBufferWaterMark` | A failed write reaches `exceptionCaught`; a channel is writable up to 64 KiB |
| Netty 4.2.23-SNAPSHOT (`5d67df6`) | `EpollDatagramChannelConfig`, `EpollSocketChannelConfig` | Datagrams are cut at 2,048 bytes, above our 1,350 and their envelope; `TCP_NODELAY` is on by default |
| | `ByteToMessageDecoder`, `SslHandler` (its timeouts and throw sites only), `unix.Errors` | Errors of decoding arrive as `DecoderException`; a handshake ends after 10 s. `ENOTCONN` is an unchecked exception, which would stop a node; no way to get it on a connected socket was found |
| | `SingleThreadEventExecutor`, `DefaultPromise` | The task queue is unbounded, so `execute` rejects only after shutdown; listeners nest at most 8 deep |
| Git LFS 3.8.0 (`70ab27b`) | `tq/api.go`, `tq/transfer_queue.go`, `lfshttp/errors.go` | The bug above. Our error bodies are understood |
| | `tq/basic_upload.go`, `tq/basic_download.go`, `tq/manifest.go` | A transfer is retried 8 times after any error but an upload's 422. A resumed download needs 206 with `Content-Range`, or 416, as the gateway sends them |
| | `lfshttp/client.go`, `commands/lockverifier.go` | 30 s of silence end a request. Without a locking API a push does not warn, as the manual had said |
| Ratis 3.3.1, source jar | `LeaderElection`, `RaftServerImpl` | `NOT_IN_CONF` and a peer's `shouldShutdown` both close the server; only an append without `initializing` starts the timer |
| | `SegmentedRaftLog`, `SegmentedRaftLogOutputStream` | An entry may exceed the segment size, so segments can be small |

### Checked and sound

- **Maintenance on a full cluster** blocks only while a full replica lacks a blob, which the stop would leave with one live
  copy. The earlier explanation, that substitutes need space, was wrong: on four full nodes that lacked nothing it completed.
- **The failure detector and the planner** agree with their pages. No verdict can starve another, since each one that is
  submitted changes the state.
- **The reference-counted buffers of large blobs** gave no report under Netty's paranoid leak detection, through direct and
  forwarded uploads, killed clients, a drain and aborted downloads. `BufferLeakTest` repeats that with `sendfile`.
- **Rules P1 to P10** are in the classes that [the protocol](../docs/protocol.md#rules) lists.
- **The deployment and the runbooks** ran with TLS in a private network and mount namespace, without systemd, with
  `cluster restart` in the place of `ssh`. So did the replacement of the CA and the gossip key.

### Tests that were edited after a failure

| Test | Verdict |
|---|---|
| `FollowerAppenderTest`, a third append | As strict: without the lock in `RatisRpc` it still fails (one run) |
| `MassFailureTest`, the load skips the audited blobs | Sound. `ExistenceCheckTest` now shows that a check with one silent holder of two copies the blob to the third member. Copies by sync or by the planner still fail the audit. That the first failure had this cause cannot be proved any more |
| `PlannerTest`, exact restore and full target | Edited before their first commit, so git has no earlier form. The first had left out a drain that changes the racks' shares, which now has a test. The second now also checks both nodes' final loads |
| `SnapshotTest`, 2% loosened to 5% | The bytes grow by 3.9% from week 26 to 52, and by 2.3% in a later half year, in steps that fit names and numbers gaining digits. The 2% now apply to the count of values in the state, and the 5% still to the bytes |

## Left

- A declared loss of three nodes that are only partitioned can give a false "not found"
  ([simulator-findings.md](simulator-findings.md)). Nodes that stopped answering "absent" when cut off would narrow that,
  but every miss would then fail during a ledger outage.
- A ledger member without a free file descriptor exits when it next opens a file, and depends on its supervisor. This is
  from reading, and was not tried.
- A peer's statements, such as its epoch or its sync reports, are believed. Only their ranges are checked.
- A new blob can still be reported as saved before: see [already-saved.md](already-saved.md).
- Git LFS gives up on a connection that is silent for 30 s, which the replication of a very large upload can be. The write
  continues, so a retry finds it saved.

## Design

The 40 largest duplicates are constructors, option declarations and test setup, with no logic written twice. Four methods
had no caller and were removed.

The second reading merged the two `OperationType`s and the options of `server` and `ledger`, and took the node table out of
`NodeCommand`. A third pass merged the fault tests' set-up (a base class whose tests share one instance), the two
cursors of the store, the gateway's two ways to leave the loop, and the three lists of `LedgerState`'s fields. The training's closed
loop of small blobs went; the open loop's rate rose from 2,500 to 3,300 a CPU in its stead, and the effect on latency was not measured.

## Complete reading

Another model read every Java file under `src/main` of all 13 modules, about 52,000 lines at `b98a80e`, in one pass, and
not the dashboard's scripts. It compared the class files' declarations with their references to find unused methods. It
found no violation of P1 to P10, and one bug.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **`node patch` could resume a host whose reboot was still to come**, and begin the next batch. | It read the old incarnations in a request of their own. A stale answer gave none, so any incarnation counted as a restart. | They come from the list that showed the nodes safe to stop. | `RollingPatchTest`, which failed first |

### Restructured

These were found by reading. Each copy was short, or worded differently from the others.

| Was | Now |
|---|---|
| Two definitions of a balanced node, one without the rule for a full node | `Layout.isBalanced`. Its other caller counts only nodes below their target, so no result changes |
| The gate of P4 in `Replacement` and `LossDeclaration` | `ReplacementGate` |
| "Active and live" in six classes, a reformatted disk in two, usable space in three | `NodeInfo.canJoinSet`, `NodeInfo.isReformattedSince`, `NodeStatistics.getUsableBytes` |
| The joint majority, once for nodes and once for members | `Majority` |
| A name's limit as 256 in the parser and 255 behind it | One constant, 255, as documented |
| Three downcall handles | `core.process.CFunction`. `LibC` keeps the store's functions and their errors |
| A stack of resources in each server, and a version byte in gossip and in the ledger | `ResourceStack`, `VersionedCodec`. No stored or sent byte changes |
| Two factories of a replica set; lists of names and of endpoints | `ReplicaSet.create`, `ClusterMap` |
| Five methods that only tests called, and one that nothing called | Removed, or in test code |

`UnavailableBlobTest` and `SourcePenaltiesTest` are new, for what `BlobFetcher` forgets. The poll's failover and the pull's
backoff (`SilentPeerTest`) and the spacing of epochs (`EpochSpacingTest`) had tests already. With each of these mechanisms
disabled in the source, its test failed.

### Left as it is

- **A joining ledger member whose addition is overwritten still exits**, and its supervisor restarts it. Three options
  were considered by reading, and none was tried, since no test reproduces the race. Deferring its election timer until
  the change commits also keeps it from voting, and the joint change may need that vote. Ignoring the order to shut down
  leaves a process that reports itself caught up, is no voter, and no longer asks to become one. A restart inside the
  process repeats what the unit file does.
- `MajorityCheck` serves P9 and the fresh epoch of P6, because one probe answers both.
- The benchmark and the simulator count copies with code of their own, so that a check does not share the product's mistake.

## The design findings that the complete reading had left

| Was | Now |
|---|---|
| `ReadOperation` also chose nodes and shared the reads of hot blobs | `ReplicaSelector`, which is static, and the subclass `HotRead`. Collaborating objects would have cost allocations on every read |
| `ForwardedWrite` repeated the order of requests and the staging of `ReplicaWrite` | `WriteSequence`. `ReplicaWrite` extends it, so a direct write allocates no further object. A forwarded write, which is off by default, allocates one |
| `ledger.raft` had four jobs | `raft`, `raft.ratis`, `raft.storage` and `raft.rpc`, without a cycle. Only `raft.ratis` imports Ratis. The price is that most classes of the last three are public. `FreshReads` left `RaftMember` |
| The promotion of a new member in `RatisRpc` and `FollowerAppender` | `Promotion` |
| The appender retried after every `IllegalStateException` | Only after one that wraps a failed read of the snapshot |
| Failed nodes counted in `Replacement` and `ReplacementGate` | `Draft.countFailedNodes` |
| `BlobStore.awaitWrites` passed `OK`; five accessors served only tests | A `Runnable`; removed |
| `status` said `OK` for a ledger of one member, and the runbook warned of that | The warning `LEDGER_NOT_REDUNDANT` below three members. Local clusters have three by default, and no test of a smaller one relied on `OK` |

The simulator's traces of seeds 1 to 24 were byte-identical before and after the two changes of the client. None of them staged
chunks through a forwarder, so `WriteTest` gained that case. Speed was not measured.

### Left as it is

- **`SerialExecutor` logs nothing at shutdown.** The finding was wrong: its only pool has `DiscardPolicy`, and the store drains
  its tasks before the pools stop.
- `ReadOperation` keeps hedging, failover and its entry in the windows' queues. All three read and change the same answers on the
  same ticks, and together they are its one job: when to send the next request.
- An unexpected exception ends an appender, and Ratis logs it. Ratis restarts the appender of a voter but not that of a joining
  member, so such a bug would stall a change of members. That was already so for every other unchecked exception.
- The simulator is a module of its own, and needs these although no server calls them: `StoreOptions.createTiny`,
  `StoreExecutors.of`, the short `SegmentStore.open`, the short constructor of `NodeConfig`, `StorageNode.findMap`,
  `ProtocolClient.getEpoch` and `Transition.historyEntry`.
- `Router.listRoutes` lets a test compare the routes with the OpenAPI document. `SegmentStore.getIndexBytes` is the source of the
  index size in docs/storage.md. `LocalCluster.getLogFile` and two queries of `AdminClient` serve the tests on real processes,
  which is one purpose of `launcher`.
