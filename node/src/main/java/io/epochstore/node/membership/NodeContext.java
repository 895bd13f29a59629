package io.epochstore.node.membership;

import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.store.BlobStore;

/**
 * What every part of a storage node works with. All of it is confined to {@code loop}.
 *
 * @param syncedBlobs the blobs that sync has just stored
 */
public record NodeContext(
        EventLoop loop,
        Transport transport,
        BlobStore store,
        LocalView view,
        Suspicion suspicion,
        RecentDigests syncedBlobs) {}
