package io.epochstore.net;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Precedes a TLS handler, and has it decrypt a large read into one buffer. By default it allocates a buffer for each record, and passes each
 * through the pipeline. It has no option for that, but fills whatever its allocator returns. See {@code journal/one-pass-writes.md}.
 */
final class BulkDecryption extends ChannelInboundHandlerAdapter {
    /** The plaintext of a full record, which is also what the TLS handler asks for. */
    private static final int RECORD_BYTES = 16 << 10;

    /** Serves the channel's next allocation, and then restores its allocator. */
    private static final class OutputAllocator extends AbstractByteBufAllocator {
        private final ChannelConfig config;
        private final ByteBufAllocator original;
        private final int outputBytes;

        OutputAllocator(ChannelConfig config, int outputBytes) {
            super(true);
            this.config = config;
            this.outputBytes = outputBytes;
            original = config.getAllocator();
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            config.setAllocator(original);
            return original.directBuffer(
                    initialCapacity == RECORD_BYTES ? Math.min(outputBytes, maxCapacity) : initialCapacity,
                    maxCapacity);
        }

        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            config.setAllocator(original);
            return original.heapBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return original.isDirectBufferPooled();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        int inputBytes = ((ByteBuf) message).readableBytes();
        if (inputBytes < 2 * RECORD_BYTES) {
            context.fireChannelRead(message);
            return;
        }
        ChannelConfig config = context.channel().config();
        // The input may complete a record of the last read.
        var allocator = new OutputAllocator(config, inputBytes + RECORD_BYTES);
        config.setAllocator(allocator);
        try {
            context.fireChannelRead(message);
        } finally {
            // A handler may have set another one since.
            if (allocator.equals(config.getAllocator())) {
                config.setAllocator(allocator.original);
            }
        }
    }
}
