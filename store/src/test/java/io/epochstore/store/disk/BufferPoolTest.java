package io.epochstore.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A page that the operating system has taken back reads as zeros. */
final class BufferPoolTest {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final long IDLE_TIMEOUT_NANOS = 100;

    @BeforeEach
    void requireLinux() {
        assumeTrue(LibC.isSupported());
    }

    @Test
    void discardsOnlyTheBuffersThatHaveBeenIdleAndReusesThem() {
        var pool = new BufferPool(BUFFER_BYTES, 4096, IDLE_TIMEOUT_NANOS);
        MemorySegment old = pool.acquireBuffer().fill((byte) 1);
        MemorySegment recent = pool.acquireBuffer().fill((byte) 2);
        MemorySegment latest = pool.acquireBuffer().fill((byte) 3);

        pool.releaseBuffer(old, 0);
        pool.releaseBuffer(recent, IDLE_TIMEOUT_NANOS);
        pool.releaseBuffer(latest, IDLE_TIMEOUT_NANOS + 1);

        assertThat(old.get(ValueLayout.JAVA_BYTE, BUFFER_BYTES / 2)).isZero();
        assertThat(recent.get(ValueLayout.JAVA_BYTE, BUFFER_BYTES / 2)).isEqualTo((byte) 2);
        assertThat(pool.acquireBuffer()).isEqualTo(latest);
        assertThat(pool.acquireBuffer()).isEqualTo(recent);
        assertThat(pool.acquireBuffer()).isEqualTo(old);
    }

    @Test
    void discardsNothingOutsideTheBuffer() {
        int marginBytes = 100_001;
        MemorySegment memory =
                Arena.ofAuto().allocate(BUFFER_BYTES + 2 * marginBytes).fill((byte) 1);

        BufferPool.discardPages(memory.asSlice(marginBytes, BUFFER_BYTES));

        assertThat(memory.get(ValueLayout.JAVA_BYTE, marginBytes + BUFFER_BYTES / 2))
                .isZero();
        assertThat(memory.asSlice(0, marginBytes).toArray(ValueLayout.JAVA_BYTE))
                .containsOnly(1);
        assertThat(memory.asSlice(marginBytes + BUFFER_BYTES).toArray(ValueLayout.JAVA_BYTE))
                .containsOnly(1);
    }
}
