package io.epochstore.client;

import io.epochstore.net.NettyEventLoop;

/**
 * One thread of an {@link EpochstoreClient}, with its own map and connections. Code that runs on {@code eventLoop} can call
 * {@code client} with no hand-off between threads.
 */
public record ClientLoop(NettyEventLoop eventLoop, ProtocolClient client) {}
