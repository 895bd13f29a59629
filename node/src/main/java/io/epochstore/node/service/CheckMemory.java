package io.epochstore.node.service;

import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.MemoryWait;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the memory of one loop's existence checks, which is several times that of their requests. It has a budget of its own, since a
 * check that waits holds its request. Confined to the loop.
 */
final class CheckMemory {
    /** A digest's entry, the replicas' answers, and its copies in the requests to them. */
    private static final int BYTES_PER_DIGEST = 384;

    /** The limits on connections and calls bound the memory of smaller checks. */
    private static final int MIN_COUNTED_DIGESTS = 16;

    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final MemoryBudget budget;

    CheckMemory(EventLoop loop, long capacityBytes) {
        this.loop = loop;
        budget = new MemoryBudget(capacityBytes);
    }

    /** Starts {@code check} once there is memory, and passes its result or {@code OVERLOADED} to {@code callback}. */
    void runCheck(int digestCount, Consumer<Consumer<ExistenceResult>> check, Consumer<ExistenceResult> callback) {
        if (digestCount < MIN_COUNTED_DIGESTS) {
            check.accept(callback);
            return;
        }
        int byteCount = digestCount * BYTES_PER_DIGEST;
        MemoryAccount account = budget.openAccount(Priority.INTERACTIVE);
        Consumer<ExistenceResult> releasingCallback = result -> {
            account.close();
            callback.accept(result);
        };
        if (account.tryReserve(byteCount)) {
            check.accept(releasingCallback);
            return;
        }
        var _ = new MemoryWait(loop, account, byteCount, loop.readNanos() + TIMEOUT_NANOS, (_, isGranted) -> {
            if (isGranted) {
                check.accept(releasingCallback);
            } else {
                releasingCallback.accept(
                        new Failed(ErrorCode.OVERLOADED, "this node has too many existence checks in progress; retry"));
            }
        });
    }
}
