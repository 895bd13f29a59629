# Cancelled gRPC calls closed their connection

- **Symptom.** After grpcio 1.51 cancelled a burst of calls, its other calls failed with "GOAWAY received".
- **Cause.** It also resets a stream whose HEADERS it has not sent yet. RFC 9113 makes that an error of the connection, and the server enforced it.
- **Fix.** The reset of a stream that was never opened is ignored.
- **Tests.** `GrpcConnectionTest.ignoresTheResetOfAStreamThatWasNotOpened`, and `bin/reproduce cancelled-grpc-calls-close-connection`.

| The reproduction's trigger | Runs that failed without the fix | With it |
|---|---|---|
| 5,000 cancelled calls from one thread | 1 of 2 | 0 of 1 |
| 20,000 from 8 threads | 1 of 3 | 0 of 3 |
| **100, while a paused node's socket is full** | 3 of 3, with all 60 uploads | 0 of 3 |
