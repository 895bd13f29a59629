# Partial gRPC messages exhausted the direct memory

- **Found by** an independent model-run test of the store.
- **Symptom.** 30 connections that sent DATA frames of 1 byte ended the node.
- **Cause.** grpc-java kept a slice of the receive buffer for each frame, and only the payload was charged.
- **Fix.** `FrameSplitter` copies each frame into a buffer of its own. A call is charged for each frame and its objects until the message is delivered, also while it asks for none.
- **Cost.** One copy of all gRPC input; its time was not measured.
- **Test.** `FrameSplitterTest`.

The [present server](../grpc-transport.md) keeps neither the stream of a refused call nor a receive buffer, and replaces the classes of this fix. `GrpcConnectionTest` and `FrameSplitterTest` cover both.
