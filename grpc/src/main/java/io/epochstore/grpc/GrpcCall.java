package io.epochstore.grpc;

import com.google.protobuf.MessageLite;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.net.security.Grant;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One admitted call, with responses of type {@code R}. Confined to its handler's loop. Once the call has ended, whether by
 * a status, by the client or by a move, its methods send nothing and run no callback.
 */
public final class GrpcCall<R> {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcCall.class);

    /** What stays the same when a call moves to another loop. */
    record Context(
            String path,
            ServerStream stream,
            CallInput input,
            Grant grant,
            CallMeter meter,
            long startNanos,
            long timeoutNanos) {}

    private final CallDispatcher dispatcher;
    private final EventLoop loop;
    private final Context context;
    private final ServerStream stream;
    private final CallInput input;
    private final CallMemory memory;
    private final String methodName;
    private @Nullable RequestListener<byte[]> listener;
    private Runnable endListener = () -> {};
    private MemoryAccount.@Nullable Waiter memoryWaiter;

    /** Kept for {@link #moveToBulkLoop} while it is the only delivered message, and in use. */
    private byte @Nullable [] firstMessage;

    private long unwrittenBytes;
    private boolean isAwaitingOutput;
    private boolean isAwaitingInput;
    private boolean isInputEndDelivered;
    private boolean isDelivering;
    private boolean isEnded;
    private long lastProgressNanos;
    private long receivedBytesAtProgress;

    GrpcCall(CallDispatcher dispatcher, Context context, CallMemory memory, String methodName) {
        this.dispatcher = dispatcher;
        this.context = context;
        this.memory = memory;
        this.methodName = methodName;
        loop = dispatcher.getLoop();
        stream = context.stream();
        input = context.input();
    }

    /** Returns what the caller's token permitted when the call began. */
    public Grant getGrant() {
        return context.grant();
    }

    public CallMeter getMeter() {
        return context.meter();
    }

    public boolean isEnded() {
        return isEnded;
    }

    /** Returns the time until the client's deadline, {@code defaultNanos} if it has none, or 0 once the call has ended. */
    public long getRemainingNanos(long defaultNanos) {
        if (isEnded) {
            return 0;
        }
        return context.timeoutNanos() == GrpcHeaders.NO_TIMEOUT
                ? defaultNanos
                : context.timeoutNanos() - (loop.readNanos() - context.startNanos());
    }

    /** Has {@code action} run when the call ends, in any way. */
    public void setEndListener(Runnable action) {
        endListener = action;
    }

    /**
     * Declares this call a large one, whose work must not delay small requests. Called before its first response, and before it releases
     * its first message or gets a second.
     *
     * @return true if the handler must stop, since this call has ended and a bulk loop's handler gets its messages; false if this is a bulk
     *     loop already, or the server has none
     * @throws StatusRuntimeException if the calls that wait for the bulk loops hold too much memory
     */
    public boolean moveToBulkLoop() {
        if (isEnded) {
            return true;
        }
        CallDispatcher target = dispatcher.findBulkDispatcher();
        if (target == null) {
            return false;
        }
        if (!input.isAtStart()) {
            input.restoreFirstMessage(Objects.requireNonNull(firstMessage));
        }
        stream.reserveMove(target.getLoop(), CallMemory.CALL_BYTES + input.getQueuedBytes());
        stopWork();
        handleClose();
        target.adoptCall(context);
        return true;
    }

    /** Asks for the next request message, which may be delivered before this returns. The earlier ones must not be in use. */
    public void requestMessage() {
        if (!isEnded) {
            firstMessage = null;
            memory.releaseMessages();
            requestAdditionalMessage();
        }
    }

    /** As {@link #requestMessage}, while the earlier messages stay in use. */
    public void requestAdditionalMessage() {
        isAwaitingInput = !isInputEndDelivered;
        deliverInput();
    }

    /** Reserves what the client may send while no message is requested, up to {@code maxBytes}, or throws. */
    public void reserveInputWindow(long maxBytes) {
        input.setReservedWindowBytes((int) Math.min(maxBytes, GrpcLimits.WINDOW_BYTES));
        updateWindow();
    }

    /**
     * Runs {@code onReserved}, guarded and in a task of its own, once {@code byteCount} is reserved. The memory is held until the
     * transport has written the last response. One reservation may wait at a time.
     */
    public void reserveMemory(long byteCount, Runnable onReserved) {
        lastProgressNanos = loop.readNanos();
        memoryWaiter = memory.reserveWork(
                byteCount,
                () -> loop.execute(() -> {
                    memoryWaiter = null;
                    // Flow control has blocked the client during the wait.
                    lastProgressNanos = loop.readNanos();
                    runGuarded(onReserved);
                }));
    }

    /** As {@link #reserveMemory}, for a response that exists already and so must not wait. Throws if the memory is in use. */
    public void reserveMemoryNow(long byteCount) {
        if (!memory.tryReserveWork(byteCount)) {
            throw CallAdmission.OUT_OF_MEMORY.asRuntimeException();
        }
    }

    /** Returns a part of what {@link #reserveMemory} has reserved. */
    public void releaseMemory(long byteCount) {
        memory.releaseWork(byteCount);
    }

    /** Keeps the call's memory reserved until the result has run once, for work that continues if the client cancels. */
    public Runnable retainMemory() {
        memory.retain();
        return memory::release;
    }

    /** Sends one response. It is copied before this returns. */
    public void sendMessage(R message) {
        if (!isEnded) {
            ByteBuf encoded = ResponseEncoder.encodeMessage((MessageLite) message);
            unwrittenBytes += encoded.readableBytes();
            memory.addResponse(encoded.readableBytes());
            runOnStream(() -> stream.sendData(encoded));
        }
    }

    /**
     * Sends {@code content} without a copy, in responses whose only field is {@code fieldNumber}.
     *
     * @param content borrowed. Its buffers stay in use, and the caller must account for them, until {@code onWritten} runs
     * @param onWritten runs guarded, once the socket has taken the content
     */
    public void sendContent(int fieldNumber, Payload content, Runnable onWritten) {
        if (!isEnded) {
            List<ByteBuf> parts = ResponseEncoder.encodeContent(fieldNumber, content.toRetainedBuffer());
            awaitOutput(parts, onWritten);
        }
    }

    /** Runs {@code callback}, guarded and possibly before this returns, once the responses have nearly all been written. */
    public void awaitWritable(Runnable callback) {
        if (unwrittenBytes <= Limits.MAX_INLINE_BYTES / 2) {
            runGuarded(callback);
        } else if (!isEnded) {
            awaitOutput(List.of(), callback);
        }
    }

    /** Sends the last response and the status OK. */
    public void sendResponse(R message) {
        sendMessage(message);
        sendStatus(Status.OK);
    }

    /** Ends the call. */
    public void sendStatus(Status status) {
        if (!isEnded) {
            endCall(status.getCode());
            runOnStream(() -> stream.sendStatus(status));
        }
    }

    /** Runs {@code task} unless the call has ended. An exception fails the call, with its status if it has one. */
    public void runGuarded(Runnable task) {
        if (isEnded) {
            return;
        }
        try {
            task.run();
        } catch (StatusRuntimeException e) {
            sendStatus(e.getStatus());
        } catch (RuntimeException | LinkageError e) {
            LOG.error("call failed: method={}", methodName, e);
            sendStatus(Status.INTERNAL.withDescription("internal error; see the node's log"));
        }
    }

    /** Passes the input to {@code receiver}, beginning with the first message. */
    void startReceiving(RequestListener<byte[]> receiver) {
        listener = receiver;
        lastProgressNanos = loop.readNanos();
        requestAdditionalMessage();
    }

    /** See {@link MessageAssembler.Listener#announceMessage}. */
    void announceMessage(int byteCount) {
        if (!isEnded) {
            input.announceMessage(byteCount);
            deliverInput();
        }
    }

    void addMessage(byte[] message) {
        if (!isEnded) {
            input.addMessage(message);
            deliverInput();
        }
    }

    void endInput() {
        if (!isEnded) {
            input.markEnded();
            deliverInput();
        }
    }

    /** Called once the transport holds nothing of the call. */
    void handleClose() {
        if (!isEnded) {
            endCall(Status.Code.CANCELLED);
        }
        memory.release();
        dispatcher.removeCall(this);
    }

    /** Fails the call if its deadline has passed, or it has waited too long for input or memory. A status would wait behind unread output, so that closes the connection. */
    void checkTimeout(Duration timeout) {
        long receivedBytes = stream.getReceivedBytes();
        if (!isEnded && receivedBytes - receivedBytesAtProgress >= GrpcLimits.MIN_PROGRESS_BYTES) {
            receivedBytesAtProgress = receivedBytes;
            lastProgressNanos = loop.readNanos();
        }
        long elapsedNanos = loop.readNanos() - lastProgressNanos;
        if (isEnded || isAwaitingOutput) {
            if (elapsedNanos >= timeout.toNanos()) {
                runOnStream(stream.getConnection()::abort);
            }
        } else if (getRemainingNanos(Long.MAX_VALUE) <= 0) {
            sendStatus(Status.DEADLINE_EXCEEDED.withDescription("the call's deadline has passed"));
        } else if (memoryWaiter != null) {
            if (elapsedNanos >= GrpcLimits.MEMORY_TIMEOUT.toNanos()) {
                sendStatus(CallAdmission.OUT_OF_MEMORY);
            }
        } else if (!isAwaitingInput) {
            lastProgressNanos = loop.readNanos();
        } else if (elapsedNanos >= timeout.toNanos()) {
            sendStatus(Status.DEADLINE_EXCEEDED.withDescription("less than %d bytes of the request arrived in %d ms"
                    .formatted(GrpcLimits.MIN_PROGRESS_BYTES, timeout.toMillis())));
        }
    }

    /** Whether the call holds memory of large transfers, such as a zstd window, while it waits for its client's input. */
    boolean holdsBulkMemoryForInput() {
        return isAwaitingInput && !isEnded && !isAwaitingOutput && memory.holdsBulkMemory();
    }

    /** A listener requests further messages, so only the outermost call delivers. */
    private void deliverInput() {
        if (!isDelivering) {
            isDelivering = true;
            runGuarded(this::runDeliveries);
            isDelivering = false;
        }
    }

    private void runDeliveries() {
        while (isAwaitingInput && !input.isEmpty()) {
            boolean isFirst = input.isAtStart();
            byte[] message = input.removeMessage();
            firstMessage = isFirst ? message : null;
            isAwaitingInput = false;
            memory.deliverMessage(message.length, input.getMemoryBytes());
            Objects.requireNonNull(listener).handleMessage(message);
            if (isEnded) {
                return;
            }
        }
        if (listener != null && input.isEmpty() && input.isEnded() && !isInputEndDelivered) {
            isInputEndDelivered = true;
            isAwaitingInput = false;
            listener.handleEndOfInput();
            return;
        }
        int announcedBytes = isAwaitingInput ? input.getUnacceptedBytes() : 0;
        if (announcedBytes > GrpcLimits.MAX_SMALL_CALL_BYTES && input.isAtStart() && moveToBulkLoop()) {
            return;
        }
        if (announcedBytes > 0) {
            input.acceptAnnouncement();
        }
        updateWindow();
    }

    private void updateWindow() {
        if (!memory.setInputBytes(input.getMemoryBytes())) {
            throw CallAdmission.OUT_OF_MEMORY.asRuntimeException();
        }
        int increment = input.takeWindowIncrement();
        if (increment > 0) {
            runOnStream(() -> stream.extendWindow(increment));
        }
    }

    private void awaitOutput(List<ByteBuf> parts, Runnable onWritten) {
        lastProgressNanos = loop.readNanos();
        isAwaitingOutput = true;
        runOnStream(() -> {
            parts.forEach(stream::sendData);
            stream.awaitWritten(() -> runGuarded(() -> {
                isAwaitingOutput = false;
                unwrittenBytes = 0;
                memory.releaseResponses();
                onWritten.run();
            }));
        });
    }

    private void runOnStream(Runnable task) {
        EventLoop streamLoop = stream.getConnection().getLoop();
        if (streamLoop.equals(loop)) {
            task.run();
        } else {
            streamLoop.execute(task);
        }
    }

    private void endCall(Status.Code code) {
        dispatcher.recordEnd(methodName, context.meter(), code);
        stopWork();
    }

    private void stopWork() {
        isEnded = true;
        lastProgressNanos = loop.readNanos();
        if (memoryWaiter != null) {
            memoryWaiter.cancel();
        }
        endListener.run();
    }
}
