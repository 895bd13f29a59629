package io.epochstore.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** Inspects a connection's first bytes, and gives it away if they begin the HTTP/2 preface. It precedes the HTTP/1.1 handlers. */
final class Http2Detector extends ByteToMessageDecoder {
    /** The method that RFC 9113 reserves for the preface. */
    private static final byte[] PREFACE_START = "PRI ".getBytes(StandardCharsets.US_ASCII);

    private final Consumer<Channel> http2Acceptor;

    Http2Detector(Consumer<Channel> http2Acceptor) {
        this.http2Acceptor = http2Acceptor;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        ChannelPipeline pipeline = context.pipeline();
        for (int index = 0; index < PREFACE_START.length; index++) {
            if (index == input.readableBytes()) {
                return;
            }
            if (input.getByte(input.readerIndex() + index) != PREFACE_START[index]) {
                pipeline.remove(this);
                return;
            }
        }
        while (!equals(pipeline.last())) {
            pipeline.removeLast();
        }
        if (context.channel().config().getRecvByteBufAllocator() instanceof BodyReader.Allocator allocator) {
            allocator.enableMultiplexing();
        }
        http2Acceptor.accept(context.channel());
        pipeline.remove(this);
    }
}
