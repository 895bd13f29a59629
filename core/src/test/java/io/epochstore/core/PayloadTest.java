package io.epochstore.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadTest {
    private static final byte[] BYTES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRetainedSliceOutlivesItsPayloadAndFreesItsBuffers(boolean isPooled) {
        for (int start = 0; start <= BYTES.length; start++) {
            for (int end = start; end <= BYTES.length; end++) {
                List<ByteBuf> buffers =
                        isPooled ? List.of(createBuffer(0, 3), createBuffer(3, 4), createBuffer(4, 10)) : List.of();
                Payload payload = isPooled ? new Payload(buffers) : new Payload(BYTES);

                Payload slice = payload.slice(start, end - start).retain();
                payload.release();
                assertThat(slice.toArray()).isEqualTo(Arrays.copyOfRange(BYTES, start, end));
                ByteBuf buffer = slice.toRetainedBuffer();
                slice.release();
                assertThat(ByteBufUtil.getBytes(buffer)).isEqualTo(Arrays.copyOfRange(BYTES, start, end));
                buffer.release();

                assertThat(buffers).allMatch(part -> part.refCnt() == 0);
            }
        }
    }

    private static ByteBuf createBuffer(int start, int end) {
        return Unpooled.directBuffer().writeBytes(BYTES, 0, end).skipBytes(start);
    }
}
