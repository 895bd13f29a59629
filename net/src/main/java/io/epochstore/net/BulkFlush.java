package io.epochstore.net;

import io.netty.channel.ChannelOutboundInvoker;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * Has a TLS handler encrypt each pending write into one buffer. By default it allocates, queues and completes a buffer for each
 * record, and copies writes to fill the records. See {@code journal/large-blob-cpu.md}.
 */
public final class BulkFlush {
    /** Netty's default, which suits small writes. */
    private static final int RECORD_BYTES = 16 << 10;

    private BulkFlush() {}

    /** Flushes {@code output} on its channel's thread. {@code sslHandler} is null without TLS. */
    public static void flushWrites(ChannelOutboundInvoker output, @Nullable SslHandler sslHandler) {
        if (sslHandler == null) {
            output.flush();
            return;
        }
        sslHandler.setWrapDataSize(0);
        try {
            output.flush();
        } finally {
            sslHandler.setWrapDataSize(RECORD_BYTES);
        }
    }
}
