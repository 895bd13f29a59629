package io.epochstore.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;

/** Precedes a decoder, and keeps the few bytes of an incomplete message from pinning a whole receive buffer there. */
public final class InputCompactor extends ChannelInboundHandlerAdapter {
    private static final int MAX_PINNED_BYTES = 16 << 10;

    private long capacitySinceCompaction;

    public InputCompactor(ByteToMessageDecoder decoder) {
        decoder.setCumulator(InputCompactor::cumulateInput);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        capacitySinceCompaction += ((ByteBuf) message).capacity();
        context.fireChannelRead(message);
    }

    /** A decoder replaces its buffer only when it gets input, so empty input requests the compaction. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (capacitySinceCompaction > MAX_PINNED_BYTES) {
            capacitySinceCompaction = 0;
            context.fireChannelRead(Unpooled.EMPTY_BUFFER);
        }
        context.fireChannelReadComplete();
    }

    private static ByteBuf cumulateInput(ByteBufAllocator allocator, ByteBuf held, ByteBuf input) {
        if (input.isReadable() || held.capacity() <= MAX_PINNED_BYTES) {
            return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, held, input);
        }
        input.release();
        ByteBuf copy = allocator.buffer(held.readableBytes()).writeBytes(held);
        held.release();
        return copy;
    }
}
