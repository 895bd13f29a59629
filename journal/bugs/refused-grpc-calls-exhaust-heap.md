# Refused gRPC calls exhausted the heap

- **Found by** an independent model-run test of the store.
- **Symptom.** About 2,000 connections, each with 127 open calls of an unknown method, ended a node with a 1 GiB heap. No token was needed.
- **Cause.** The stream of a refused or ended call stays open until the client ends it, and no budget counted it. The same held for incomplete frames and header blocks, and for the headers of running calls.
- **Fix.** `ConnectionMemory` counts each stream by its decoded headers, from its HEADERS frame until Netty closes it, and adds incomplete input. A running call is charged for its stream instead. Past a limit for each loop, the longest silent connections are closed, and new streams are refused while much of their memory is not yet freed. A second HEADERS frame resets its stream. Sending RST_STREAM after the trailers was not built: it does not cover a refusal that flow control keeps from being written.
- **Cost.** One pass over the headers of each call; its time was not measured. Thousands of simultaneous refusals on one loop can close a well-behaved connection.
- **Test.** `GrpcServerTest.closesConnectionsThatHoldTooMuchOutsideCalls`.

The [present server](../grpc-transport.md) keeps neither the stream of a refused call nor a receive buffer, and replaces the classes of this fix. `GrpcConnectionTest` and `FrameSplitterTest` cover both.
