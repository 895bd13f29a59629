package io.epochstore.client.routing;

import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A token bucket for one kind of request that a client adds when nodes are slow. Its rate follows the client's own, so that
 * many clients with few operations add about as little as a few with many. See {@code journal/scale.md}.
 */
public final class RequestBudget {
    private final EventLoop loop;
    private final LongSupplier startedOperationCount;
    private final int maxTokenCount;
    private final double tokensPerNano;
    private final double tokensPerOperation;
    private double tokenCount;
    private long refillNanos;
    private long refillOperationCount;

    RequestBudget(
            EventLoop loop,
            LongSupplier startedOperationCount,
            int maxTokenCount,
            double tokensPerSecond,
            double tokensPerOperation) {
        this.loop = loop;
        this.startedOperationCount = startedOperationCount;
        this.maxTokenCount = maxTokenCount;
        this.tokensPerOperation = tokensPerOperation;
        tokensPerNano = tokensPerSecond / TimeUnit.SECONDS.toNanos(1);
        tokenCount = maxTokenCount;
        refillNanos = loop.readNanos();
    }

    /** Returns whether the budget has a token, and takes it if so. */
    public boolean tryAcquireToken() {
        long elapsedNanos = loop.readNanos() - refillNanos;
        long operationCount = startedOperationCount.getAsLong() - refillOperationCount;
        refillNanos += elapsedNanos;
        refillOperationCount += operationCount;
        tokenCount = Math.min(
                tokenCount + elapsedNanos * tokensPerNano + operationCount * tokensPerOperation, maxTokenCount);
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
