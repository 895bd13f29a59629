package io.epochstore.net;

import io.netty.buffer.*;

/** Prototype: each thread reuses one large buffer whenever that is free. */
final class StackAllocator extends AbstractByteBufAllocator {
    static final StackAllocator INSTANCE = new StackAllocator();
    private static final ThreadLocal<ByteBuf> BUFFER = ThreadLocal.withInitial(() -> Unpooled.directBuffer(1100 << 10));
    StackAllocator() { super(true); }
    protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) { return DEFAULT.heapBuffer(capacity, maxCapacity); }
    protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
        return capacity > 60000 && capacity < 1100 << 10 && BUFFER.get().refCnt() == 1 ? BUFFER.get().clear().retain() : DEFAULT.directBuffer(capacity, maxCapacity);
    }
    public boolean isDirectBufferPooled() { return true; }
}
