package io.epochstore.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a channel's events from its socket thread to a connection on the loop. A handler with an executor of its own would
 * do the same, but throws when one of the two threads ends before the other.
 *
 * <p>The socket thread reads only as far as the loop permits, so a busy loop accumulates no input.
 */
final class LoopRelay extends ChannelInboundHandlerAdapter implements WriteAssembler.Output {
    /** How much the socket thread is given in advance, so that it does not wait for the loop. */
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 4 << 20);

    private static final int MIN_READ_BYTES = 32 << 10;

    /** More than the headers and tags of a chunk's TLS records. */
    private static final int TLS_OVERHEAD_BYTES = 2 << 10;

    /** What happens to the rest of an incomplete frame. */
    enum FrameMode {
        DELIVER,
        /** The loop needs only the number of its bytes. */
        SKIP,
        /** It stays in the socket until nearly all of it is there. One read then tells the loop. */
        AWAIT
    }

    /**
     * What the loop expects of the input. Offsets count from the start of the stream, and so stay valid while reads are on
     * their way to the loop. They do not count assembled frames.
     *
     * @param limitOffset reading stops once it has passed this
     * @param frameEndOffset the end of an incomplete large frame, or an offset that has been reached
     */
    record ReadWindow(long limitOffset, long frameEndOffset, FrameMode frameMode) {}

    private final FramedConnection connection;
    private final ReceiveThreshold receiveThreshold = new ReceiveThreshold();
    private volatile ReadWindow window = new ReadWindow(MIN_READ_BYTES, 0, FrameMode.DELIVER);
    private final WriteAssembler assembler = new WriteAssembler(this);
    private volatile WriteAssembler.@Nullable Settings assemblySettings;
    private volatile boolean isStopped;
    private volatile long arrivedEndOffset;
    private @Nullable ChannelHandlerContext ownContext;
    private long awaitedEndOffset;
    private boolean isTimeoutCheckScheduled;

    /** Buffers and assembled frames. */
    private List<Object> batch = new ArrayList<>();

    private int skippedByteCount;
    private long receivedOffset;

    LoopRelay(FramedConnection connection) {
        this.connection = connection;
    }

    /** Called on the loop. */
    void setWindow(ChannelHandlerContext context, ReadWindow newWindow) {
        boolean isExtended = newWindow.limitOffset > window.limitOffset;
        window = newWindow;
        if (newWindow.frameMode == FrameMode.AWAIT) {
            connection.loop.submitTask(context.executor(), () -> awaitFrame(context, newWindow.frameEndOffset));
        } else if (isExtended && isStopped) {
            connection.loop.submitTask(context.executor(), () -> applyWindow(context));
        }
    }

    /** Called on the loop. Null stops the assembly of further frames. */
    void setAssemblySettings(WriteAssembler.@Nullable Settings settings) {
        assemblySettings = settings;
    }

    /** Releases an item of a batch. */
    static void releaseItem(Object item) {
        if (item instanceof WriteAssembler.Frame frame) {
            frame.release();
        } else {
            ((ByteBuf) item).release();
        }
    }

    /** Whether a frame that was awaited in the socket has arrived there. */
    boolean hasFrameArrived(long frameEndOffset) {
        return arrivedEndOffset == frameEndOffset;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ownContext = context;
        context.channel().config().setWriteBufferWaterMark(WATER_MARK);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        assembler.abandonAssembly();
        batch.forEach(LoopRelay::releaseItem);
        batch.clear();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        connection.loop.execute(() -> connection.channelActive(context));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        arrivedEndOffset = awaitedEndOffset;
        assembler.addInput((ByteBuf) message, assemblySettings);
        applyWindow(context);
    }

    /** The loop stores this frame while the next one arrives. */
    @Override
    public void addFrame(WriteAssembler.Frame frame) {
        batch.add(frame);
        deliverBatch(Objects.requireNonNull(ownContext));
    }

    @Override
    public void addBytes(ByteBuf bytes) {
        receivedOffset += bytes.readableBytes();
        ReadWindow currentWindow = window;
        if (currentWindow.frameMode == FrameMode.SKIP && receivedOffset <= currentWindow.frameEndOffset) {
            skippedByteCount += bytes.readableBytes();
            bytes.release();
        } else {
            batch.add(bytes);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        updateThreshold(context);
        deliverBatch(context);
        scheduleTimeoutCheck(context);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.loop.execute(() -> connection.channelWritabilityChanged(context));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        deliverBatch(context);
        connection.loop.execute(() -> connection.channelInactive(context));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        deliverBatch(context);
        connection.loop.execute(() -> connection.exceptionCaught(context, cause));
    }

    /** An assembled frame's rest takes one read. Any other is limited, since a paused connection keeps its last buffer. */
    int computeReadBytes(int guessedBytes) {
        int missingBytes = assembler.countMissingBytes();
        return missingBytes > 0
                ? missingBytes + TLS_OVERHEAD_BYTES
                : Math.min(
                        guessedBytes,
                        Math.clamp(window.limitOffset - receivedOffset, MIN_READ_BYTES, Integer.MAX_VALUE));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The loop reports what the task throws.
    private void scheduleTimeoutCheck(ChannelHandlerContext context) {
        if (isTimeoutCheckScheduled || assembler.countMissingBytes() == 0) {
            return;
        }
        isTimeoutCheckScheduled = true;
        Runnable check = () -> {
            isTimeoutCheckScheduled = false;
            assembler.checkTimeout(System.nanoTime());
            applyWindow(context);
            channelReadComplete(context);
        };
        context.executor()
                .schedule(() -> connection.loop.runGuarded(check), WriteAssembler.TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
    }

    /** Runs between two rounds of reads, so the next read is one that the threshold has caused. */
    private void awaitFrame(ChannelHandlerContext context, long frameEndOffset) {
        awaitedEndOffset = frameEndOffset;
        updateThreshold(context);
        applyWindow(context);
    }

    private void updateThreshold(ChannelHandlerContext context) {
        ReadWindow currentWindow = window;
        int missingBytes = (int) Math.max(0, currentWindow.frameEndOffset - receivedOffset);
        if (currentWindow.frameMode == FrameMode.AWAIT) {
            receiveThreshold.awaitAllBytes(context.channel(), missingBytes);
        } else if (assembler.countMissingBytes() > 0) {
            // The assembly's timeout ends the wait for a slow sender.
            receiveThreshold.awaitAllBytes(context.channel(), assembler.countMissingBytes());
        } else {
            receiveThreshold.setMissingBytes(context.channel(), missingBytes);
        }
    }

    private void applyWindow(ChannelHandlerContext context) {
        // Set before the window is read, so that either this thread sees a new window or the loop sees the flag.
        isStopped = true;
        boolean shouldRead = receivedOffset < window.limitOffset
                || assembler.countMissingBytes() > 0
                || awaitedEndOffset > Math.max(arrivedEndOffset, receivedOffset);
        isStopped = !shouldRead;
        context.channel().config().setAutoRead(shouldRead);
    }

    private void deliverBatch(ChannelHandlerContext context) {
        if (batch.isEmpty() && skippedByteCount == 0) {
            return;
        }
        List<Object> items = batch;
        int skippedBytes = skippedByteCount;
        batch = new ArrayList<>();
        skippedByteCount = 0;

        TaskHandoff.submitTask(
                connection.loop.getNettyLoop(),
                () -> connection.receiveBatch(context, skippedBytes, items),
                () -> items.forEach(LoopRelay::releaseItem));
    }
}
