package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.ConnectionAdmission;
import io.epochstore.core.admission.ConnectionAdmission.Verdict;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.Errors;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.nio.channels.NotYetConnectedException;
import java.util.List;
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
    /** The ASCII bytes of "HTTP". */
    private static final int HTTP_RESPONSE_START = 0x48545450;

    /** Congestion explains this many consecutive TCP timeouts. Each follows the round trip, and takes at least 200 ms. */
    private static final int MAX_RETRANSMISSION_COUNT = 1;

    /** What {@link #admitFrame} sees of a body, unless that is shorter: a request's timing and tag. */
    static final int HEAD_BYTES = Long.BYTES + 1;

    private static final int MIN_REPORTED_BYTES = 1024;

    /** From this size on, a packet's cost is mostly that of its bytes. */
    private static final int MAX_WAITING_BYTES = 64 << 10;

    final NettyEventLoop loop;

    private final FlushScheduler.Entry flushSchedule;
    private final ReceiveThreshold receiveThreshold = new ReceiveThreshold();
    private final InputBuffer input = new InputBuffer();
    private final FrameQueue output = new FrameQueue();

    /** Null unless another thread reads, writes and encrypts. This handler runs on the loop in either case. */
    private @Nullable LoopRelay relay;

    private @Nullable ChannelHandlerContext context;
    private long unsentByteCount;
    private boolean isParsing;
    private boolean isFrameAdmitted;
    private boolean isFrameLeftInSocket;
    private boolean isInputDiscarded;
    private boolean isClosed;

    FramedConnection(NettyEventLoop loop) {
        this.loop = loop;
        Runnable flusher = this::flushOutput;
        flushSchedule = loop.getFlushScheduler().createEntry(() -> loop.runGuarded(flusher));
    }

    /** Called on the thread of {@code channel}, which has a {@link ReceiveAllocator}. */
    final void attachTo(Channel channel) {
        ChannelPipeline pipeline = channel.pipeline();
        if (pipeline.get(SslHandler.class) != null) {
            pipeline.addLast(new PieceWriter());
        }
        if (loop.isInLoop()) {
            pipeline.addLast(this);
        } else {
            relay = new LoopRelay(this);
            channel.config().<ReceiveAllocator>getRecvByteBufAllocator().setReadSizer(relay::computeReadBytes);
            pipeline.addLast(relay);
        }
        if (channel.isActive()) {
            // The event has passed. A TLS handler ignores its repetition.
            pipeline.fireChannelActive();
        }
    }

    abstract int getMaxInputFrameBytes();

    /** Returns how long after its last packet a busy connection may keep the frame of {@code body} waiting for others. */
    long getFlushIntervalNanos(Object body) {
        return 0;
    }

    /** Returns how far a socket thread may read beyond the admitted frame, whose size is 0 if there is none. */
    abstract int getReadAheadBytes(int admittedFrameBytes);

    /**
     * Decides on a frame of which at least {@link #HEAD_BYTES} have arrived, at {@code bodyIndex} of {@code buffer}. After {@link
     * Verdict#DEFERRED} the input is paused, or the frame is left in the socket.
     */
    Verdict admitFrame(long requestId, ByteBuf buffer, int bodyIndex, int bodyBytes) {
        return Verdict.ADMITTED;
    }

    /** Handles a frame whose body is the readable bytes of {@code body}, which is valid only during the call. */
    abstract void handleFrame(long requestId, ByteBuf body);

    /** Returns null unless a socket thread may now assemble large writes. */
    WriteAssembler.@Nullable Settings findAssemblySettings() {
        return null;
    }

    /** Returns the request of the frame that is being handled, if a socket thread has decoded it. */
    final @Nullable Request findAssembledRequest() {
        return input.findAssembledRequest();
    }

    /** Called when input has arrived, before it is parsed. */
    void handleRead() {}

    /** Called when the loop has parsed what the socket had, and is about to read the next socket. */
    void handleReadEnd() {}

    /** Called before frames are parsed: after a read, and after a pause. */
    void beginBatch() {}

    abstract void handleProtocolError(Failure failure);

    /** Called when the socket fails or closes, possibly more than once. */
    abstract void handleDisconnect(@Nullable Throwable cause);

    /** Whether frames stay unparsed and the socket unread, until the next {@link #parseFrames}. */
    boolean isInputPaused() {
        return false;
    }

    void handleUnsentBytesChange(long byteCountChange) {}

    /** Told the size of the input buffers after each parse, not counting an admitted large frame. */
    void setUnparsedBytes(int byteCount) {}

    final long getUnsentByteCount() {
        return unsentByteCount;
    }

    final @Nullable SocketAddress getRemoteAddress() {
        return context == null ? null : context.channel().remoteAddress();
    }

    /** Whether the peer's kernel acknowledges what is sent, as that of a slow or paused process does. False if that is unknown. */
    final boolean isPeerAcknowledging() {
        if (context == null || !(context.channel() instanceof EpollSocketChannel socket)) {
            return false;
        }
        try {
            EpollTcpInfo info = socket.tcpInfo();
            return Math.max(info.retransmits(), info.probes()) <= MAX_RETRANSMISSION_COUNT;
        } catch (ChannelException e) {
            return false; // The socket's thread has closed it.
        }
    }

    final @Nullable Channel findChannel() {
        return context == null ? null : context.channel();
    }

    final boolean hasSocketThread() {
        return relay != null;
    }

    final boolean isConnected() {
        return context != null;
    }

    final boolean isClosed() {
        return isClosed;
    }

    /** Queues a frame. Returns false, and queues nothing, if it would exceed {@code maxFrameBytes}. */
    final <T> boolean writeFrame(long requestId, Codec<T> codec, T body, int maxFrameBytes) {
        return writeFrame(requestId, 0, codec, body, maxFrameBytes);
    }

    /** As the other method, for a request with its {@code timing}. */
    final <T> boolean writeFrame(long requestId, long timing, Codec<T> codec, T body, int maxFrameBytes) {
        if (isClosed) {
            return true;
        }
        int byteCount = output.addFrame(requestId, timing, codec, body, maxFrameBytes);
        if (byteCount == FrameQueue.TOO_LARGE) {
            return false;
        }
        flushSchedule.requestFlush(unsentByteCount + byteCount < MAX_WAITING_BYTES ? getFlushIntervalNanos(body) : 0);
        addUnsentBytes(byteCount);
        return true;
    }

    /** Takes over {@code frame}. The connection has TLS. */
    final void writeDeferredFrame(DeferredFrame frame) {
        if (isClosed) {
            frame.release();
            return;
        }
        output.addDeferredFrame(frame);
        scheduleFlush();
        addUnsentBytes(frame.getContentBytes());
    }

    /** Writes the frames that need not wait now, instead of after the loop's other work. */
    final void flushUrgentFrames() {
        flushSchedule.flushIfUrgent();
    }

    /** Queues the frames of {@code source}, which is then empty. */
    final void writeFrames(FrameQueue source) {
        scheduleFlush();
        addUnsentBytes(output.moveFramesFrom(source));
    }

    /**
     * Leaves the rest of the offered frame in the kernel until it has arrived, and then offers the frame again. Returns false if
     * it has arrived, or if the connection has no socket thread.
     */
    final boolean tryLeaveFrameInSocket() {
        int missingBytes = input.countMissingBytes();
        isFrameLeftInSocket =
                relay != null && missingBytes > 0 && !relay.hasFrameArrived(input.getReceivedOffset() + missingBytes);
        return isFrameLeftInSocket;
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
        do {
            ByteBuf buffer = input.findBytes();
            if (buffer != null) {
                isParsing = true;
                try {
                    beginBatch();
                    parseBuffer(buffer);
                } finally {
                    isParsing = false;
                }
                releaseInput();
            }
        } while (relay != null && input.takeQueuedItems(ByteBufAllocator.DEFAULT));
        if (context != null) {
            controlReading(context, isInputDiscarded || !isInputPaused());
        }
    }

    /** Takes what a socket thread has read. It has dropped {@code skippedBytes} of a skipped frame. */
    final void receiveBatch(ChannelHandlerContext readContext, int skippedBytes, List<Object> items) {
        input.recordSkippedBytes(skippedBytes);
        input.appendItems(ByteBufAllocator.DEFAULT, items);
        handleRead();
        try {
            parseFrames();
        } catch (Throwable e) {
            exceptionCaught(readContext, e);
        }
    }

    private String describeInvalidLength(int frameBytes) {
        if (frameBytes == HTTP_RESPONSE_START) {
            return "the port serves HTTP, expected an RPC port, which `epochstore node list --json` shows as a node's address";
        }
        return "frameBytes=%d, expected %d to %d; check that both ends use the Epochstore protocol and agree on TLS"
                .formatted(Integer.toUnsignedLong(frameBytes), Long.BYTES + 1, getMaxInputFrameBytes());
    }

    private void parseBuffer(ByteBuf buffer) {
        int endIndex = buffer.writerIndex();
        while (!isInputDiscarded && buffer.readableBytes() >= Integer.BYTES && !isInputPaused()) {
            int frameBytes = buffer.getInt(buffer.readerIndex());
            if (frameBytes <= Long.BYTES || frameBytes > getMaxInputFrameBytes()) {
                handleProtocolError(new Failure(ErrorCode.INVALID_REQUEST, describeInvalidLength(frameBytes)));
                return;
            }
            int bodyIndex = buffer.readerIndex() + Integer.BYTES + Long.BYTES;
            int bodyBytes = frameBytes - Long.BYTES;
            if (bodyIndex + Math.min(bodyBytes, HEAD_BYTES) > endIndex) {
                return;
            }
            long requestId = buffer.getLong(bodyIndex - Long.BYTES);
            int frameEndIndex = bodyIndex + bodyBytes;
            isFrameLeftInSocket = false;
            Verdict verdict = isFrameAdmitted ? Verdict.ADMITTED : admitFrame(requestId, buffer, bodyIndex, bodyBytes);
            isFrameAdmitted = verdict == Verdict.ADMITTED && frameEndIndex > endIndex;
            if (verdict == Verdict.DEFERRED || isFrameAdmitted) {
                return;
            }
            if (verdict == Verdict.ADMITTED) {
                handleFrame(requestId, buffer.setIndex(bodyIndex, frameEndIndex));
            } else {
                input.skipFutureBytes(Math.max(0, frameEndIndex - endIndex));
            }
            buffer.setIndex(Math.min(frameEndIndex, endIndex), endIndex);
        }
    }

    private void releaseInput() {
        if (isInputDiscarded) {
            input.clear();
        } else {
            input.releaseParsedBytes();
        }
        int frameBytes = input.getFrameBytes();
        int reservedBytes =
                isFrameAdmitted && ConnectionAdmission.isLargeBody(frameBytes - Long.BYTES) ? frameBytes : 0;
        setUnparsedBytes(Math.max(0, input.getCapacity() - reservedBytes));
    }

    private void controlReading(ChannelHandlerContext readContext, boolean shouldRead) {
        if (relay != null) {
            relay.setAssemblySettings(shouldRead && !isInputDiscarded ? findAssemblySettings() : null);
            relay.setWindow(readContext, createReadWindow(shouldRead));
        } else if (readContext.channel().config().isAutoRead() != shouldRead) {
            try {
                readContext.channel().config().setAutoRead(shouldRead);
            } catch (UncheckedIOException e) {
                loop.execute(() -> handleDisconnect(e));
            }
        }
    }

    private LoopRelay.ReadWindow createReadWindow(boolean shouldRead) {
        long frameEndOffset = input.getReceivedOffset() + input.countMissingBytes();
        if (isFrameLeftInSocket && !isInputDiscarded) {
            return new LoopRelay.ReadWindow(0, frameEndOffset, LoopRelay.FrameMode.AWAIT);
        }
        long limitOffset = (isFrameAdmitted || input.isSkipping() ? frameEndOffset : input.getReceivedOffset())
                + getReadAheadBytes(isFrameAdmitted ? input.getFrameBytes() : 0);
        return new LoopRelay.ReadWindow(
                shouldRead ? limitOffset : 0,
                frameEndOffset,
                input.isSkipping() ? LoopRelay.FrameMode.SKIP : LoopRelay.FrameMode.DELIVER);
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
    public final void channelRead(ChannelHandlerContext readContext, Object message) {
        input.appendBytes(readContext.alloc(), (ByteBuf) message);
        handleRead();
        parseFrames();
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext readContext) {
        receiveThreshold.setMissingBytes(readContext.channel(), input.hasLargeFrame() ? input.countMissingBytes() : 0);
        handleReadEnd();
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
        // The TLS handler wraps its errors in DecoderException. Any other but a socket's is a programmer error.
        if (cause instanceof DecoderException) {
            handleDisconnect(Objects.requireNonNullElse(cause.getCause(), cause));
            return;
        }
        if (!isSocketError(cause)) {
            loop.reportUncaughtException(cause);
        }
        handleDisconnect(cause);
    }

    /** Netty's epoll transport reports {@code ENOTCONN}, and a failed {@code setsockopt} or {@code epoll_ctl}, unchecked. */
    private static boolean isSocketError(Throwable cause) {
        return cause instanceof IOException
                || cause instanceof NotYetConnectedException
                || cause instanceof ChannelException
                || (cause instanceof UncheckedIOException && cause.getCause() instanceof Errors.NativeIoException);
    }

    private void scheduleFlush() {
        flushSchedule.requestFlush(0);
    }

    /** Writes until the socket is full or one large frame has left. The rest follows after the loop's other work. */
    private void flushOutput() {
        long flushedBytes = 0;
        while (context != null && !output.isEmpty() && context.channel().isWritable()) {
            if (flushedBytes > Limits.CHUNK_BYTES) {
                scheduleFlush();
                return;
            }
            // The head of a frame leaves in one system call with the direct buffer that holds its content.
            do {
                flushedBytes += writeParts(context);
            } while (!output.isEmpty() && context.channel().isWritable());
            context.flush();
        }
    }

    /**
     * Writes the next part, and returns the number of bytes. A frame's head counts as sent together with the content, since each
     * completion on a socket thread wakes the loop.
     */
    private int writeParts(ChannelHandlerContext writeContext) {
        int byteCount = 0;
        ChannelFuture lastWrite;
        do {
            ReferenceCounted part = relay != null ? output.removePart() : output.removeBuffer();
            byteCount += FrameQueue.countBytes(part);
            lastWrite = writeContext.write(part);
        } while (byteCount < MIN_REPORTED_BYTES && !output.isEmpty());
        int sentBytes = byteCount;
        lastWrite.addListener(_ -> runOnLoop(() -> addUnsentBytes(-sentBytes)));
        return byteCount;
    }

    private void runOnLoop(Runnable task) {
        if (relay != null) {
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
