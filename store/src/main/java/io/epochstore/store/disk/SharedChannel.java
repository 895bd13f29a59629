package io.epochstore.store.disk;

import io.epochstore.core.FileRange;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A channel that stays open while its file holds it or a socket has a range of it to send. */
final class SharedChannel extends AbstractReferenceCounted {
    private static final Logger LOG = LoggerFactory.getLogger(SharedChannel.class);
    private static final Executor CLOSER = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("channel-close").daemon().factory());

    private final FileChannel channel;

    SharedChannel(Path path) throws IOException {
        channel = FileChannel.open(path);
    }

    /** Returns a range with a reference of its own. */
    FileRange createRange(long position, int length, @Nullable Integer checksum) {
        return new FileRange(channel, retain(), position, length, checksum);
    }

    @Override
    public ReferenceCounted touch(Object hint) {
        return this;
    }

    /** The caller may be an event loop, and the last close of a deleted file blocks while it frees the blocks. */
    @Override
    protected void deallocate() {
        CLOSER.execute(() -> {
            try {
                channel.close();
            } catch (IOException e) {
                LOG.warn("cannot close a read-only channel", e);
            }
        });
    }
}
