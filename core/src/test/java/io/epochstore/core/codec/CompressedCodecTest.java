package io.epochstore.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CompressedCodecTest {
    private static final String TEXT = "partition ".repeat(1000);

    private final Codec<String> plainCodec = Codecs.derive(String.class);
    private final Codec<String> codec = new CompressedCodec<>(plainCodec, 1 << 20);
    private final byte[] encoded = codec.encode(TEXT);

    @Test
    void restoresTheValueFromFewerBytes() {
        assertThat(codec.decode(encoded)).isEqualTo(TEXT);
        assertThat(encoded.length).isLessThan(TEXT.length() / 10);
    }

    @Test
    void refusesATruncatedStream() {
        assertThatThrownBy(() -> codec.decode(Arrays.copyOf(encoded, encoded.length - 1)))
                .isInstanceOf(DecodeException.class);
    }

    @Test
    void refusesAStreamThatExpandsPastTheLimit() {
        assertThatThrownBy(() -> new CompressedCodec<>(plainCodec, 1000).decode(encoded))
                .isInstanceOf(DecodeException.class)
                .hasMessageContaining("maxPlainBytes=1000");
    }
}
