package io.epochstore.core.admission;

import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Admits the requests of one RPC connection. The transport offers each request's header, in order. Only if the verdict is
 * {@link Verdict#ADMITTED} does it receive and decode the rest, and then starts or refuses the request.
 */
public final class ConnectionAdmission {
    /** Charged for every request, so that the budget bounds the number of small requests too. */
    private static final int REQUEST_OVERHEAD_BYTES = 2048;

    /** Above the mean and below the maximum, which would let a few disk reads block a connection's cached reads. */
    private static final int INLINE_READ_BYTES = Limits.MAX_INLINE_BYTES / 4;

    /** What a connection's control requests may hold even when the budget is exhausted. */
    private static final int GUARANTEED_CONTROL_BYTES = 64 << 10;

    /** A connection whose late requests are this far apart is not the cause of the overload, and loses only first attempts of copies. */
    private static final long QUIET_INTERVAL_NANOS = ServerAdmission.TARGET_DELAY_NANOS / 2;

    /** A copy that is sent within this time of a refused one counts as its retry. */
    private static final long COPY_RETRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The transport's end of the connection. */
    public interface Connection {
        /** Passes an admitted request to the server's handler. */
        void dispatchRequest(long requestId, Request request, long deadlineNanos, Consumer<Response> responder);

        void sendResponse(long requestId, Response response);

        /** Asks for the header that was {@link Verdict#DEFERRED} to be offered again. */
        void resumeInput();
    }

    /** The result of {@link #offerHeader}. */
    public enum Verdict {
        ADMITTED,
        /** The request is answered, and the transport skips its body. */
        REFUSED,
        /** There is no memory for the body yet. The transport reads nothing until {@link Connection#resumeInput}. */
        DEFERRED
    }

    private final ServerAdmission server;
    private final EventLoop loop;
    private final Connection connection;
    private final ConnectionMemory memory;
    private final RequestTiming clientTiming = new RequestTiming();
    private final Set<MemoryWait> waits = new LinkedHashSet<>();
    private long lastExemptSendNanos;
    private long copyRetryEndNanos;
    private int requestCount;
    private boolean isClosed;

    /** False in the loop iteration of the first request. A backlog that is read at once seems to have no age. */
    private boolean isAgeKnown;

    // The request whose header was offered last.
    private RequestClass requestClass = RequestClass.QUERY;
    private int requestBytes;
    private long sendNanos;
    private long deadlineNanos;
    private boolean isDeferred;
    private boolean isBodyReserved;

    public ConnectionAdmission(ServerAdmission server, Connection connection) {
        this.server = server;
        this.connection = connection;
        loop = server.loop;
        memory = new ConnectionMemory(server.budget);
        lastExemptSendNanos = loop.readNanos() - QUIET_INTERVAL_NANOS;
        copyRetryEndNanos = loop.readNanos() - Long.MAX_VALUE / 2;
    }

    /** Whether the budget covers a body of this size while it is received. */
    public static boolean isLargeBody(int bodyBytes) {
        return REQUEST_OVERHEAD_BYTES + bodyBytes > ConnectionMemory.MAX_SMALL_BYTES;
    }

    /**
     * Decides on the next request. The input must not be paused.
     *
     * @param timing from {@link RequestTiming#encodeTiming}
     * @param loopDelayNanos how long input now waits for the server's loop
     * @param nowNanos a time after the header arrived. One reading of the clock serves a whole batch
     */
    public Verdict offerHeader(
            long requestId, RequestClass offeredClass, int bodyBytes, long timing, long loopDelayNanos, long nowNanos) {
        if (!clientTiming.hasSample()) {
            loop.execute(() -> isAgeKnown = true);
        }
        sendNanos = nowNanos - clientTiming.estimateAgeNanos(timing, nowNanos);
        requestClass = offeredClass;
        requestBytes = REQUEST_OVERHEAD_BYTES + bodyBytes;
        deadlineNanos = requestClass == RequestClass.CONTROL
                ? Deadline.NONE
                : sendNanos + RequestTiming.getTimeoutNanos(timing);
        if (Deadline.isExpired(deadlineNanos, nowNanos)) {
            refuseRequest(requestId, server.expiredFailure);
            return Verdict.REFUSED;
        }
        if (isLargeBody(bodyBytes)) {
            return reserveBody();
        }
        if (server.shedder.shouldShed(loopDelayNanos, nowNanos) && !tryExempt(nowNanos)) {
            refuseRequest(requestId, server.delayFailure);
            return Verdict.REFUSED;
        }
        return Verdict.ADMITTED;
    }

    /** Starts the admitted request, now or when there is memory for its response. */
    public void startRequest(long requestId, Request request) {
        if (isBodyReserved && Deadline.isExpired(deadlineNanos, loop.readNanos())) {
            refuseRequest(requestId, server.expiredFailure);
            return;
        }
        int byteCount = isBodyReserved ? requestBytes : requestBytes + estimateResponseBytes(request);
        MemoryAccount account = memory.selectAccount(requestClass, byteCount);
        if (isBodyReserved) {
            isBodyReserved = false;
            memory.recordProgress(byteCount);
        } else if (requestClass == RequestClass.CONTROL && account.getUsedBytes() < GUARANTEED_CONTROL_BYTES) {
            account.charge(byteCount);
        } else if (!account.tryReserve(byteCount)) {
            if (byteCount > ConnectionMemory.MAX_SMALL_BYTES && memory.queryAccount.tryReserve(requestBytes)) {
                queueRead(requestId, request, account, byteCount);
            } else {
                refuseRequest(requestId, server.memoryFailure);
            }
            return;
        }
        dispatchRequest(requestId, request, deadlineNanos, account, byteCount);
    }

    /** Returns when the client sent the request that was offered last, on the loop's clock. */
    public long getSendNanos() {
        return sendNanos;
    }

    /** As {@link #getSendNanos}, but {@link RequestHandler#UNKNOWN_SEND_NANOS} if no earlier request gives a reference for the age. */
    public long getMeasuredSendNanos() {
        return isAgeKnown ? sendNanos : RequestHandler.UNKNOWN_SEND_NANOS;
    }

    /** Answers the offered request without starting it. */
    public void refuseRequest(long requestId, Failure failure) {
        releaseBody();
        connection.sendResponse(requestId, failure);
    }

    /** Told the size of each response that is queued, and the negative size of what is then sent or dropped. */
    public void addUnsentBytes(long byteCountChange) {
        if (byteCountChange > 0) {
            memory.chargeResponse(byteCountChange);
        } else {
            memory.releaseSentBytes(-byteCountChange);
        }
    }

    /** Whether the transport must offer no header: one is deferred, or the client has too many responses to read. */
    public boolean isInputPaused() {
        return isDeferred || (!isBodyReserved && memory.isOutputFull());
    }

    /** Whether the client waits for the server: a request is in progress, or waits for memory. */
    public boolean hasRequests() {
        return requestCount > 0 || !waits.isEmpty();
    }

    /** Called about once a second. Returns whether the connection must be closed, to free memory that others need. */
    public boolean checkStall() {
        return memory.checkStall(isBodyReserved, loop.readNanos());
    }

    /** Drops all that has not started. The requests in progress keep their memory until they are answered. */
    public void close() {
        isClosed = true;
        List.copyOf(waits).reversed().forEach(MemoryWait::cancel);
        releaseBody();
    }

    /** A request that was sent a moment ago is served even by a slow loop, so shedding never reduces goodput to zero. */
    private boolean tryExempt(long nowNanos) {
        if (requestClass == RequestClass.CONTROL
                || requestClass == RequestClass.TRANSFER
                || (isAgeKnown && nowNanos - sendNanos <= ServerAdmission.TARGET_DELAY_NANOS)) {
            return true;
        }
        // Thousands of quiet clients can overload a node too. They repeat only the copies that a write needs. See
        // journal/slow-nodes.md.
        if (requestClass == RequestClass.COPY && sendNanos - copyRetryEndNanos >= 0) {
            copyRetryEndNanos = nowNanos + COPY_RETRY_NANOS;
            return false;
        }
        boolean isQuiet = sendNanos - lastExemptSendNanos >= QUIET_INTERVAL_NANOS;
        if (isQuiet) {
            lastExemptSendNanos = sendNanos;
        }
        return isQuiet;
    }

    /** A large body is reserved as a whole before it is read. Many incomplete frames could otherwise fill the budget. */
    private Verdict reserveBody() {
        MemoryAccount account = memory.selectAccount(requestClass, requestBytes);
        isBodyReserved = isBodyReserved || account.tryReserve(requestBytes);
        if (isBodyReserved) {
            return Verdict.ADMITTED;
        }
        isDeferred = true;
        waits.add(new MemoryWait(loop, account, requestBytes, deadlineNanos, (wait, isGranted) -> {
            waits.remove(wait);
            isDeferred = false;
            isBodyReserved = isGranted;
            if (!isClosed) {
                connection.resumeInput();
            }
        }));
        return Verdict.DEFERRED;
    }

    /**
     * Lets a small request for a large response wait, while the requests behind it proceed. It is shed when half of its
     * remaining time has passed, since the response needs time too.
     */
    private void queueRead(long requestId, Request request, MemoryAccount account, int byteCount) {
        int queuedBytes = requestBytes;
        long readDeadlineNanos = deadlineNanos;
        long shedNanos = deadlineNanos - (deadlineNanos - loop.readNanos()) / 2;
        waits.add(new MemoryWait(loop, account, byteCount, shedNanos, (wait, isGranted) -> {
            waits.remove(wait);
            memory.queryAccount.release(queuedBytes);
            if (isGranted) {
                dispatchRequest(requestId, request, readDeadlineNanos, account, byteCount);
            } else {
                connection.sendResponse(requestId, server.memoryFailure);
            }
        }));
    }

    private void dispatchRequest(
            long requestId, Request request, long requestDeadlineNanos, MemoryAccount account, int byteCount) {
        requestCount++;

        connection.dispatchRequest(requestId, request, requestDeadlineNanos, response -> {
            requestCount--;
            // The response is charged first, so that no waiter is granted the memory that it occupies.
            connection.sendResponse(requestId, response);
            account.release(byteCount);
        });
    }

    private void releaseBody() {
        if (isBodyReserved) {
            isBodyReserved = false;
            memory.selectAccount(requestClass, requestBytes).release(requestBytes);
        }
    }

    private static int estimateResponseBytes(Request request) {
        return switch (request) {
            case BlobRequest.ReadInline _ -> INLINE_READ_BYTES;
            case BlobRequest.Read read -> Math.clamp(read.maxLength(), 0, Limits.CHUNK_BYTES);
            case SyncRequest.FetchBlobs _, BlobRequest.ListBlobs _ -> Limits.CHUNK_BYTES;
            case EntryRequest.LookUpEntry _ -> EntryHeader.MAX_INLINE_BYTES;
            case EntryRequest.ReadEntryChunk _ -> EntryHeader.CHUNK_BYTES;
            default -> 0;
        };
    }
}
