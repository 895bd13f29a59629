package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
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
    static final RecvByteBufAllocator RECEIVE_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, Limits.CHUNK_BYTES);

    private static final int MIN_OUTPUT_BYTES = 4 << 10;

    /** A buffer that reaches this size is handed to the channel, since growing it further would copy it. */
    private static final int MAX_OUTPUT_BYTES = 128 << 10;

    final NettyEventLoop loop;

    private final Runnable flushTask = this::flushOutput;
    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf input;
    private @Nullable ByteBuf output;
    private int outputCapacityHint = MIN_OUTPUT_BYTES;
    private long unsentByteCount;
    private boolean isFlushScheduled;
    private boolean isParsing;
    private boolean isInputDiscarded;
    private boolean isClosed;

    FramedConnection(NettyEventLoop loop) {
        this.loop = loop;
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

    final long getUnsentByteCount() {
        return unsentByteCount;
    }

    final int getUnparsedByteCount() {
        return input == null ? 0 : input.readableBytes();
    }

    final boolean isClosed() {
        return isClosed;
    }

    /** Queues a frame. Returns false, and queues nothing, if it would exceed {@code maxFrameBytes}. */
    final <T> boolean writeFrame(long requestId, Codec<T> codec, T body, int maxFrameBytes) {
        if (isClosed) {
            return true;
        }
        if (output == null) {
            output = ByteBufAllocator.DEFAULT.ioBuffer(outputCapacityHint);
        }
        ByteBuf buffer = output;
        int startIndex = buffer.writerIndex();
        codec.write(buffer.writeInt(0).writeLong(requestId), body);
        int frameBytes = buffer.writerIndex() - startIndex - Integer.BYTES;
        if (frameBytes > maxFrameBytes) {
            buffer.writerIndex(startIndex);
            return false;
        }
        buffer.setInt(startIndex, frameBytes);
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.execute(flushTask);
        }
        addUnsentBytes(Integer.BYTES + frameBytes);
        if (buffer.writerIndex() >= MAX_OUTPUT_BYTES) {
            writeOutput();
        }
        return true;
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
        if (output != null) {
            int byteCount = output.readableBytes();
            output.release();
            output = null;
            addUnsentBytes(-byteCount);
        }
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
        input = input == null
                ? bytes
                : ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(readContext.alloc(), input, bytes);
        parseFrames();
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

    private void flushOutput() {
        isFlushScheduled = false;
        if (context != null) {
            writeOutput();
            context.flush();
        }
    }

    private void writeOutput() {
        ByteBuf buffer = output;
        if (context == null || buffer == null) {
            return;
        }
        output = null;
        int byteCount = buffer.readableBytes();
        outputCapacityHint =
                Math.clamp(Math.max(byteCount, outputCapacityHint * 7 / 8), MIN_OUTPUT_BYTES, MAX_OUTPUT_BYTES);
        context.write(buffer).addListener(_ -> loop.runGuarded(() -> addUnsentBytes(-byteCount)));
    }

    private void addUnsentBytes(long byteCountChange) {
        unsentByteCount += byteCountChange;
        handleUnsentBytesChange(byteCountChange);
    }
}
