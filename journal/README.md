# Journal

One file for each key decision: the problem, the options with their figures, and the choice. An entry describes the code of its day;
[docs/](../docs) describes the present. The [bug records](bugs/README.md) have their own index.

Before you relax a rule or try an optimization, look for it under "Rejected", and search the text: `grep -ril WORD journal`.
The options in bold would give, or have given, a wrong answer or lost data. Add a line here with each new entry.

## Protocol

| Entry | Decision | Rejected |
|---|---|---|
| [placement-changes](placement-changes.md) | A move switches the write set, and the old set settles later | Joint write quorums; an epoch for each partition |
| [partition-epochs](partition-epochs.md) | A write is fenced by its partition's last change, lookups keep their answers across other epochs, and substitutes return in batches | A change epoch stored in the map, or tracked from deltas |
| [operations-under-load](operations-under-load.md) | Admission collects its evidence over up to 9 s | Accepting and waiting; judging a drain by its own nodes; counting a silent third copy |
| [cover-rules](cover-rules.md) | A cover omits a `FAILED` member only with evidence; former holders are in the map; a declared loss has two commands | **Omitting any one silent member (false "not found" after two old disks)**; omitting any `FAILED` member; declaring the loss of a set; former holders known only to the leader |
| [copy-rule](copy-rule.md) | Live copies are the minimum over the groups of blobs | Any synced epoch as "has everything"; counting only nodes that hold every set |
| [majority-check](majority-check.md) | Writes and misses read a majority's log indexes, by datagrams with an HMAC, relayed only above 300 nodes | Ratis's linearizable read (stale); a no-op for each read; rounds of probes; trusted relays |
| [epoch-lease](epoch-lease.md) | A lease counts from the probe's start, and each use reads the clock | **A lease as proof of a fresh map**; ending it by a timer; counting from the answer; acknowledging copies that no later renewal covers |
| [failure-model-limits](failure-model-limits.md) | Which wrong answers no rule can prevent with 2 of 3 acknowledgments | Three acknowledgments; a ledger that decides nothing without nodes; any lease on stopped clocks |
| [sync](sync.md) | Sources announce growth; a release waits for the settle | Polling every peer each second; pulling all partitions at once; a cursor that passes a missing blob |
| [sync-under-steady-writes](sync-under-steady-writes.md) | Transfers span partitions, are bounded by bytes, and have a queue for each kind | Only releasing slots and counting bytes; one queue for tails and third copies; strict priority |
| [verified-release](verified-release.md) | Members read their copies before a holder deletes its own | **Confirming from the index**; a timeout that grows with the bytes; announcements without polling |
| [verified-duplicates](verified-duplicates.md) | A duplicate is acknowledged after its verification, during which pongs count as progress | Skipping a body by index entries; verifying again in each epoch |
| [verification-age](verification-age.md) | Verification in disk order; each partition's time in the checkpoint, measured by two clocks | **An override that an older format drops**; a time for each copy; a scrub in disk order; a release from a whole pass |
| [already-saved](already-saved.md) | When a write says "already saved" | Waiting for the third answer; asking by digest first |
| [minority-reads](minority-reads.md) | A minority finds copies by seed addresses and offered maps | **Publishing the map of a restarted member's own log**; peers in the configuration |
| [partial-partitions](partial-partitions.md) | A client reaches a node through a relay | Substitutes on a client's report; relaying each overdue request; relayed heartbeats |
| [claims](claims.md) | Requests carry a namespace's ID; a listing runs digest ranges concurrently | **Refusing a name by a stale map; a commit that adds claims for a read token; trusting the epoch of a peer's map**; exempting completions from quotas |
| [purge-erasure](purge-erasure.md) | A purge passes the queue of deletions, and finds earlier removals in a file for each segment | Reading all segments; unaligned holes; dead records in the summary; Bloom filters |

## Ledger

| Entry | Decision | Rejected |
|---|---|---|
| [consensus-library](consensus-library.md) | Ratis, over the cluster's own RPC, with the corrections that it needed | SOFAJRaft; Ratis's transports, default appender and linearizable read |
| [ledger-admission](ledger-admission.md) | A restarted member neither votes nor acknowledges until it has a bound on what it forgot | Trusting the disk; a new ID at each start; refusing only votes |
| [ledger-high-water-marks](ledger-high-water-marks.md) | Storage nodes keep marks of a bare majority's decisions | **Read and write quorums that share one node**; asking half of the nodes; admission only by a supermajority; the applied map's nodes alone |
| [ledger-read-groups](ledger-read-groups.md) | The running nodes outside one rack or host are a read quorum, and every mark is stored outside it | **Changing only the reader; one node less for each empty one; trusting a member's lock file**; a writer that needs two registered processes |
| [ledger-divergence](ledger-divergence.md) | Paced checksums of the whole state, and the minority exits | A running checksum of transitions; the exit of every follower that differs |
| [ledger-recovery](ledger-recovery.md) | A recovery resumes the newest map that any node holds | **The backup's placement (false "not found")**; a rebuild from scans; recovering members separately |
| [disk-and-ledger-faults](disk-and-ledger-faults.md) | Recovery adds each partition's holders as previous sets; faults on loop devices | **Counting a member that has not caught up**; a durable map before each acknowledgment; fault switches in the product |
| [expiry-hold](expiry-hold.md) | Ticks hold the periods while some partition cannot renew; in a full cluster, previous sets renew without acknowledging | **Holding for a missing cover or for full disks; acknowledgments by ended sets**; rotating the sets |
| [usage-weights](usage-weights.md) | The complete members of a partition share one weight in a namespace's usage, and quota flags follow bounds | **One mean number of copies for all namespaces**; one reporter for each partition |
| [retention-ledger](retention-ledger.md) | Periods count in numbered ticks, outside the map | **The wall clock; a period from before its fence; dividing by the reported blob counts**; evicting old purges; an undo period fixed at the request |
| [year-of-history](year-of-history.md) | The state keeps 4,096 history entries, and members archive the rest | Keeping all in the state |

## Versions

| Entry | Decision | Rejected |
|---|---|---|
| [versions](versions.md) | One version for all formats, a positional codec, and a commit by the operator | Protobuf; connections in the committed version; an automatic commit; a `CommitVersion` encoded in the new version |
| [upgrade-floor](upgrade-floor.md) | A rolling upgrade starts from 0.3.0 at version 3, and older ledgers migrate after a full stop | Running beside 0.2.0; raising the stored formats' minimum; migrating by `CommitVersion`, to version 3, or while an old process runs |
| [upgrade-check](upgrade-check.md) | The upgrades from 0.1.0 and 0.3.0, followed by the manual alone | Keeping the old certificate's other hosts |

## Placement, repair and status

| Entry | Decision | Rejected |
|---|---|---|
| [planner](planner.md) | Moves are derived from each slot's home and origin | A stored plan; trial passes; choosing nodes in the state machine |
| [copysets](copysets.md) | Unrestricted placement | Copysets (repair 9.5 times slower) |
| [drain-then-add](drain-then-add.md) | An add takes over a drain's unfinished copies of large partitions | Doing so for all sizes; a drain that waits for pending nodes |
| [relabel](relabel.md) | A changed rack or host waits in the map for an approval, whose dry run runs the balancer | Refusing the registration; unapproved labels outside the map; labels in the request; a forecast by the whole planner |
| [dead-machine-replacement](dead-machine-replacement.md) | The balancer moves the slots of a `DOWN` home | An add that ends without its share; moving the live copies of such a partition; retiring first |
| [repair-pacing](repair-pacing.md) | Waves that follow the fetch rate, and a rising floor of the repair rate | Waves of 4 GiB under load; a fixed floor; waves of a fixed size; one late ping as proof of a full network |
| [replaced-disks](replaced-disks.md) | The whole cluster refills an empty disk's partitions | An unthrottled refill in place; rebalancing the slots away |
| [many-partition-drain](many-partition-drain.md) | Small partitions get more backfill slots | A count of blobs as the only measure of size |
| [failure-decisions](failure-decisions.md) | Timers on every member, and a survey by a fixed sample of peers | A verdict from one signal; deadlines in the log; `UP` at registration; a random sample |
| [gossip](gossip.md) | Gossip only suspects, and the ledger decides | A "dead" state; reporting hearsay; expiry of a suspicion |
| [true-status](true-status.md) | Copy counts are the map's, reduced by reported damage and lag; advice runs the state machine | The latest blob counts; the map alone; one copy for a partition without a cover; pings by members |
| [diagnostics](diagnostics.md) | Slow nodes by gossip's round trips, and load by priority samples | A node's own timer; clients' latencies; a sketch for each request |
| [operations](operations.md) | The runbooks as followed; `node patch` runs once for each host | Running once for each node; refusing hosts with several nodes |
| [dashboard-state](dashboard-state.md) | Each answer expires, and a confirmation repeats the dry run | Dimmed old figures; `expected_epoch` for a declared loss |
| [admin-schemas](admin-schemas.md) | Records in `admin`, and a hand-written OpenAPI document | Generating either from the other; an `UNKNOWN` constant |

## Store

| Entry | Decision | Rejected |
|---|---|---|
| [storage-layout](storage-layout.md) | Shared segments, a file for each large blob, and an off-heap index that is the log | A file for each blob; a log for each partition; `mmap`; `sync_file_range` |
| [claim-storage](claim-storage.md) | An index entry for each claim; one write of a digest at a time; hashes by generation | **A blob and a further claim in one batch**; an entry for the content; the pass's position in the checkpoint |
| [chunk-tags](chunk-tags.md) | GMAC by the system's OpenSSL, with a key for each blob | **Tags written before the digest has matched**; the JDK's GMAC; ACCP; a nonce from the digest |
| [store-damage](store-damage.md) | A commit range tells a damaged record from a torn one | **Acknowledging a duplicate from the index**; the checkpoint alone; "a valid record follows"; write times to order a declared loss |
| [space-reclamation](space-reclamation.md) | Holes first, and compaction above 30% garbage | Compaction alone; segments by partition |
| [many-large-blobs](many-large-blobs.md) | Subdirectories by sequence number | One directory; directories by digest; summary files |
| [small-writes](small-writes.md) | Small blobs stay buffered | Direct I/O for large batches |
| [device-operations](device-operations.md) | Duplicates share concurrent reads, and bulk verification has a shallow queue beside small writes | Preallocation, a write-ahead log, rewriting duplicates, huge pages and prefetching for the index |
| [commit-path](commit-path.md) | Appended segments, and a repair floor that yields to a slow disk | Preallocated, zero-filled, reused or direct segments |
| [retire-under-load](retire-under-load.md) | Reclamation pauses after each step, and releases share epochs | Deleting whole files at once; a fixed rate |

## Clients and transport

| Entry | Decision | Rejected |
|---|---|---|
| [rpc-transport](rpc-transport.md) | One write for each connection and loop iteration; 64-bit request IDs | A write for each frame; 16-bit generations (a false "absent"); a timer for each request |
| [client-routing](client-routing.md) | A stale refusal carries only the epoch; failover is free and hedges have a budget | The delta in the refusal; a hedge budget alone |
| [slow-nodes](slow-nodes.md) | No pings to a node whose kernel acknowledges; an overloaded node gets 1 third copy in 8, and refuses first attempts | A test of each such path after a fixed silence; a stricter probe for every impaired node |
| [write-forwarding](write-forwarding.md) | The client sends three copies, and forwarding is an option | Forwarding by default; a chain |
| [large-blobs](large-blobs.md) | `sendfile`, direct writes, and one home replica for reads | `RWF_DONTCACHE`; a larger upload window; trusting another replica's hash |
| [large-reads](large-reads.md) | Borrowed buffers, one verifier, and Reno within a data center | Passing ownership; a checksum at both ends; BBR |
| [large-blob-cpu](large-blob-cpu.md) | Whole-MiB TLS sends, and OpenSSL's SHA-256 | Smaller pieces; encrypting from a mapped file |
| [hot-large-blobs](hot-large-blobs.md) | Any node caches a hot blob's chunks | One cache for each chunk; falling back only to the replicas |
| [hot-small-blobs](hot-small-blobs.md) | A replica's hint spreads reads over 64 caches | A cache in each client; download reports |
| [host-names](host-names.md) | The last known address is kept, and refreshed on use | Periodic refreshes; addresses in the map; Netty's DNS client |
| [tls](tls.md) | BoringSSL, with handshakes and bulk sockets off the loop | The JDK's provider; ticket keys on disk; `SCHED_IDLE` |
| [machine-identity](machine-identity.md) | Roles in certificates, revocation by machine ID, and hashed tokens | A CA for each role; a revocation list in the ledger; signed maps |
| [python-package](python-package.md) | gRPC batches for small blobs and HTTP for the rest, sent to replicas by a published placement; worker processes for many files | `multiprocessing`; one request for each blob; redirects; generated protobuf code; errors that are an `OSError` |
| [trees](trees.md) | One `Directory` message for each directory; files are replaced by rename | One `Tree` blob; deleting a directory for a file; a resume journal |
| [workspaces](workspaces.md) | A restore plans before it writes; the cache gives clones or copies, and verifies each use | Staging all files; hard links; waiting at once for another job |
| [bulk-commands](bulk-commands.md) | `put`, `get`, `renew` and `mirror` share one window and one rule for retries, and go on after a failure | A count of failures in a row as the sign of an outage |
| [backup-index](backup-index.md) | A backup lists its digests, and rereads a share of its files | A count for each subdirectory; reading all files |
| [mirror](mirror.md) | A mirror keeps no state, and syncs each file before it names it | A cursor file; pack files; one `syncfs` at the end, or for each group; fewer concurrent syncs |

## HTTP, gRPC and build caches

| Entry | Decision | Rejected |
|---|---|---|
| [tree-api](tree-api.md) | Trees over HTTP, as listings that rclone can copy | Previews by content type; an invented `Last-Modified`; buffering a large listing |
| [http-gateway](http-gateway.md) | The gateway is a client of the cluster, on its own loops, and spools uploads | HTTP on the replica's loop; a second read path; concurrent pipelined requests |
| [one-pass-writes](one-pass-writes.md) | The receiving thread hashes and tags a write in the buffer that the disk reads; a gateway hashes only if no replica has | Decrypting into that buffer; multi-buffer SHA-256; waiting for a slow third member |
| [shared-uploads](shared-uploads.md) | Concurrent uploads of one blob fill one file, and start again alone after a mismatch | Waiting for the first upload; sharing without the client's request |
| [large-blob-floor](large-blob-floor.md) | A large write's rest takes one read, bulk threads yield only beside small requests, and a mixed HTTP connection leaves its bulk loop | Pieces that fit the cache; encrypting from a mapping; fewer TLS writes and sends |
| [uncached-large-reads](uncached-large-reads.md) | A large chunk enters the page cache at its second miss; the first is a direct read | Only direct reads; large folios |
| [one-pass-reads](one-pass-reads.md) | The sending thread reads, verifies and encrypts a chunk, and a gateway with TLS relies on tags | A derivation before a whole download; a tag for readers that hash; closing the connection after a failed read |
| [http-large-reads](http-large-reads.md) | Hot chunks are sent from memory files | **The stored CRC32C alone**; `sendfile` from the store; direct buffers |
| [http-conformance](http-conformance.md) | The server against RFC 9110 and 9112 | 400 without `Host`; 501 and 415 |
| [grpc](grpc.md) | grpc-java on the HTTP port's connections | A port of its own; own gRPC framing; `NOT_FOUND` for an unknown upload or a wrong size |
| [grpc-data-path](grpc-data-path.md) | Large reads go from their chunks to the HTTP/2 encoder, and are encrypted 256 KiB at a time | Parsing uploads in place; larger frames; own DATA frames; loops of normal priority |
| [grpc-transport](grpc-transport.md) | An own HTTP/2 server on Netty's frame reader. Connections and small calls are on the request loops, and a large call moves | grpc-java's server; moving the connection; gRPC loops of normal priority; DATA frames without a copy |
| [small-front-ends](small-front-ends.md) | Where a small HTTPS or gRPC request's time goes. Polling in intervals on saturated CPUs is a switch | Pacing by default; `SCHED_BATCH`; holding only writes; a higher priority for the compiler |
| [grpc-flow-control](grpc-flow-control.md) | Calls wait for one of 256 slots, in turns by connection | Shedding by queueing delay; slots without a time limit |
| [namespace-front-ends](namespace-front-ends.md) | Action keys by namespace ID; token limits by name, on the token's line | **Keys by name; a second file of limits**; refusing a name by a stale map |
| [cache-entries](cache-entries.md) | A file for each entry, on the partition's current set, with tombstones | Values in blobs; a log; a second placement; reading one replica |

## Overload

| Entry | Decision | Rejected |
|---|---|---|
| [admission](admission.md) | Deadlines by the client's monotonic time, shedding by the loop's delay, and shares of the free memory | Wall-clock deadlines; shedding by age alone; FIFO for memory |
| [overload](overload.md) | A congestion window for each node and class of request | Spaced ticks; fixed windows; one limit for a client; pausing a connection for slow writes |
| [duplicates-under-load](duplicates-under-load.md) | Large gRPC existence checks take turns, look up sizes in batches, and end with their calls | Limiting only their size reads |
| [upload-flow-control](upload-flow-control.md) | Nodes grant upload windows | A congestion window for chunks; TCP back-pressure; shedding every standing queue |
| [http-overload](http-overload.md) | Transfers never wait for memory, and large ones have their own loops | A fair queue for memory; a limit on requests in progress |
| [surge](surge.md) | Reads yield to writes in the client, and the kernel drops excess connection attempts | Priority for writes; deferred registration of connections; a throttle from the first handshake |
| [restart-overload](restart-overload.md) | Epochs are spaced by the writes' retry time | Accepting an older epoch if the set is unchanged; the map in the refusal; time slices for connections |
| [bulk-transfers](bulk-transfers.md) | Uploads take turns on the disk, and bulk threads yield | `SCHED_IDLE` by default; pacing responses by the loop's delay |
| [overload-scenarios](overload-scenarios.md) | How `bench overload` imitates thousands of clients | |
| [churn-tail](churn-tail.md) | The tail of the events follows the host's spare CPU time; the defaults stay | Eager compilation; a rising floor for verification; a higher repair floor; later C2; other priorities of the compilers |
| [where-time-goes](where-time-goes.md) | The main job's phases against their limits, on 240 machines and on one | |
| [fleet-runs](fleet-runs.md) | What 240 machines and 1,000 nodes showed of release 0.4.0; fewer epochs in a large cluster | Clients that skip epochs; a higher `majority_probe_rate` |
| [large-epochs](large-epochs.md) | A delta is validated without allocation, and unchanged assignments are not read | One map for all clients of a JVM; assignments that stay encoded |
| [scale](scale.md) | What broke between 12 and 1,000 nodes | |

## CPU time and latency

| Entry | Decision | Rejected |
|---|---|---|
| [batching](batching.md) | Syncs and probes are paced, and polls only on request | Paced polls by default; longer ticks |
| [probe-costs](probe-costs.md) | A UDP socket without a channel; busy clients read the epoch through one node; a spare member for writes only after a loss | `recvmmsg`; relays in a small cluster |
| [thread-priorities](thread-priorities.md) | Short time slices for the threads of small requests; the compilers of a warm process at nice 10 unless a thread never sleeps | **Loops at a negative nice value**; compilers at `SCHED_IDLE` |
| [misses-during-epochs](misses-during-epochs.md) | Fewer batches of sync reports under load; a node holds a request for a map that is on its way | |
| [small-request-costs](small-request-costs.md) | Where the CPU time of small requests goes with TLS; acknowledgments wait for a packet, and responses for nothing | Clients that hold their requests |
| [shared-epoch-reads](shared-epoch-reads.md) | Misses share their ledger reads, and send them early | A common node for all clients |
| [churn-latency](churn-latency.md) | The roofline, a cache of hot blobs, and denser training | Timed flushes; huge pages for `malloc`; a larger young generation |
| [churn-in-memory](churn-in-memory.md) | Smaller log pages, priority for a maintenance, and digest sets without objects | `HashSet` and `LazyDigestSet` for acknowledged digests |
| [churn-cpu](churn-cpu.md) | Where the servers' added CPU time goes | Batched verifications |
| [jvm-options](jvm-options.md) | The serial collector, an ahead-of-time cache, and a late low priority for C2 | G1; no uncommon traps; compilers at low priority from the start |
| [warm-up](warm-up.md) | Eager compilation | Late C2; extended training; a warm-up in the process; a ramp of a restarted node's reads |
| [cold-start](cold-start.md) | A cache for each kind of server, from a bounded training; a smaller eager set; C2's priority follows its queue | No eager compilation; only C1; a cache for the generator |
| [build-time-classes](build-time-classes.md) | The build turns lambdas, pattern switches and codecs into ordinary classes | Anonymous classes in the source; R8 |
| [compilation-policy](compilation-policy.md) | Profiles of the whole training, one threshold for C2, no uncommon traps, and caches for any CPU model | Eager compilation; less inlining; `SCHED_IDLE`; thresholds by package |
| [cold-clients](cold-clients.md) | A new client paces its handshakes, and relays meanwhile | Session resumption; one relay for all requests |
| [own-gains](own-gains.md) | Each change for speed, timed alone | |
| [cost-of-safety](cost-of-safety.md) | What the safety rules of 0.2.0 cost | |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.3.0 cost | |
| [cost-of-fixes-0.5.0](cost-of-fixes-0.5.0.md) | What the fixes of 0.5.0 cost, their independent tests and the open leads | |
| [baseline](baseline.md) | The first correct runs | |
| [past-figures](past-figures.md) | Figures that the manual no longer gives | |

## Processes and tools

| Entry | Decision | Rejected |
|---|---|---|
| [node-supervision](node-supervision.md) | A failed node restarts within its JVM; SIGHUP reloads | Exiting at the first failure; an HTTP endpoint; watching the file |
| [local-cluster](local-cluster.md) | Network partitions by nftables and group ID | Relays; a namespace for each process; a switch in the transport |
| [load-generator](load-generator.md) | Self-paced instances that shed once they miss a deadline | ZGC; a large heap; always shedding |

## Tests and reviews

| Entry | Decision | Rejected |
|---|---|---|
| [simulator-coverage](simulator-coverage.md) | Checkers take their facts from the disks, and faults are aimed | **Checkers that repeat the product's assumptions, or exempt a wrong answer** |
| [simulator-findings](simulator-findings.md) | The simulator's bugs and false alarms | Counting a declared digest as present; deleting a gate at a declared loss |
| [test-runner](test-runner.md) | All tests and linters from one queue, with a cache that only shortens starts; the simulator and the linters take idle CPU time | The servers' full training as that cache; a PID namespace for each job; only C1 for unit tests, the simulator or lint; 2 cores for every job |
| [fault-tests](fault-tests.md) | Fault tests on real processes | Assertions on latency |
| [black-box-directed-scenarios](black-box-directed-scenarios.md) | Directed scenarios with overlapping faults | One random fault at a time |
| [black-box-findings](black-box-findings.md) | Findings of the check that was written from the manual | |
| [black-box-peak-runs](black-box-peak-runs.md) | That check near the peak rate | |
| [final-check](final-check.md) | The independent checks of 0.2.0 | |
| [recorded-check](recorded-check.md) | The independent check of 0.4.0, over all interfaces and with retention | Taking a blob in a node's files for a copy that it holds |
| [manual-check](manual-check.md) | Running the manual's commands | |
| [soak](soak.md) | Resources over an hour of churn and expiry | |
| [review](review.md) | Readings of the code, and what they changed | |
