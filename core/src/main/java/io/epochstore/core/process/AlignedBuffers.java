package io.epochstore.core.process;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.ResourceLeakDetectorFactory;
import io.netty.util.ResourceLeakTracker;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Pooled native buffers that begin at a disk block's boundary, so that a direct write needs no copy. They lie in huge pages, which the
 * kernel pins and passes to the device at once. The callers' budgets bound the memory. Thread-safe. See {@code
 * journal/one-pass-writes.md}.
 */
public final class AlignedBuffers {
    public static final int BLOCK_BYTES = 4096;

    /** Eight units hold a chunk at any offset within a block, with its request's head. */
    private static final int UNIT_BYTES = 132 << 10;

    public static final int MAX_BUFFER_BYTES = 8 * UNIT_BYTES;

    private static final int SLAB_BYTES = Long.SIZE * UNIT_BYTES;
    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_DONTNEED = 4;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final CFunction POSIX_MEMALIGN = new CFunction("posix_memalign");
    private static final CFunction MADVISE = new CFunction("madvise");
    private static final ResourceLeakDetector<ByteBuf> LEAK_DETECTOR =
            ResourceLeakDetectorFactory.instance().newResourceLeakDetector(ByteBuf.class);

    public static final AlignedBuffers SHARED = new AlignedBuffers();

    /** A smaller buffer would waste over a quarter of its unit. */
    private static final int MIN_BULK_BYTES = UNIT_BYTES / 4 * 3;

    /**
     * For a server's bulk content. The lowest free units are probably still in the CPU's cache, whereas Netty's pool moves on through
     * small pages. See {@code journal/one-pass-reads.md}.
     */
    public static final ByteBufAllocator BULK_ALLOCATOR = new AbstractByteBufAllocator(true) {
        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            return ByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            return initialCapacity >= MIN_BULK_BYTES && initialCapacity <= MAX_BUFFER_BYTES
                    ? SHARED.allocateBuffer(initialCapacity, maxCapacity)
                    : ByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return true;
        }
    };

    private static final class Slab {
        final MemorySegment memory = allocateSlab();

        /** One bit for each unit. */
        long usedUnits;

        /** When a check last found that a buffer had been released since the previous one. */
        long releaseNanos;

        boolean hasNewRelease;
        boolean isResident;
    }

    private final class Buffer extends UnpooledDirectByteBuf {
        private final Slab slab;
        private final long units;
        private final @Nullable ResourceLeakTracker<ByteBuf> leakTracker = LEAK_DETECTOR.track(this);

        Buffer(Slab slab, long units, int capacity, int maxCapacity) {
            super(
                    UnpooledByteBufAllocator.DEFAULT,
                    slab.memory
                            .asSlice((long) Long.numberOfTrailingZeros(units) * UNIT_BYTES, capacity)
                            .asByteBuffer(),
                    maxCapacity);
            this.slab = slab;
            this.units = units;
            clear();
        }

        @Override
        protected void deallocate() {
            // Frees the memory of a buffer that has grown.
            super.deallocate();
            if (leakTracker != null) {
                leakTracker.close(this);
            }
            releaseUnits(slab, units);
        }
    }

    /** The first slab with room is taken, so that the later ones become idle after a peak. */
    private final List<Slab> slabs = new ArrayList<>();

    AlignedBuffers() {}

    /** Returns an empty buffer of up to {@link #MAX_BUFFER_BYTES}, which the caller releases. It has an earlier user's bytes. */
    public ByteBuf allocateBuffer(int capacity) {
        return allocateBuffer(capacity, capacity);
    }

    private synchronized ByteBuf allocateBuffer(int capacity, int maxCapacity) {
        if (capacity < 1 || capacity > MAX_BUFFER_BYTES) {
            throw new IllegalArgumentException("capacity=%d, expected 1 to %d".formatted(capacity, MAX_BUFFER_BYTES));
        }
        int unitCount = Math.ceilDiv(capacity, UNIT_BYTES);
        for (int index = 0; ; index++) {
            if (index == slabs.size()) {
                slabs.add(new Slab());
            }
            Slab slab = slabs.get(index);
            long startUnits = ~slab.usedUnits;
            for (int count = 1; count < unitCount; count++) {
                startUnits &= startUnits >>> 1;
            }
            if (startUnits != 0) {
                long units = ((1L << unitCount) - 1) << Long.numberOfTrailingZeros(startUnits);
                slab.usedUnits |= units;
                slab.isResident = true;
                return new Buffer(slab, units, capacity, maxCapacity);
            }
        }
    }

    /** Returns the pages of one slab that has been idle for a while to the operating system. Returns false if there is none. */
    public synchronized boolean discardIdleSlab(long nowNanos) {
        for (Slab slab : slabs) {
            if (slab.hasNewRelease) {
                slab.hasNewRelease = false;
                slab.releaseNanos = nowNanos;
            }
            if (slab.isResident && slab.usedUnits == 0 && nowNanos - slab.releaseNanos >= IDLE_TIMEOUT_NANOS) {
                slab.isResident = false;
                adviseKernel(slab.memory, MADV_DONTNEED);
                return true;
            }
        }
        return false;
    }

    private synchronized void releaseUnits(Slab slab, long units) {
        slab.usedUnits &= ~units;
        slab.hasNewRelease = true;
    }

    /** An arena would touch the memory, and so get small pages. */
    @SuppressWarnings("restricted")
    private static MemorySegment allocateSlab() {
        if (!POSIX_MEMALIGN.isSupported()) {
            return Arena.ofAuto().allocate(SLAB_BYTES, BLOCK_BYTES);
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment pointer = arena.allocate(ValueLayout.ADDRESS);
            if (POSIX_MEMALIGN.call(pointer.address(), HUGE_PAGE_BYTES, SLAB_BYTES, 0, 0) != 0) {
                throw new OutOfMemoryError("cannot allocate %d bytes of native memory".formatted(SLAB_BYTES));
            }
            MemorySegment memory = pointer.get(ValueLayout.ADDRESS, 0).reinterpret(SLAB_BYTES);
            adviseKernel(memory, MADV_HUGEPAGE);
            return memory;
        }
    }

    /** A failure costs only speed or memory. */
    private static void adviseKernel(MemorySegment memory, int advice) {
        if (MADVISE.isSupported()) {
            MADVISE.call(memory.address(), memory.byteSize(), advice, 0, 0);
        }
    }
}
