package io.epochstore.core.admission;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** What the connections of one RPC server share: the memory budget and the load shedder. */
public final class ServerAdmission {
    public static final long DEFAULT_MEMORY_BYTES = 128 << 20;

    /** Just below the latency at which the Java client's congestion windows shrink by themselves. */
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long SHEDDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    final EventLoop loop;
    final MemoryBudget budget;
    final LoadShedder shedder = new LoadShedder(TARGET_DELAY_NANOS, SHEDDING_INTERVAL_NANOS);

    // Created once, since a refusal must cost less than the request.
    final Failure expiredFailure;
    final Failure delayFailure;
    final Failure memoryFailure;

    public ServerAdmission(EventLoop loop, String serverName, long memoryBytes) {
        this.loop = loop;
        budget = new MemoryBudget(memoryBytes);
        expiredFailure = new Failure(ErrorCode.EXPIRED, "the request expired before it was started");
        delayFailure = new Failure(ErrorCode.OVERLOADED, serverName + " has too much queueing delay");
        memoryFailure = new Failure(ErrorCode.OVERLOADED, serverName + " has too many requests in progress");
    }

    /** Whether a request waits for memory, or slow clients hold some. Connections then read no more than they must. */
    public boolean isMemoryScarce() {
        return budget.hasWaiters() || budget.getPool(Priority.SLOW).getUsedBytes() > 0;
    }
}
