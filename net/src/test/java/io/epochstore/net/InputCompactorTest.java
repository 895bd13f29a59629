package io.epochstore.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.string.StringDecoder;
import org.junit.jupiter.api.Test;

class InputCompactorTest {
    @Test
    void releasesTheReceiveBufferOfAnIncompleteMessage() {
        var decoder = new LineBasedFrameDecoder(100);
        var channel = new EmbeddedChannel(new InputCompactor(decoder), decoder, new StringDecoder(US_ASCII));
        ByteBuf receiveBuffer = Unpooled.buffer(64 << 10).writeByte('a');

        channel.writeInbound(receiveBuffer);
        assertThat(receiveBuffer.refCnt()).isZero();

        channel.writeInbound(Unpooled.copiedBuffer("b\n", US_ASCII));
        assertThat(channel.inboundMessages()).containsExactly("ab");
    }
}
