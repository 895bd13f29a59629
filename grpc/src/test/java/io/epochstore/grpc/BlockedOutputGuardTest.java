package io.epochstore.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.admission.MemoryBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class BlockedOutputGuardTest {
    private static final int READ_BYTES = 64 << 10;

    private final MemoryBudget budget = new MemoryBudget(4 << 20);
    private boolean isSocketFull;

    private final EmbeddedChannel channel = new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                    if (!isSocketFull) {
                        context.flush();
                    }
                }
            },
            new BlockedOutputGuard(budget));

    @Test
    void chargesInputOnlyWhileOutputIsBlocked() {
        exchangeBytes();
        assertThat(budget.getUsedBytes()).isZero();

        isSocketFull = true;
        exchangeBytes();
        exchangeBytes();
        assertThat(budget.getUsedBytes()).isEqualTo(2 * READ_BYTES);

        isSocketFull = false;
        exchangeBytes();
        assertThat(budget.getUsedBytes()).isZero();
        assertThat(channel.inboundMessages()).hasSize(4);
    }

    @Test
    void closesConnectionPastItsShare() {
        isSocketFull = true;

        for (int count = 0; count < 64 && channel.isOpen(); count++) {
            exchangeBytes();
        }

        assertThat(channel.isOpen()).isFalse();
        assertThat(channel.inboundMessages()).hasSizeBetween(1, 8);
        assertThat(budget.getUsedBytes()).isZero();
    }

    private void exchangeBytes() {
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[READ_BYTES]));
    }
}
