package io.epochstore.node;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Transport;
import io.epochstore.node.membership.LocalView;
import io.epochstore.store.BlobStore;

/** What every part of a storage node works with. All of it is confined to {@code loop}. */
public record NodeContext(EventLoop loop, Transport transport, BlobStore store, LocalView view, Suspicion suspicion) {}
