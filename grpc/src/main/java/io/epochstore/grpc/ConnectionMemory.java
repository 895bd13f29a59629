package io.epochstore.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Counts what a connection holds outside its calls: an incomplete frame or header block, and the streams of refused and ended calls,
 * which stay open until the client ends them. Precedes the {@link FrameSplitter} in the pipeline.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class ConnectionMemory extends ChannelInboundHandlerAdapter {
    private static final int STREAM_OBJECT_BYTES = 2 << 10;

    /** A refusal repeats a header in its status and in its response. */
    private static final int HEADER_COPY_COUNT = 3;

    private static final class StreamCharge {
        final int headerBytes;
        boolean hasCall;

        StreamCharge(int headerBytes) {
            this.headerBytes = headerBytes;
        }

        int getByteCount() {
            return hasCall ? 0 : STREAM_OBJECT_BYTES + HEADER_COPY_COUNT * headerBytes;
        }
    }

    private final Channel channel;
    private final FrameSplitter splitter;
    private final TransportMemory transportMemory;
    private final Runnable onStreamOpening;
    private final Map<Integer, StreamCharge> chargesByStreamId = new HashMap<>();
    private int streamBytes;
    private int currentStreamId;
    private boolean isObservingStreams;

    ConnectionMemory(
            Channel channel, FrameSplitter splitter, TransportMemory transportMemory, Runnable onStreamOpening) {
        this.channel = channel;
        this.splitter = splitter;
        this.transportMemory = transportMemory;
        this.onStreamOpening = onStreamOpening;
    }

    /** Returns the ID of the stream that the present frame opens. */
    int getCurrentStreamId() {
        return currentStreamId;
    }

    /** Charges {@code callMemory} for the stream that the present frame opens, until the returned action runs. */
    Runnable transferCurrentStream(CallMemory callMemory) {
        int streamId = currentStreamId;
        callMemory.addHeaderBytes(Objects.requireNonNull(chargesByStreamId.get(streamId)).headerBytes);
        setHasCall(streamId, true);
        return () -> setHasCall(streamId, false);
    }

    void closeConnection() {
        // Past the HTTP/2 handler, which would wait for the streams to end.
        channel.pipeline().firstContext().close();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.closeFuture().addListener(_ -> {
            int byteCount = getByteCount();
            reportByteCount();
            transportMemory.addClosingBytes(byteCount);
            context.executor().execute(() -> transportMemory.addClosingBytes(-byteCount));
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!isObservingStreams) {
            observeStreams();
        }
        context.fireChannelRead(message);
        reportByteCount();
    }

    /** grpc-java adds its handler after this one, and before it reads a frame. */
    private void observeStreams() {
        Http2ConnectionHandler handler = channel.pipeline().get(Http2ConnectionHandler.class);
        if (handler == null) {
            return;
        }
        isObservingStreams = true;
        handler.decoder().frameListener(new HeadersListener(handler));
        handler.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                StreamCharge charge = chargesByStreamId.remove(stream.id());
                if (charge != null) {
                    streamBytes -= charge.getByteCount();
                    reportByteCount();
                }
            }
        });
    }

    private void setHasCall(int streamId, boolean hasCall) {
        StreamCharge charge = chargesByStreamId.get(streamId);
        if (charge != null) {
            streamBytes -= charge.getByteCount();
            charge.hasCall = hasCall;
            streamBytes += charge.getByteCount();
            if (!hasCall) {
                reportByteCount();
            }
        }
    }

    private int getByteCount() {
        return streamBytes + splitter.getIncompleteBytes();
    }

    private void reportByteCount() {
        transportMemory.setByteCount(this, channel.isOpen() ? getByteCount() : 0);
    }

    /** Counts decoded headers, since HPACK can expand one byte to 4 KiB. Netty's decoder calls only this overload. */
    private final class HeadersListener extends Http2FrameListenerDecorator {
        private final Http2ConnectionHandler handler;

        HeadersListener(Http2ConnectionHandler handler) {
            super(handler.decoder().frameListener());
            this.handler = handler;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean isExclusive,
                int padding,
                boolean isEndOfStream)
                throws Http2Exception {
            if (chargesByStreamId.containsKey(streamId)) {
                // A gRPC request has no trailers.
                handler.resetStream(context, streamId, Http2Error.PROTOCOL_ERROR.code(), context.newPromise());
            } else if (!transportMemory.canOpenStream()) {
                handler.resetStream(context, streamId, Http2Error.REFUSED_STREAM.code(), context.newPromise());
            } else {
                var charge = new StreamCharge(countHeaderBytes(headers));
                chargesByStreamId.put(streamId, charge);
                streamBytes += charge.getByteCount();
                currentStreamId = streamId;
                onStreamOpening.run();
                super.onHeadersRead(
                        context, streamId, headers, streamDependency, weight, isExclusive, padding, isEndOfStream);
            }
        }

        private static int countHeaderBytes(Http2Headers headers) {
            int byteCount = 0;
            for (Map.Entry<CharSequence, CharSequence> header : headers) {
                byteCount += header.getKey().length() + header.getValue().length();
            }
            return byteCount;
        }
    }
}
