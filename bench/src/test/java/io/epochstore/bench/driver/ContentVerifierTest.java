package io.epochstore.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.core.Payload;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentVerifierTest {
    private static final int SIZE = 100_001;
    private static final BlobContent CONTENT = new BlobContent(1, SIZE);

    @Test
    void acceptsPayloadWithUnalignedParts() {
        assertThat(isIntact(CONTENT.generateBytes(0, SIZE))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8192, 30_003, SIZE - 1})
    void detectsOneWrongBitInPayload(int index) {
        byte[] bytes = CONTENT.generateBytes(0, SIZE);
        bytes[index] ^= 1;

        assertThat(isIntact(bytes)).isFalse();
    }

    private static boolean isIntact(byte[] bytes) {
        ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
        ContentVerifier verifier = new ContentVerifier(CONTENT);
        verifier.acceptPayload(new Payload(List.of(buffer.slice(0, 30_003), buffer.slice(30_003, SIZE - 30_003))));
        return verifier.isIntact();
    }
}
