package io.epochstore.http;

import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.net.ReceiveThreshold;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.UncheckedBooleanSupplier;

/** Makes one connection's reads fewer and larger while the consumer of a body has memory for them. Confined to the channel's thread. */
final class BodyReader {
    private static final int MAX_BULK_READ_BYTES = 256 << 10;

    /** Sizes a connection's reads. It is set before the first, since a channel keeps that one's allocator. */
    static final class Allocator extends AdaptiveRecvByteBufAllocator {
        private int bulkReadBytes;
        private boolean isMultiplexed;

        Allocator() {
            super(512, 8 << 10, HttpLimits.MAX_READ_BYTES);
        }

        /** Makes the reads large whenever input is plentiful. For HTTP/2, whose flow control bounds the input and which never pauses reading. */
        void enableMultiplexing() {
            isMultiplexed = true;
        }

        @Override
        public ExtendedHandle newHandle() {
            return new BulkHandle((ExtendedHandle) super.newHandle());
        }

        private final class BulkHandle extends DelegatingHandle implements ExtendedHandle {
            private final ExtendedHandle adaptiveHandle;

            BulkHandle(ExtendedHandle adaptiveHandle) {
                super(adaptiveHandle);
                this.adaptiveHandle = adaptiveHandle;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                int guessedBytes = guess();
                return allocator.ioBuffer(
                        isMultiplexed && guessedBytes >= HttpLimits.MAX_READ_BYTES
                                ? MAX_BULK_READ_BYTES
                                : Math.max(guessedBytes, bulkReadBytes));
            }

            @Override
            public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
                return adaptiveHandle.continueReading(hasMoreData);
            }
        }
    }

    private final Channel channel;
    private final ReceiveThreshold threshold = new ReceiveThreshold();
    private ByteBufAllocator previousAllocator = ByteBufAllocator.DEFAULT;
    private int expectedBytes;
    private boolean isReading;

    BodyReader(Channel channel) {
        this.channel = channel;
    }

    /** See {@link HttpExchange#expectBodyBytes}. */
    void setExpectedBytes(int byteCount) {
        int newBytes = byteCount > HttpLimits.MAX_READ_BYTES ? byteCount : 0;
        if (newBytes == expectedBytes) {
            return;
        }
        if (expectedBytes == 0) {
            previousAllocator = channel.alloc();
        }
        channel.config().setAllocator(newBytes > 0 ? AlignedBuffers.BULK_ALLOCATOR : previousAllocator);
        expectedBytes = newBytes;
        if (channel.config().getRecvByteBufAllocator() instanceof Allocator allocator) {
            allocator.bulkReadBytes = Math.min(newBytes, MAX_BULK_READ_BYTES);
        }
        if (!isReading || newBytes == 0) {
            threshold.setMissingBytes(channel, newBytes);
        }
    }

    /** Defers the socket's threshold until {@link #completeReads}, since each change is a system call. */
    void beginReads() {
        isReading = true;
    }

    void completeReads() {
        isReading = false;
        threshold.setMissingBytes(channel, expectedBytes);
    }
}
