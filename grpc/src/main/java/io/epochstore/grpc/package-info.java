/**
 * A gRPC server without a port or a thread of its own. A {@link io.epochstore.grpc.GrpcServer} takes over connections that the
 * HTTP port has accepted and serves them on one event loop, with tokens, load shedding, timeouts and a memory budget. Netty parses
 * the HTTP/2 frames and their headers. See {@code journal/grpc-transport.md}.
 */
package io.epochstore.grpc;
