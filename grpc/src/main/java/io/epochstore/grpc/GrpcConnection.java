package io.epochstore.grpc;

import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.net.IncompleteInput;
import io.epochstore.net.RemoteAddresses;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's end of one HTTP/2 connection (RFC 9113). TLS ends earlier in the pipeline. Confined to the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
final class GrpcConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcConnection.class);

    /** The streams' windows bound the memory, so this only has to cover a round trip. */
    private static final int CONNECTION_WINDOW_BYTES = 8 << 20;

    /** Far more than the acknowledgments and refusals that a client can cause while it obeys its limit of streams. */
    private static final int MAX_CONTROL_BYTES = 512 << 10;

    private enum State {
        OPEN,
        /** The client has been told to reconnect. Its calls are accepted for one more round trip. */
        ANNOUNCING_END,
        DRAINING,
        CLOSED
    }

    private final Channel channel;
    private final GrpcServer.Config config;
    private final CallDispatcher dispatcher;
    private final IncompleteInput<GrpcConnection> transportMemory;
    private final String host;
    private final FrameSplitter splitter = new FrameSplitter();
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
    private final FrameListener listener = new FrameListener();
    private final ConnectionOutput output;
    private final IntObjectMap<ServerStream> streamsById = new IntObjectHashMap<>();
    private State state = State.OPEN;
    private EventLoop.Timer timer = () -> {};
    private long lastStreamEndNanos;
    private int lastStreamId;
    private int initialSendWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int unacknowledgedBytes;
    private int reportedBytes;

    /** {@code transportMemory} bounds what the loop's connections hold outside their calls. */
    GrpcConnection(
            Channel channel,
            GrpcServer.Config config,
            CallDispatcher dispatcher,
            IncompleteInput<GrpcConnection> transportMemory) {
        this.channel = channel;
        this.config = config;
        this.dispatcher = dispatcher;
        this.transportMemory = transportMemory;
        host = RemoteAddresses.formatHost(channel.remoteAddress());
        output = new ConnectionOutput(channel, this::handleBatchWritten);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        FrameWriter frames = output.writeFrames();
        frames.writeSettings(new Http2Settings()
                .maxConcurrentStreams(GrpcLimits.MAX_CALLS_PER_CONNECTION)
                .initialWindowSize(GrpcLimits.INITIAL_WINDOW_BYTES)
                .maxHeaderListSize(Http2CodecUtil.DEFAULT_HEADER_LIST_SIZE));
        frames.writeWindowUpdate(0, CONNECTION_WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
        lastStreamEndNanos = config.loop().readNanos();
        checkIdleTime();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            readFrames(context, input);
        } catch (Http2Exception e) {
            // RFC 9113 permits this for the errors of one stream too.
            output.writeFrames().writeGoAway(lastStreamId, e.error(), String.valueOf(e.getMessage()));
            output.writeBatch();
            abort();
        } finally {
            input.release();
        }
        reportMemory();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abort();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("connection failed: channel={}", channel, cause);
        } else {
            LOG.error("connection failed: channel={}", channel, cause);
        }
        abort();
    }

    ConnectionOutput getOutput() {
        return output;
    }

    /** May be called from any thread. */
    EventLoop getLoop() {
        return config.loop();
    }

    ClientIdentity identifyClient(String userAgent) {
        return new ClientIdentity("grpc", host, userAgent);
    }

    void removeStream(int streamId) {
        streamsById.remove(streamId);
        if (streamsById.isEmpty()) {
            lastStreamEndNanos = config.loop().readNanos();
        }
    }

    /** Tells the client to reconnect, and closes after its calls. */
    void closeGracefully() {
        if (state == State.OPEN) {
            state = State.ANNOUNCING_END;
            output.writeFrames().writeGoAway(Integer.MAX_VALUE, Http2Error.NO_ERROR, "");
            output.writeFrames().writePing(0, false);
            setTimer(GrpcLimits.SHORT_TIMEOUT.toNanos(), this::startDraining);
        }
    }

    /** Closes at once, and cancels the calls. */
    void abort() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            timer.cancel();
            // Past the TLS handler, which would wait for its output.
            Objects.requireNonNullElse(channel.pipeline().firstContext(), channel)
                    .close();
            listStreams().forEach(ServerStream::close);
            splitter.releaseBuffer();
            reader.close();
            output.releaseBuffers();
            reportMemory();
        }
    }

    private void readFrames(ChannelHandlerContext context, ByteBuf input) throws Http2Exception {
        while (state != State.CLOSED) {
            ByteBuf frame = splitter.readFrame(input);
            if (frame == null) {
                return;
            }
            try {
                reader.readFrame(context, frame, listener);
            } finally {
                frame.release();
            }
            if (output.getControlBytes() > MAX_CONTROL_BYTES) {
                throw connectionError(
                        Http2Error.ENHANCE_YOUR_CALM, "over %d bytes of control frames are unread", MAX_CONTROL_BYTES);
            }
        }
    }

    private void openStream(int streamId, Http2Headers headers, boolean isEndOfStream) {
        if (streamsById.size() >= GrpcLimits.MAX_CALLS_PER_CONNECTION) {
            output.writeFrames().writeReset(streamId, Http2Error.REFUSED_STREAM);
            return;
        }
        Http2Headers refusal = GrpcHeaders.findHttpRefusal(headers);
        if (refusal == null) {
            var stream = new ServerStream(streamId, this, config.budget(), initialSendWindowBytes);
            Status status = dispatcher.startCall(stream, headers);
            if (status.isOk()) {
                streamsById.put(streamId, stream);
                if (isEndOfStream) {
                    stream.readData(Unpooled.EMPTY_BUFFER, 0, true);
                }
                return;
            }
            refusal = GrpcHeaders.createTrailers(status, false);
        }
        output.writeFrames().writeHeaders(streamId, refusal, true);
        if (!isEndOfStream) {
            output.writeFrames().writeReset(streamId, Http2Error.NO_ERROR);
        }
    }

    private void handleBatchWritten() {
        reportMemory();
        if (state == State.DRAINING && streamsById.isEmpty() && output.isIdle()) {
            channel.close();
        }
    }

    private void reportMemory() {
        int byteCount = state == State.CLOSED ? 0 : splitter.getIncompleteBytes() + output.getBlockedControlBytes();
        if (byteCount > 0 || reportedBytes > 0) {
            reportedBytes = byteCount;
            transportMemory.setByteCount(this, byteCount);
        }
    }

    private void startDraining() {
        if (state == State.ANNOUNCING_END) {
            state = State.DRAINING;
            output.writeFrames().writeGoAway(lastStreamId, Http2Error.NO_ERROR, "");
            setTimer(config.timeout().toNanos(), this::checkIdleTime);
        }
    }

    private void checkIdleTime() {
        long idleNanos = streamsById.isEmpty() ? config.loop().readNanos() - lastStreamEndNanos : 0;
        if (idleNanos < config.timeout().toNanos()) {
            setTimer(config.timeout().toNanos() - idleNanos, this::checkIdleTime);
        } else if (state == State.OPEN) {
            closeGracefully();
        } else {
            abort();
        }
    }

    private void setTimer(long delayNanos, Runnable task) {
        timer.cancel();
        timer = config.loop().schedule(delayNanos, task);
    }

    private List<ServerStream> listStreams() {
        return List.copyOf(streamsById.values());
    }

    /** Frames of a stream that has closed are ignored, since they may have crossed its end. */
    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean isEndOfStream)
                throws Http2Exception {
            if (streamId % 2 == 0) {
                throw connectionError(Http2Error.PROTOCOL_ERROR, "streamId=%d is even", streamId);
            }
            ServerStream stream = streamsById.get(streamId);
            if (stream != null) {
                // A gRPC request has no trailers.
                stream.reset(Http2Error.PROTOCOL_ERROR);
            } else if (streamId > lastStreamId && state != State.DRAINING) {
                lastStreamId = streamId;
                openStream(streamId, headers, isEndOfStream);
            }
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
            onHeadersRead(context, streamId, headers, padding, isEndOfStream);
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isEndOfStream)
                throws Http2Exception {
            int byteCount = data.readableBytes() + padding;
            unacknowledgedBytes += byteCount;
            if (unacknowledgedBytes >= CONNECTION_WINDOW_BYTES / 2) {
                output.writeFrames().writeWindowUpdate(0, unacknowledgedBytes);
                unacknowledgedBytes = 0;
            }
            ServerStream stream = findStream(streamId);
            if (stream != null) {
                stream.readData(data, padding, isEndOfStream);
            }
            return byteCount;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            // Against RFC 9113, grpcio 1.51 also resets a call that it cancels before its HEADERS.
            ServerStream stream = streamsById.get(streamId);
            if (stream != null) {
                stream.close();
                // A draining connection closes after its next batch.
                output.scheduleFlush();
            }
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int byteCount)
                throws Http2Exception {
            if (streamId != 0) {
                ServerStream stream = findStream(streamId);
                if (stream != null) {
                    stream.addSendWindow(byteCount);
                }
                return;
            }
            boolean wasExhausted = output.getWindowBytes() == 0;
            output.addWindowBytes(byteCount);
            if (output.getWindowBytes() > Integer.MAX_VALUE) {
                throw connectionError(Http2Error.FLOW_CONTROL_ERROR, "the connection's window exceeds 2^31-1");
            }
            if (wasExhausted) {
                listStreams().forEach(stream -> stream.addSendWindow(0));
            }
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
            FrameWriter frames = output.writeFrames();
            frames.writeSettingsAck();
            Long headerTableBytes = settings.headerTableSize();
            if (headerTableBytes != null) {
                frames.limitHeaderTable(headerTableBytes);
            }
            output.setMaxFrameBytes(Objects.requireNonNullElse(settings.maxFrameSize(), output.getMaxFrameBytes()));
            Integer windowBytes = settings.initialWindowSize();
            if (windowBytes != null) {
                long byteCountChange = (long) windowBytes - initialSendWindowBytes;
                initialSendWindowBytes = windowBytes;
                listStreams().forEach(stream -> stream.addSendWindow(byteCountChange));
            }
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) {
            output.writeFrames().writePing(data, true);
        }

        @Override
        public void onPingAckRead(ChannelHandlerContext context, long data) {
            startDraining();
        }

        @Override
        public void onPushPromiseRead(
                ChannelHandlerContext context, int streamId, int promisedStreamId, Http2Headers headers, int padding)
                throws Http2Exception {
            throw connectionError(Http2Error.PROTOCOL_ERROR, "a client cannot push");
        }

        private @Nullable ServerStream findStream(int streamId) throws Http2Exception {
            if (streamId > lastStreamId && state != State.DRAINING) {
                throw connectionError(Http2Error.PROTOCOL_ERROR, "streamId=%d has not been opened", streamId);
            }
            return streamsById.get(streamId);
        }
    }
}
