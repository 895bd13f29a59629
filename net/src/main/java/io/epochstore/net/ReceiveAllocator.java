package io.epochstore.net;

import io.epochstore.core.process.ThreadPriority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntUnaryOperator;

/** Sizes the reads of one RPC connection. Its sizer can be set later, since a channel keeps the allocator of its first read. */
final class ReceiveAllocator extends AdaptiveRecvByteBufAllocator {
    private static final int MIN_READ_BYTES = 16 << 10;
    static final int MAX_READ_BYTES = 256 << 10;

    /**
     * A new allocator permits one read in each loop iteration, unlike a channel's own. A busy loop's iterations are long, so that
     * would limit an upload to a few MB/s. See {@code journal/restart-overload.md}.
     */
    private static final int MAX_READS_PER_ITERATION = 8;

    private IntUnaryOperator readSizer = IntUnaryOperator.identity();

    ReceiveAllocator() {
        super(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES);
        maxMessagesPerRead(MAX_READS_PER_ITERATION);
    }

    /** Called on the channel's thread, as is {@code newSizer}, which maps the size that past reads suggest to that of the next one. */
    void setReadSizer(IntUnaryOperator newSizer) {
        readSizer = newSizer;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new LimitedHandle((ExtendedHandle) super.newHandle());
    }

    private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptiveHandle;

        LimitedHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
            this.adaptiveHandle = adaptiveHandle;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            ThreadPriority.yieldCpu();
            return allocator.ioBuffer(readSizer.applyAsInt(guess()));
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
            return adaptiveHandle.continueReading(hasMoreData);
        }
    }
}
