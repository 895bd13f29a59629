package io.epochstore.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.security.Role;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class CallAdmissionTest {
    /** All calls are in one iteration of the loop, so a slow machine can only add to their delay. */
    @Test
    void refusesDelayedCallOnlyIfManyCallsAreOpen() {
        List<Status> refusals = new ArrayList<>();
        try (var loop = new NettyEventLoop("server", Throwable::printStackTrace)) {
            var admission = new CallAdmission(loop, new MemoryBudget(16 << 20), null);
            Runnable offerCalls = () -> {
                refusals.add(admission.findRefusal(new Metadata(), Role.READ, 0));
                blockThread(250);
                refusals.add(admission.findRefusal(new Metadata(), Role.READ, 1));
                blockThread(550);
                for (int openCallCount : List.of(2, 63, 64)) {
                    refusals.add(admission.findRefusal(new Metadata(), Role.READ, openCallCount));
                }
            };
            CompletableFuture.runAsync(offerCalls, loop).join();
        }

        assertThat(refusals).containsExactly(null, null, null, null, CallAdmission.DELAYED);
    }

    private static void blockThread(long durationMillis) {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
        while (System.nanoTime() - endNanos < 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }
}
