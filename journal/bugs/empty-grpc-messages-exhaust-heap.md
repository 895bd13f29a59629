# Empty gRPC messages exhausted the heap

**Found by** an independent model-run test of the gateway.

**Symptom.** On busy CPUs, two connections that began large writes, sent 29,000 empty messages and cancelled made a node exit after 30 MiB of input.

**Cause.** A call that had moved to a bulk loop got one task for each message. That loop charged the input only when it ran, and a reset freed the stream at once, so the limit of 128 streams bounded nothing.

**Fix.** `HandoffMemory` charges the moved call, each task and the initial window's content to the connection's budget, until the bulk loop has run them. A call beyond its share fails with `UNAVAILABLE`.

**Rejected.** Counting a reset stream against its connection until the bulk loop has seen the reset: that still leaves 20 MB for each connection uncharged. Charging all content: the call has reserved its larger window on the bulk loop already.

**Test.** `GrpcConnectionTest.inputThatWaitsForAStalledBulkLoopStaysWithinTheBudget`, and `bin/reproduce empty-grpc-messages-exhaust-heap`.
