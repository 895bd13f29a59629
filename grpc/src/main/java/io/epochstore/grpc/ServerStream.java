package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.runtime.EventLoop;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Error;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP/2 stream of one call, with its flow control. Confined to the connection's loop, unless a method states otherwise. Its
 * {@link GrpcCall} may be on another loop, and no method that a call uses calls back before it returns.
 */
final class ServerStream implements MessageAssembler.Listener {
    private final int id;
    private final GrpcConnection connection;
    private final ConnectionOutput output;
    private final MemoryBudget budget;
    private final MessageAssembler assembler;
    private final Deque<ByteBuf> pendingData = new ArrayDeque<>(2);

    /** Confined to the call's loop. */
    private @Nullable GrpcCall<?> call;

    /** Null while the call is on the connection's loop. */
    private @Nullable EventLoop callLoop;

    /** Null while the call is on the connection's loop. */
    private @Nullable HandoffMemory handoffMemory;

    private Runnable closeListener = () -> {};
    private volatile long receivedBytes;
    private long receiveWindowBytes = GrpcLimits.INITIAL_WINDOW_BYTES;
    private long messageOffset;
    private long sendWindowBytes;
    private int pendingBytes;
    private @Nullable Runnable writtenCallback;
    private @Nullable Status status;
    private boolean hasSentHeaders;
    private boolean isInputEnded;
    private boolean isInputRefused;
    private boolean isReady;
    private boolean isClosed;

    ServerStream(int id, GrpcConnection connection, MemoryBudget budget, long sendWindowBytes) {
        this.id = id;
        this.connection = connection;
        this.budget = budget;
        this.sendWindowBytes = sendWindowBytes;
        output = connection.getOutput();
        assembler = new MessageAssembler(budget, this);
    }

    GrpcConnection getConnection() {
        return connection;
    }

    /** May be called from any thread. */
    long getReceivedBytes() {
        return receivedBytes;
    }

    /** Called on the loop of {@code newCall}. */
    void setCall(GrpcCall<?> newCall) {
        call = newCall;
    }

    /** Charges the {@code byteCount} that the call takes to {@code loop}, or throws {@link StatusRuntimeException}. */
    void reserveMove(EventLoop loop, long byteCount) {
        var memory = new HandoffMemory(budget, connection.getLoop(), loop);
        memory.reserveBytes(byteCount);
        handoffMemory = memory;
    }

    /** Follows {@link #reserveMove}. Runs {@code task}, which calls {@link #setCall}, on {@code loop}, and passes all further events there. */
    void moveCall(EventLoop loop, Runnable task) {
        callLoop = loop;
        loop.execute(task);
        Objects.requireNonNull(handoffMemory).scheduleRelease();
    }

    /** Has {@code listener} run once the connection holds nothing of this stream. */
    void setCloseListener(Runnable listener) {
        closeListener = listener;
    }

    /** Handles a DATA frame, or the end of the input. */
    void readData(ByteBuf data, int paddingBytes, boolean isEndOfStream) {
        receiveWindowBytes -= data.readableBytes() + paddingBytes;
        if (isInputEnded || receiveWindowBytes < 0) {
            reset(isInputEnded ? Http2Error.STREAM_CLOSED : Http2Error.FLOW_CONTROL_ERROR);
            return;
        }
        isInputEnded = isEndOfStream;
        receivedBytes = Math.addExact(receivedBytes, data.readableBytes());
        extendWindow(paddingBytes);
        if (isInputRefused) {
            return;
        }
        try {
            assembler.readData(data, receiveWindowBytes);
            if (isEndOfStream && assembler.isWithinMessage()) {
                throw Status.INTERNAL
                        .withDescription("the request ends within a message")
                        .asRuntimeException();
            } else if (isEndOfStream) {
                notifyCall(GrpcCall::endInput);
            }
        } catch (StatusRuntimeException e) {
            isInputRefused = true;
            notifyCall(failedCall -> failedCall.sendStatus(e.getStatus()));
        }
        if (isInputRefused) {
            assembler.releaseMessage();
        }
    }

    @Override
    public void announceMessage(int byteCount) {
        notifyCall(receiver -> receiver.announceMessage(byteCount));
    }

    @Override
    public void addMessage(byte[] message) {
        HandoffMemory memory = handoffMemory;
        if (memory != null) {
            // The call has reserved whatever it permits beyond the initial window.
            memory.reserveBytes(HandoffMemory.TASK_BYTES
                    + Math.clamp(GrpcLimits.INITIAL_WINDOW_BYTES - messageOffset, 0, message.length));
        }
        messageOffset += message.length;
        notifyCall(receiver -> receiver.addMessage(message));
        if (memory != null) {
            memory.scheduleRelease();
        }
    }

    /** Lets the client send {@code byteCount} more. */
    void extendWindow(int byteCount) {
        if (byteCount > 0 && !isInputEnded && !isClosed) {
            receiveWindowBytes += byteCount;
            output.writeFrames().writeWindowUpdate(id, byteCount);
        }
    }

    /** Applies a change of the client's window, which may also be 0 after one of the connection's. */
    void addSendWindow(long byteCountChange) {
        sendWindowBytes += byteCountChange;
        if (sendWindowBytes > Integer.MAX_VALUE) {
            reset(Http2Error.FLOW_CONTROL_ERROR);
        } else if (getSendableBytes() > 0) {
            markReady();
        }
    }

    /** Sends and releases {@code data}, which continues the responses. */
    void sendData(ByteBuf data) {
        if (isClosed) {
            data.release();
        } else {
            pendingData.addLast(data);
            pendingBytes += data.readableBytes();
            markReady();
        }
    }

    /** Runs {@code callback} on the call's loop once the socket has taken all data so far. If the stream closes first, it may not run. */
    void awaitWritten(Runnable callback) {
        writtenCallback = callback;
        markReady();
    }

    /** Ends the stream after its data. */
    void sendStatus(Status finalStatus) {
        status = finalStatus;
        isInputRefused = true;
        markReady();
    }

    int getPendingBytes() {
        return pendingBytes;
    }

    int getSendableBytes() {
        return Math.clamp(Math.min(sendWindowBytes, output.getWindowBytes()), 0, pendingBytes);
    }

    /** Writes the frames that flow control permits, with up to {@code maxBytes} of data. Returns whether it permits more. */
    boolean writeFrames(FrameWriter frames, int maxBytes) {
        if (!hasSentHeaders && pendingBytes > 0) {
            hasSentHeaders = true;
            frames.writeHeaders(id, GrpcHeaders.RESPONSE_HEADERS, false);
        }
        writeData(frames, Math.min(maxBytes, getSendableBytes()));
        isReady = getSendableBytes() > 0;
        if (pendingBytes > 0) {
            return isReady;
        }
        Runnable callback = writtenCallback;
        writtenCallback = null;
        if (callback != null) {
            output.awaitBatch(() -> notifyCall(_ -> callback.run()));
        }
        if (status != null) {
            frames.writeHeaders(id, GrpcHeaders.createTrailers(status, hasSentHeaders), true);
            if (!isInputEnded) {
                frames.writeReset(id, Http2Error.NO_ERROR);
            }
            releaseBuffers();
            output.awaitBatch(this::notifyClose);
        }
        return false;
    }

    void reset(Http2Error error) {
        output.writeFrames().writeReset(id, error);
        close();
    }

    /** Ends the stream without a frame, and cancels its call. */
    void close() {
        if (!isClosed) {
            if (isReady) {
                output.removeStream(this);
            }
            releaseBuffers();
            notifyClose();
        }
    }

    private void writeData(FrameWriter frames, int byteCount) {
        pendingBytes -= byteCount;
        sendWindowBytes -= byteCount;
        output.addWindowBytes(-byteCount);
        for (int offset = 0; offset < byteCount; offset += output.getMaxFrameBytes()) {
            int missingBytes = Math.min(byteCount - offset, output.getMaxFrameBytes());
            ByteBuf frame = frames.beginData(id, missingBytes);
            while (missingBytes > 0) {
                ByteBuf data = pendingData.getFirst();
                int partBytes = Math.min(missingBytes, data.readableBytes());
                frame.writeBytes(data, partBytes);
                missingBytes -= partBytes;
                if (!data.isReadable()) {
                    pendingData.removeFirst().release();
                }
            }
        }
    }

    private void markReady() {
        if (!isReady && !isClosed) {
            isReady = true;
            output.addStream(this);
        }
    }

    private void releaseBuffers() {
        isClosed = true;
        connection.removeStream(id);
        assembler.releaseMessage();
        pendingData.forEach(ByteBuf::release);
        pendingData.clear();
        pendingBytes = 0;
    }

    private void notifyClose() {
        notifyCall(GrpcCall::handleClose);
        if (handoffMemory != null) {
            handoffMemory.close();
        }
        closeListener.run();
    }

    private void notifyCall(Consumer<GrpcCall<?>> event) {
        if (callLoop == null) {
            event.accept(Objects.requireNonNull(call));
        } else {
            callLoop.execute(() -> event.accept(Objects.requireNonNull(call)));
        }
    }
}
