# Reads in one pass

## Problem

With TLS on 4 server CPUs, uniform 1 MiB GETs ran at 1.7 times SeaweedFS's rate with the Java client, at 1.0 times over HTTPS at a replica, and at 0.7 times at any node.
The gateway hashed every download on a worker thread, which was 34% of its profile. An HTTP GET began on a request loop, was cancelled, and began again on a bulk loop.

## Design

**The loop only finds a chunk.** If `cachestat` says that it is in the page cache, the answer is a `DeferredRead`. The thread that will send the bytes completes it when its socket
has room: `preadv2` with `RWF_NOWAIT`, the tag, the frame's head, the cipher and the socket. That is a socket thread for a remote reader, and the gateway's bulk loop for a local one.
It runs the same code as the read pool, on a view of the file that fails instead of blocking. After a miss or a mismatch no byte of the frame has left, and the loop repeats the read on the pool, where SHA-256 decides.

**The first chunk decides who verifies.** The index does not know whether a large blob's file has tags. So a gateway with TLS asks for the first chunk with `trustsNode`. If that answer is verified,
it demands the same of all other chunks and hashes nothing. A replica without tags then derives its hashes, which is slow but right. Otherwise the gateway hashes the blob as before.

**Slow clients.** A client that takes 64 KiB at a time would have each chunk read and verified 16 times. `BlockTags` keeps a tag for each block in memory, from the second partial read on.

**A download moves instead of restarting.** `BlobService` has the cache of small blobs and the size branches. A request loop makes one `ReadInline`, and hands the size to the bulk loop with the connection.

Considered and not built:

- **Always demanding verified chunks.** Every blob from before version 4 would be read whole before its first byte left, which took 24 s for 5 GiB.
- **A tag check for the Java client.** It hashes the blob anyway, and the tag would add a quarter to the node's cost.
- **Closing the connection if a deferred read fails**, as a failed file range did. A corrupt tag on intact content would then have failed every read of that copy.
- **Trying the deferred read without `cachestat`.** An uncached read would start only when the socket has room, and so would not overlap with earlier responses.
- **Deleting the gateway's fingerprints.** They still spare hot blobs the hash without TLS or tags.
