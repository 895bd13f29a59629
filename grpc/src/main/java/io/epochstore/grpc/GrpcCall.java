package io.epochstore.grpc;

import io.epochstore.core.Payload;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.net.security.Grant;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One admitted call, with responses of type {@code R}. Confined to its connection's loop. Once the call has ended, whether by
 * a status or by the client, its methods send nothing and run no callback.
 */
public final class GrpcCall<R> {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcCall.class);

    private final EventLoop loop;
    private final ServerCall<?, R> call;
    private final StreamOutput output;
    private final Grant grant;
    private final @Nullable Deadline deadline = Context.current().getDeadline();
    private final CallMemory memory;
    private final CallMeter meter;
    private final Consumer<Status.Code> statusListener;
    private Runnable endListener = () -> {};
    private @Nullable Runnable writableCallback;
    private MemoryAccount.@Nullable Waiter memoryWaiter;
    private boolean isWritingContent;
    private boolean isAwaitingInput;
    private boolean isInputEnded;
    private boolean hasSentHeaders;
    private boolean isEnded;
    private long lastProgressNanos;
    private long bytesSinceProgress;

    GrpcCall(
            EventLoop loop,
            ServerCall<?, R> call,
            StreamOutput output,
            Grant grant,
            CallMemory memory,
            CallMeter meter,
            Consumer<Status.Code> statusListener) {
        this.loop = loop;
        this.call = call;
        this.output = output;
        this.grant = grant;
        this.memory = memory;
        this.meter = meter;
        this.statusListener = statusListener;
    }

    /** Returns what the caller's token permitted when the call began. */
    public Grant getGrant() {
        return grant;
    }

    public CallMeter getMeter() {
        return meter;
    }

    public boolean isEnded() {
        return isEnded;
    }

    /** Returns the time until the client's deadline, {@code defaultNanos} if it has none, or 0 once the call has ended. */
    public long getRemainingNanos(long defaultNanos) {
        if (isEnded) {
            return 0;
        }
        return deadline == null ? defaultNanos : deadline.timeRemaining(TimeUnit.NANOSECONDS);
    }

    /** Has {@code listener} run when the call ends, in any way. */
    public void setEndListener(Runnable listener) {
        endListener = listener;
    }

    /** Asks for the next request message, which may be delivered before this returns. The earlier ones must not be in use. */
    public void requestMessage() {
        if (!isEnded) {
            memory.releaseMessages();
            requestAdditionalMessage();
        }
    }

    /** As {@link #requestMessage}, while the earlier messages stay in use. */
    public void requestAdditionalMessage() {
        isAwaitingInput = !isInputEnded;
        call.request(1);
    }

    /** Reserves what the client may send while no message is requested, up to {@code maxBytes}, or throws. */
    public void reserveInputWindow(long maxBytes) {
        if (!memory.tryReserveInput(Math.min(maxBytes, GrpcLimits.WINDOW_BYTES))) {
            throw CallAdmission.OUT_OF_MEMORY.asRuntimeException();
        }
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
            sendHeaders();
            call.sendMessage(message);
        }
    }

    /**
     * Sends {@code content} without a copy, in responses whose only field is {@code fieldNumber}. A streaming call uses either this
     * or {@link #sendMessage}, since the two are not ordered.
     *
     * @param content borrowed, and not empty. Its buffers stay in use, and the caller must account for them, until {@code onWritten} runs
     * @param onWritten runs guarded, once the socket has taken the content
     */
    public void sendContent(int fieldNumber, Payload content, Runnable onWritten) {
        if (isEnded) {
            return;
        }
        sendHeaders();
        lastProgressNanos = loop.readNanos();
        isWritingContent = true;
        output.writeContent(fieldNumber, content.toRetainedBuffer(), () -> {
            isWritingContent = false;
            runGuarded(onWritten);
        });
    }

    /** Runs {@code callback}, guarded and possibly before this returns, once the responses have nearly all been written. */
    public void awaitWritable(Runnable callback) {
        lastProgressNanos = loop.readNanos();
        writableCallback = callback;
        notifyIfWritable();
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
            call.close(status, new Metadata());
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
            LOG.error("call failed: method={}", call.getMethodDescriptor().getFullMethodName(), e);
            sendStatus(Status.INTERNAL.withDescription("internal error; see the node's log"));
        }
    }

    /** Asks for the first message. */
    void startReceiving() {
        lastProgressNanos = loop.readNanos();
        requestAdditionalMessage();
    }

    /** Returns the transport's listener. {@code onClosed} runs once the transport holds nothing of the call. */
    <Q> ServerCall.Listener<byte[]> createListener(
            RequestParser<Q> parser, RequestListener<Q> listener, Runnable onClosed) {
        return new ServerCall.Listener<>() {
            @Override
            public void onMessage(byte[] message) {
                isAwaitingInput = false;
                memory.deliverMessage(message.length);
                runGuarded(() -> listener.handleMessage(parser.parseRequest(message, memory)));
            }

            @Override
            public void onHalfClose() {
                isAwaitingInput = false;
                isInputEnded = true;
                runGuarded(listener::handleEndOfInput);
            }

            @Override
            public void onReady() {
                notifyIfWritable();
            }

            @Override
            public void onCancel() {
                onComplete();
            }

            @Override
            public void onComplete() {
                if (!isEnded) {
                    endCall(Status.Code.CANCELLED);
                }
                memory.release();
                onClosed.run();
            }
        };
    }

    /**
     * Fails the call if it has waited too long for input or memory. Returns true if the client has read no output for {@code
     * timeout}. A status would wait behind that output, so only closing the connection helps.
     */
    boolean checkTimeout(Duration timeout) {
        long elapsedNanos = loop.readNanos() - lastProgressNanos;
        if (isEnded || writableCallback != null || isWritingContent) {
            return elapsedNanos >= timeout.toNanos();
        }
        if (memoryWaiter != null) {
            if (elapsedNanos >= GrpcLimits.MEMORY_TIMEOUT.toNanos()) {
                sendStatus(CallAdmission.OUT_OF_MEMORY);
            }
        } else if (!isAwaitingInput) {
            lastProgressNanos = loop.readNanos();
        } else if (elapsedNanos >= timeout.toNanos()) {
            sendStatus(Status.DEADLINE_EXCEEDED.withDescription("less than %d bytes of the request arrived in %d ms"
                    .formatted(GrpcLimits.MIN_PROGRESS_BYTES, timeout.toMillis())));
        }
        return false;
    }

    /** Whether the call holds memory of large transfers, such as a zstd window, while it waits for its client's input. */
    boolean holdsBulkMemoryForInput() {
        return isAwaitingInput && !isEnded && writableCallback == null && memory.holdsBulkMemory();
    }

    /** See {@link FrameSplitter.DataListener}. */
    void recordInput(int byteCount, int memoryBytes) {
        bytesSinceProgress += byteCount;
        if (bytesSinceProgress >= GrpcLimits.MIN_PROGRESS_BYTES && !isEnded) {
            bytesSinceProgress = 0;
            lastProgressNanos = loop.readNanos();
        }
        if (!memory.addFrame(byteCount, memoryBytes)) {
            // This runs inside the transport's parser.
            loop.execute(() -> sendStatus(CallAdmission.OUT_OF_MEMORY));
        }
    }

    private void sendHeaders() {
        if (!hasSentHeaders) {
            hasSentHeaders = true;
            call.sendHeaders(new Metadata());
        }
    }

    private void notifyIfWritable() {
        Runnable callback = writableCallback;
        if (callback != null && !isEnded && call.isReady()) {
            writableCallback = null;
            runGuarded(callback);
        }
    }

    private void endCall(Status.Code code) {
        isEnded = true;
        lastProgressNanos = loop.readNanos();
        if (memoryWaiter != null) {
            memoryWaiter.cancel();
        }
        statusListener.accept(code);
        endListener.run();
    }
}
