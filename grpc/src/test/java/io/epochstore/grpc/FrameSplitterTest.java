package io.epochstore.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameSplitterTest {
    private static final String PREFACE = ByteBufUtil.hexDump(Http2CodecUtil.connectionPrefaceBuf());
    private static final String HEADERS = "000000010400000003";
    private static final String DATA = "000001000000000003" + "61";
    private static final String PADDED_DATA = "000004000800000003" + "02610000";

    private final FrameSplitter splitter = new FrameSplitter();

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 24, 1000})
    void returnsEachFrameAndRetainsNoReceiveBuffer(int readBytes) throws Http2Exception {
        ByteBuf input = parseHex(PREFACE + HEADERS + PADDED_DATA + DATA + HEADERS + DATA.substring(0, 18));
        List<String> frames = new ArrayList<>();

        while (input.isReadable()) {
            ByteBuf part = input.readSlice(Math.min(readBytes, input.readableBytes()));
            for (ByteBuf frame = splitter.readFrame(part); frame != null; frame = splitter.readFrame(part)) {
                frames.add(ByteBufUtil.hexDump(frame));
                frame.release();
            }
        }

        assertThat(frames).containsExactly(HEADERS, PADDED_DATA, DATA, HEADERS);
        assertThat(input.refCnt()).isOne();
        assertThat(splitter.getIncompleteBytes()).isPositive();
        splitter.releaseBuffer();
    }

    @Test
    void refusesAWrongPreface() {
        assertThatThrownBy(() -> splitter.readFrame(parseHex("00"))).hasMessageContaining("preface");
    }

    @Test
    void refusesAnOversizedFrameAtItsHeader() {
        assertThatThrownBy(() -> splitter.readFrame(parseHex(PREFACE + "004001000000000003")))
                .hasMessageContaining("16385 bytes");
    }

    private static ByteBuf parseHex(String text) {
        return Unpooled.wrappedBuffer(HexFormat.of().parseHex(text));
    }
}
