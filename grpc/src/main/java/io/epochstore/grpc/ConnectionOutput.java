package io.epochstore.grpc;

import io.epochstore.net.BulkFlush;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's frames in batches: those of one iteration of the loop, up to {@link #BATCH_BYTES}. The next batch is formed once
 * the socket has taken the last. Confined to the loop. See {@code journal/grpc-transport.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class ConnectionOutput {
    /** What is encrypted and sent at a time. It stays in the CPU's cache between the two, and delays the loop's small requests by about 0.2 ms. */
    static final int BATCH_BYTES = 256 << 10;

    /** A stream's share of a batch while others wait. */
    static final int TURN_BYTES = 64 << 10;

    /** Covers the headers of a stream's frames and its trailers, unless those describe an error. */
    private static final int STREAM_OVERHEAD_BYTES = 256;

    private final Channel channel;
    private final @Nullable SslHandler sslHandler;
    private final FrameWriter frames;
    private final Runnable onBatchWritten;
    private final Runnable flushTask = this::writeBatch;
    private final Deque<ServerStream> readyStreams = new ArrayDeque<>();
    private final List<Runnable> batchCallbacks = new ArrayList<>();
    private long windowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int maxFrameBytes = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
    private int blockedControlBytes;
    private boolean isBlocked;
    private boolean isFlushScheduled;

    ConnectionOutput(Channel channel, Runnable onBatchWritten) {
        this.channel = channel;
        this.onBatchWritten = onBatchWritten;
        sslHandler = channel.pipeline().get(SslHandler.class);
        frames = new FrameWriter(channel.alloc());
    }

    /** Returns the writer of the next batch, and has that batch sent. */
    FrameWriter writeFrames() {
        scheduleFlush();
        return frames;
    }

    /** Returns the size of the unsent frames for which no call accounts. */
    int getControlBytes() {
        return blockedControlBytes + frames.getByteCount();
    }

    /** As {@link #getControlBytes}, but 0 while the frames wait only for the end of the loop's iteration. */
    int getBlockedControlBytes() {
        return isBlocked ? getControlBytes() : 0;
    }

    /** Whether the socket has taken all frames. */
    boolean isIdle() {
        return !isBlocked && frames.getByteCount() == 0 && readyStreams.isEmpty();
    }

    long getWindowBytes() {
        return windowBytes;
    }

    void addWindowBytes(int byteCountChange) {
        windowBytes += byteCountChange;
    }

    int getMaxFrameBytes() {
        return maxFrameBytes;
    }

    void setMaxFrameBytes(int byteCount) {
        maxFrameBytes = byteCount;
    }

    /** Has {@link ServerStream#writeFrames} called. A small response goes before the large ones. */
    void addStream(ServerStream stream) {
        if (stream.getPendingBytes() <= TURN_BYTES) {
            readyStreams.addFirst(stream);
        } else {
            readyStreams.addLast(stream);
        }
        scheduleFlush();
    }

    void removeStream(ServerStream stream) {
        readyStreams.remove(stream);
    }

    /** Runs {@code callback} once the socket has taken the batch that is being formed, or the connection has closed. */
    void awaitBatch(Runnable callback) {
        batchCallbacks.add(callback);
    }

    /** Sends the next batch now, unless the socket has yet to take the last. */
    void writeBatch() {
        isFlushScheduled = false;
        if (isBlocked || !channel.isOpen()) {
            return;
        }
        int controlBytes = frames.getByteCount();
        fillBatch();
        ByteBuf batch = frames.takeFrames();
        if (batch == null) {
            finishBatch();
            return;
        }
        ChannelFuture write = channel.write(batch);
        BulkFlush.flushWrites(channel, sslHandler);
        isBlocked = true;
        blockedControlBytes = controlBytes;
        write.addListener(_ -> {
            if (!write.isSuccess()) {
                channel.close();
            }
            finishBatch();
        });
    }

    void releaseBuffers() {
        frames.releaseBuffers();
    }

    private void fillBatch() {
        long expectedBytes = 0;
        for (ServerStream stream : readyStreams) {
            expectedBytes += stream.getSendableBytes() + STREAM_OVERHEAD_BYTES;
        }
        if (expectedBytes > STREAM_OVERHEAD_BYTES) {
            frames.reserveSpace(
                    (int) Math.min(expectedBytes + expectedBytes / 1024, BATCH_BYTES + STREAM_OVERHEAD_BYTES));
        }
        while (!readyStreams.isEmpty() && frames.getByteCount() < BATCH_BYTES) {
            ServerStream stream = readyStreams.removeFirst();
            int spaceBytes = BATCH_BYTES - frames.getByteCount();
            if (stream.writeFrames(frames, readyStreams.isEmpty() ? spaceBytes : Math.min(spaceBytes, TURN_BYTES))) {
                readyStreams.addLast(stream);
            }
        }
    }

    private void finishBatch() {
        isBlocked = false;
        blockedControlBytes = 0;
        if (!isIdle() && !isFlushScheduled && channel.isOpen()) {
            isFlushScheduled = true;
            // Unlike a plain task, a timer without delay lets the loop read its sockets between two batches.
            channel.eventLoop().schedule(flushTask, 0, TimeUnit.NANOSECONDS);
        }
        // Callbacks only schedule further output, so none is added meanwhile.
        batchCallbacks.forEach(Runnable::run);
        batchCallbacks.clear();
        onBatchWritten.run();
    }

    void scheduleFlush() {
        if (!isFlushScheduled && !isBlocked) {
            isFlushScheduled = true;
            channel.eventLoop().execute(flushTask);
        }
    }
}
