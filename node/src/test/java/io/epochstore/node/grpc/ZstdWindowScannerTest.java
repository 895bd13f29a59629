package io.epochstore.node.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdWindowScannerTest {
    private static final ByteString SKIPPABLE_FRAME = ByteString.fromHex("532a4d180300000028b52f");

    private final ZstdWindowScanner scanner = new ZstdWindowScanner();

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1 << 20})
    void findsEachFrameButNoFrameWithinTheContent(int pieceBytes) throws IOException {
        // The random half becomes raw blocks, and the zeros become run-length blocks.
        byte[] content = new byte[1 << 20];
        byte[] randomHalf = new byte[content.length / 2];
        new SplittableRandom(1).nextBytes(randomHalf);
        System.arraycopy(randomHalf, 0, content, 0, randomHalf.length);
        byte[] embeddedFrame = Zstd.compress(new byte[100]);
        System.arraycopy(embeddedFrame, 0, content, 1000, embeddedFrame.length);

        assertThat(scanPieces(compressContent(content, 3).concat(SKIPPABLE_FRAME), pieceBytes))
                .isEqualTo(21);
        assertThat(scanPieces(ByteString.copyFrom(Zstd.compress(new byte[5_000_000], 3)), pieceBytes))
                .isEqualTo(21);
        assertThat(scanPieces(compressContent(content, 12), pieceBytes)).isEqualTo(22);
    }

    private int scanPieces(ByteString data, int pieceBytes) {
        int windowLog = 0;
        for (int offset = 0; offset < data.size(); offset += pieceBytes) {
            windowLog = scanner.scanData(data.substring(offset, Math.min(offset + pieceBytes, data.size())));
        }
        return windowLog;
    }

    private static ByteString compressContent(byte[] content, int level) throws IOException {
        ByteString.Output output = ByteString.newOutput();
        try (var compressor = new ZstdOutputStream(output, level)) {
            compressor.setChecksum(true).write(content);
        }
        return output.toByteString();
    }
}
