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

## Left

- A declared loss of three nodes that are only partitioned can give a false "not found"
  ([simulator-findings.md](simulator-findings.md)). Nodes that stopped answering "absent" when cut off would narrow that,
  but every miss would then fail during a ledger outage.
- An existence check over HTTP keeps its memory until its timeout if the client resets the connection.
- A store treats any error of a write except a full disk as a failed disk, "too many open files" included. The node then
  takes no writes until it restarts.
- Requests that need the peer role are trusted: `ConfirmHeld`, for example, does not check its entries' sizes.
- Git LFS gives up on a connection that is silent for 30 s, which the replication of a very large upload can be. The write
  continues, so a retry finds it saved. This is from the client's documented default, and was not reproduced.

## Design

The 40 largest duplicates are constructors, option declarations and test setup, with no logic written twice. Four methods
had no caller and were removed.
