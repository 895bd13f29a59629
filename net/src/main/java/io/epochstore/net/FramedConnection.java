package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection that carries frames: a 4-byte length of the rest, an 8-byte request ID and a body.
 *
 * <p>System calls dominate the cost of small messages. So all frames of one loop iteration are encoded into one buffer
 * and leave in one write, and all frames of one read are parsed in place.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
abstract class FramedConnection extends ChannelInboundHandlerAdapter {
    /**
     * A new allocator permits one read in each loop iteration, unlike a channel's own. A busy loop's iterations are long, so that
     * would limit an upload to a few MB/s. See {@code journal/restart-overload.md}.
     */
    static final RecvByteBufAllocator RECEIVE_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 256 << 10).maxMessagesPerRead(8);

    /** The reads of a larger frame are chained instead of merged, which would copy the frame as its buffer grows. */
    private static final int MAX_MERGED_FRAME_BYTES = 128 << 10;

    private static final int MAX_CHAINED_READS = 1024;

    /** How much a socket thread is given in advance, so that it does not wait for the loop. */
    private static final WriteBufferWaterMark SOCKET_THREAD_WATER_MARK = new WriteBufferWaterMark(2 << 20, 4 << 20);

    final NettyEventLoop loop;

    /** Whether another thread copies, encrypts and sends the output. This handler runs on the loop in either case. */
    final boolean hasSocketThread;

    private final Runnable flushTask = this::flushOutput;
    private final ReceiveThreshold receiveThreshold = new ReceiveThreshold();
    private final FrameQueue output = new FrameQueue();
    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf input;
    private long unsentByteCount;
    private int unparsedByteCount;
    private boolean isFlushScheduled;
    private boolean isParsing;
    private boolean isInputDiscarded;
    private boolean isClosed;

    FramedConnection(NettyEventLoop loop, boolean hasSocketThread) {
        this.loop = loop;
        this.hasSocketThread = hasSocketThread;
    }

    final void attachTo(Channel channel) {
        if (hasSocketThread) {
            channel.config().setWriteBufferWaterMark(SOCKET_THREAD_WATER_MARK);
            channel.pipeline().addLast(new LoopRelay(this));
        } else {
            channel.pipeline().addLast(this);
        }
    }

    abstract int getMaxInputFrameBytes();

    /** Handles a frame whose body is the readable bytes of {@code body}, which is valid only during the call. */
    abstract void handleFrame(long requestId, ByteBuf body);

    abstract void handleProtocolError(Failure failure);

    /** Called when the socket fails or closes, possibly more than once. */
    abstract void handleDisconnect(@Nullable Throwable cause);

    /** Whether frames stay unparsed and the socket unread, until the next {@link #parseFrames}. */
    boolean isInputPaused() {
        return false;
    }

    void handleUnsentBytesChange(long byteCountChange) {}

    /** Told how the size of the buffers that hold unparsed input has changed. */
    void handleUnparsedBytesChange(int byteCountChange) {}

    final long getUnsentByteCount() {
        return unsentByteCount;
    }

    final int getUnparsedByteCount() {
        return unparsedByteCount;
    }

    final @Nullable SocketAddress getRemoteAddress() {
        return context == null ? null : context.channel().remoteAddress();
    }

    final boolean isClosed() {
        return isClosed;
    }

    /** Queues a frame. Returns false, and queues nothing, if it would exceed {@code maxFrameBytes}. */
    final <T> boolean writeFrame(long requestId, Codec<T> codec, T body, int maxFrameBytes) {
        if (isClosed) {
            return true;
        }
        int byteCount = output.addFrame(requestId, codec, body, maxFrameBytes);
        if (byteCount == FrameQueue.TOO_LARGE) {
            return false;
        }
        scheduleFlush();
        addUnsentBytes(byteCount);
        return true;
    }

    /** Queues the frames of {@code source}, which is then empty. */
    final void writeFrames(FrameQueue source) {
        scheduleFlush();
        addUnsentBytes(output.moveFramesFrom(source));
    }

    /** Drops all input from now on. */
    final void discardInput() {
        isInputDiscarded = true;
        parseFrames();
    }

    /** Closes the socket and drops unsent frames. */
    final void closeSocket() {
        isClosed = true;
        discardInput();
        addUnsentBytes(-output.clear());
        if (context != null) {
            context.close();
        }
    }

    /** Handles the complete frames that have arrived, and reads the socket only if the input is not paused. */
    final void parseFrames() {
        if (isParsing) {
            return;
        }
        if (input != null) {
            isParsing = true;
            try {
                parseBuffer(input);
            } finally {
                isParsing = false;
            }
            if (isInputDiscarded || !input.isReadable()) {
                input.release();
                input = null;
            } else if (input.refCnt() == 1) {
                input.discardSomeReadBytes();
            }
            int byteCountChange = (input == null ? 0 : input.capacity()) - unparsedByteCount;
            unparsedByteCount += byteCountChange;
            handleUnparsedBytesChange(byteCountChange);
        }
        boolean shouldRead = isInputDiscarded || !isInputPaused();
        if (context != null && context.channel().config().isAutoRead() != shouldRead) {
            context.channel().config().setAutoRead(shouldRead);
        }
    }

    private void parseBuffer(ByteBuf buffer) {
        int endIndex = buffer.writerIndex();
        while (!isInputDiscarded && buffer.readableBytes() >= Integer.BYTES && !isInputPaused()) {
            int frameBytes = buffer.getInt(buffer.readerIndex());
            if (frameBytes <= Long.BYTES || frameBytes > getMaxInputFrameBytes()) {
                handleProtocolError(new Failure(
                        ErrorCode.INVALID_REQUEST,
                        "frameBytes=%d, expected %d to %d; check that both ends use the Epochstore protocol and agree on TLS"
                                .formatted(
                                        Integer.toUnsignedLong(frameBytes), Long.BYTES + 1, getMaxInputFrameBytes())));
                return;
            }
            int frameEndIndex = buffer.readerIndex() + Integer.BYTES + frameBytes;
            if (frameEndIndex > endIndex) {
                return;
            }
            long requestId = buffer.skipBytes(Integer.BYTES).readLong();
            handleFrame(requestId, buffer.writerIndex(frameEndIndex));
            buffer.setIndex(frameEndIndex, endIndex);
        }
    }

    /** Returns the decoded body, or reports a protocol error and returns null. */
    final <T> @Nullable T decodeBody(Codec<T> codec, ByteBuf body) {
        try {
            return codec.decode(body);
        } catch (DecodeException e) {
            handleProtocolError(new Failure(ErrorCode.INVALID_REQUEST, "malformed frame: " + e.getMessage()));
            return null;
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext newContext) {
        context = newContext;
        if (isClosed) {
            newContext.close();
        } else {
            flushOutput();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (input == null) {
            input = bytes;
        } else if (input instanceof CompositeByteBuf || isLargeFrame(input)) {
            input = chainRead(input, bytes);
        } else {
            input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(readContext.alloc(), input, bytes);
        }
        parseFrames();
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext readContext) {
        receiveThreshold.setMissingBytes(readContext.channel(), countMissingBytes());
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext changedContext) {
        if (changedContext.channel().isWritable() && !output.isEmpty()) {
            scheduleFlush();
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext inactiveContext) {
        handleDisconnect(null);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext failedContext, Throwable cause) {
        // The TLS handler wraps its errors in DecoderException. Any other unchecked exception is a programmer error.
        if (cause instanceof DecoderException) {
            handleDisconnect(Objects.requireNonNullElse(cause.getCause(), cause));
            return;
        }
        if (!(cause instanceof IOException)) {
            loop.reportUncaughtException(cause);
        }
        handleDisconnect(cause);
    }

    private static boolean isLargeFrame(ByteBuf buffer) {
        return buffer.readableBytes() >= Integer.BYTES && buffer.getInt(buffer.readerIndex()) > MAX_MERGED_FRAME_BYTES;
    }

    /** Returns how much of a large, incomplete frame has yet to arrive, or 0. */
    private int countMissingBytes() {
        return input != null && isLargeFrame(input) && !isInputPaused()
                ? Math.max(0, input.getInt(input.readerIndex()) - (input.readableBytes() - Integer.BYTES))
                : 0;
    }

    private static ByteBuf chainRead(ByteBuf previous, ByteBuf bytes) {
        CompositeByteBuf chain = previous instanceof CompositeByteBuf composite
                ? composite
                : new CompositeByteBuf(previous.alloc(), true, MAX_CHAINED_READS).addComponent(true, previous);
        if (bytes.readableBytes() >= bytes.capacity() / 2) {
            return chain.addComponent(true, bytes);
        }
        // A slow sender must not pin a whole receive buffer for every few bytes.
        chain.addComponent(true, Unpooled.copiedBuffer(bytes));
        bytes.release();
        return chain;
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.execute(flushTask);
        }
    }

    /** Writes until the socket is full or one large frame has left. The rest follows after the loop's other work. */
    private void flushOutput() {
        isFlushScheduled = false;
        long flushedBytes = 0;
        while (context != null && !output.isEmpty() && context.channel().isWritable()) {
            if (flushedBytes > Limits.CHUNK_BYTES) {
                scheduleFlush();
                return;
            }
            // The head of a frame leaves in one system call with the direct buffer that holds its content.
            do {
                ReferenceCounted buffer = hasSocketThread ? output.removePart() : output.removeBuffer();
                int byteCount = FrameQueue.countBytes(buffer);
                flushedBytes += byteCount;
                context.write(buffer).addListener(_ -> runOnLoop(() -> addUnsentBytes(-byteCount)));
            } while (!output.isEmpty() && context.channel().isWritable());
            context.flush();
        }
    }

    private void runOnLoop(Runnable task) {
        if (hasSocketThread) {
            loop.execute(task);
        } else {
            loop.runGuarded(task);
        }
    }

    private void addUnsentBytes(long byteCountChange) {
        unsentByteCount += byteCountChange;
        handleUnsentBytesChange(byteCountChange);
    }
}
