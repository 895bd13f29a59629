package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/**
 * Charges a connection for the input that arrives while its socket accepts no output, and closes it past its share. grpc-java
 * buffers the input of a refused call until the refusal is written, and no call accounts for that. A client that obeys flow control
 * sends at most one window meanwhile.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The futures belong to the callers.
final class BlockedOutputGuard extends ChannelDuplexHandler {
    private final MemoryAccount account;
    private @Nullable ChannelFuture lastWrite;
    private boolean isBlocked;

    BlockedOutputGuard(MemoryBudget budget) {
        account = budget.openAccount(Priority.SLOW);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        lastWrite = context.write(message, promise.unvoid());
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        watchLastWrite();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (isBlocked && !account.tryReserve(Math.max(input.readableBytes(), FrameSplitter.FRAME_OVERHEAD_BYTES))) {
            input.release();
            context.pipeline().firstContext().close();
        } else {
            context.fireChannelRead(input);
        }
    }

    /** A write that is pending when the connection closes fails, which releases the memory too. */
    private void watchLastWrite() {
        if (!isBlocked && lastWrite != null && !lastWrite.isDone()) {
            isBlocked = true;
            lastWrite.addListener(_ -> {
                isBlocked = false;
                account.release(account.getUsedBytes());
                watchLastWrite();
            });
        }
    }
}
