package io.epochstore.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.admission.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameSplitterTest {
    private static final String PREFACE = "00".repeat(24);
    private static final String HEADERS = "000000010400000003";
    private static final String DATA = "000001000000000003" + "61";
    private static final String PADDED_DATA = "000004000800000003" + "02610000";

    @ParameterizedTest
    @ValueSource(ints = {1, 24, 1000})
    void passesAndChargesEachFrameWithoutItsReceiveBuffer(int readBytes) {
        var splitter = new FrameSplitter();
        var channel = new EmbeddedChannel(splitter);
        var budget = new MemoryBudget(1 << 20);
        var memory = new CallMemory(budget);
        long baseBytes = budget.getUsedBytes();
        channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(PREFACE + HEADERS)));
        channel.releaseInbound();
        splitter.addCurrentListener(memory::addFrame);

        ByteBuf input = Unpooled.wrappedBuffer(HexFormat.of().parseHex(PADDED_DATA + DATA.repeat(6)));
        while (input.isReadable()) {
            channel.writeInbound(input.readRetainedSlice(Math.min(readBytes, input.readableBytes())));
        }

        assertThat(input.refCnt()).isOne();
        assertThat(channel.inboundMessages())
                .map(frame -> ByteBufUtil.hexDump((ByteBuf) frame))
                .containsExactly(PADDED_DATA, DATA, DATA, DATA, DATA, DATA, DATA);
        assertThat(budget.getUsedBytes() - baseBytes).isEqualTo(7 * FrameSplitter.FRAME_OVERHEAD_BYTES + 10);
        memory.deliverMessage(1);
        assertThat(budget.getUsedBytes() - baseBytes).isEqualTo(FrameSplitter.FRAME_OVERHEAD_BYTES + 2);
        channel.finishAndReleaseAll();
    }
}
