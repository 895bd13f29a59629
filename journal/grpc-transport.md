# An own gRPC server

## Problem

grpc-java's server ties a connection and all of its calls to one thread. A build tool mixes small calls with large transfers on each connection, so all ran on the bulk loops, at nice 10.
Beside a starting JVM, small GETs took [4.6 s and timed out](bugs/yielding-starves-large-transfers.md). The 4 KiB mix with TLS cost 255 to 320 µs an operation, against the best peer's 268 and a target of 65.
Four classes existed only to account for buffers that grpc-java hides.

## Where a call runs

| Option | Verdict |
|---|---|
| gRPC loops of normal priority | Not built. A small call still waits behind hashing and file reads on its thread, and the loops need a memory budget of their own |
| Move the connection, as HTTP does | Not built. It can move only while no call runs, and a build's connections always have large calls |
| **The connection stays on a request loop, and a large call moves** | Chosen. `GrpcCall.moveToBulkLoop` ends the call and starts it again on a bulk loop, with its first message |

The request loop still decrypts, encrypts and sends for large calls, about 0.7 ms for each MiB. It therefore reads once and writes one batch of 256 KiB for each connection in an iteration.
An action lookup moves only when it meets a result or a listing above 256 KiB, so large trees keep the bulk loops' budget.

## The transport

Netty's `DefaultHttp2FrameReader` and its HPACK classes parse and validate. The server adds stream states, the two windows and the output.

| Part | Design |
|---|---|
| Output | All frames of an iteration go into one buffer, which TLS encrypts at once. Small responses go first, and large ones take turns of 64 KiB. Netty's encoder queues a buffer and a promise for each part of each frame |
| Input | DATA is copied once, into the message's array. Only a frame that spans two reads is copied before that, so no receive buffer is retained |
| Window | 160 KiB for a new stream, and more only against a reservation in the call's budget. A waiting call had held 512 KiB, which the request loops' smaller budget could not afford |
| Messages across loops | The stream pushes them and the call queues them. Requesting each would cost two wake-ups for each of Bazel's 16 KiB |
| Refusals | Trailers and `RST_STREAM(NO_ERROR)`, so no stream remains. Unread refusals and acknowledgments count against the connection |
| Errors | A malformed message fails its call. A violation of HTTP/2 closes the connection, which RFC 9113 permits for stream errors too: some versions of Netty's reader keep stale state after those |
| Small compressed writes | Decoded in one step. A reserved decoder takes 512 KiB, so 256 of them would fill a request loop's budget |

**Costs.** A protocol implementation to maintain. Small calls that saturate the CPUs now starve large ones, as over HTTP: a preload of 2,048 concurrent writes timed out on 3 busy CPUs, until [a guard](bugs/small-grpc-calls-starve-large-calls.md) was added. An upload above 160 KiB waits one round trip for its window. A node encrypts gRPC content on `gateway-threads` loops, 1 by default, instead of on 2 bulk loops.

## Results

`bench micro --tls` with 6 nodes on 4 server CPUs of a Zen 3 guest that ran three other such clusters. µs of server CPU time for each operation, in the three runs after a warm-up of 25 s; one cluster for each cell.

| Load | Release 0.3.0 | grpc-java | This server alone |
|---|---|---|---|
| 4 KiB mix, in batches | 254; 220; 192 | 316; 319; 268 | 128; 133; 111 |
| 1 MiB GET, uniform | | 4,314; 4,678; 4,424 | 4,303; 4,383; 3,970 |

The mix gains from less code to compile as much as from less to run, and from the normal priority. These were not separated.

## What gRPC adds to a large blob

`perf` of 4 nodes on 3 CPUs of a busy machine, in µs for each MiB. A GET cost 2,700 in all.

| Part of a GET | µs | Floor |
|---|---|---|
| Request loop: send; encrypt | 330; 280 | Shared with HTTP |
| ... **copy into frames** | 105 | 22 in the cache |
| ... **headers, parsing and the move**, in code that 150 calls a second leave unoptimized | 110 | Under 10 |
| ... TLS input, polling and wake-ups | 215 | |
| Bulk loop: file, tag, and the hop for a quarter of the reads | 770 | Shared |
| Replicas | 530 | Shared |
| Compilers | 450 | 0 |

So gRPC adds 200 to 300 µs, and the target of 1,620 is below what HTTP costs. In a PUT, the request loop had 8% of the servers' time, half of it TLS and the socket, and the messages on the bulk loop 1.5%.

| Design | Result |
|---|---|
| grpc-java, with slices given to its encoder ([grpc-data-path](grpc-data-path.md)) | The second column above |
| This server, with two hand-offs for each chunk | The third: 2 to 3% less by the medians, which is within the noise |
| DATA frames without a copy | Not built. A header between two slices becomes a TLS record of its own, 64 more for each MiB on both ends, to save 3% |

With the later changes of the shared path, and only two other loads on that guest, a GET cost 3,381, 3,019 and 2,868 µs. A PUT was not timed there. **Both targets for 1 MiB are missed.**
