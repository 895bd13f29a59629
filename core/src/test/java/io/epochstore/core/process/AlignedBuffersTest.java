package io.epochstore.core.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Payload;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AlignedBuffersTest {
    private final AlignedBuffers pool = new AlignedBuffers();

    @Test
    void buffersAreAlignedAndNeverOverlap() {
        var random = new SplittableRandom(1);
        List<ByteBuf> buffers = new ArrayList<>();
        for (int round = 0; round < 2000; round++) {
            if (buffers.size() == 30) {
                buffers.remove(random.nextInt(buffers.size())).release();
            }
            buffers.add(pool.allocateBuffer(random.nextInt(AlignedBuffers.MAX_BUFFER_BYTES) + 1));
            buffers.sort(Comparator.comparingLong(AlignedBuffersTest::getAddress));
            long endAddress = 0;
            for (ByteBuf buffer : buffers) {
                assertThat(getAddress(buffer) % AlignedBuffers.BLOCK_BYTES).isZero();
                assertThat(getAddress(buffer)).isGreaterThanOrEqualTo(endAddress);
                endAddress = getAddress(buffer) + buffer.capacity();
            }
        }
        buffers.forEach(ByteBuf::release);
    }

    @Test
    void discardsOnlyASlabThatHasLongBeenUnused() {
        long laterNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
        ByteBuf buffer = pool.allocateBuffer(8).writeLong(7);
        long address = getAddress(buffer);

        assertThat(pool.discardIdleSlab(laterNanos)).isFalse();
        assertThat(buffer.getLong(0)).isEqualTo(7);
        buffer.release();
        assertThat(pool.discardIdleSlab(System.nanoTime())).isFalse();
        assertThat(pool.discardIdleSlab(laterNanos)).isTrue();
        assertThat(pool.discardIdleSlab(laterNanos)).isFalse();

        ByteBuf reused = pool.allocateBuffer(8);
        assertThat(getAddress(reused)).isEqualTo(address);
        reused.release();
    }

    private static long getAddress(ByteBuf buffer) {
        return new Payload(List.of(buffer.slice(0, 1))).findAddress();
    }
}
