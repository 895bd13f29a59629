package io.epochstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.Digest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestListTest {
    private static final String HEX = "ab".repeat(32);

    @Test
    void acceptsAListAsEditorsAndChecksumToolsWriteIt() throws IOException {
        assertThat(parseList("\uFEFF%s\r\n\r\n  %<S  frame 1.exr\n\\%<s  a\\nb".formatted(HEX)))
                .hasSize(3)
                .containsOnly(Digest.parse(HEX));
    }

    @Test
    void errorNamesTheLine() {
        assertThatThrownBy(() -> parseList(HEX + "\n\nframe.exr\n")).hasMessageContainingAll("line 3", "hexadecimal");
        assertThatThrownBy(() -> parseList("0".repeat(100_000))).hasMessageContainingAll("line 1", "limit");
    }

    private static List<Digest> parseList(String text) throws IOException {
        return DigestList.readDigests(new ByteArrayInputStream(text.getBytes(UTF_8)));
    }

    @Test
    void carriageReturnEndsALine() throws IOException {
        Digest first = new Digest(1, 2, 3, 4);
        Digest second = new Digest(5, 6, 7, 8);
        byte[] input = (first + "  a\r" + second + "\r").getBytes(StandardCharsets.UTF_8);

        assertThat(DigestList.readDigests(new ByteArrayInputStream(input))).containsExactly(first, second);
    }

    @Test
    void refusesSeveralDigestsOnALine() throws IOException {
        assertThatThrownBy(() -> parseList(HEX + " " + HEX)).hasMessageContainingAll("line 1", "several digests");
        assertThat(parseList(HEX + "  " + HEX))
                .as("a file that its digest names")
                .hasSize(1);
    }

    @Test
    void nulEndsALine() throws IOException {
        assertThat(parseList("%s  a\0%<s  b\0".formatted(HEX))).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "x-UTF-16LE-BOM"})
    void errorNamesUtf16(Charset charset) {
        assertThatThrownBy(() -> DigestList.readDigests(new ByteArrayInputStream(HEX.getBytes(charset))))
                .hasMessageContaining("UTF-16");
    }

    @Test
    void argumentMayStartWithAByteOrderMark() {
        assertThat(DigestList.parseArgument("\uFEFF" + HEX + "\r")).isEqualTo(Digest.parse(HEX));
    }
}
