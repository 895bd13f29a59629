package io.epochstore.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The queue on a loop with simulated time, which each request and each refusal consumes. */
class RequestQueueTest {
    private static final long SERVICE_NANOS = 100_000;
    private static final long REFUSAL_NANOS = SERVICE_NANOS / 2;
    private static final int PEAK_RATE = 10_000;

    private final MockTicker ticker = Ticker.newMockTicker();
    private final ManualIoEventLoop loop =
            new ManualIoEventLoop(null, Thread.currentThread(), LocalIoHandler.newFactory(), ticker);
    private final List<Long> startDelays = new ArrayList<>();
    private final List<String> refusalCodes = new ArrayList<>();
    private RequestQueue queue = new RequestQueue(loop, RequestQueue.Policy.SMALL_REQUESTS);
    private int pendingCount;

    private final class TestEntry implements RequestQueue.Entry {
        private final long arrivalNanos = ticker.nanoTime();
        private long timeoutNanos = RequestQueue.MAX_WAIT_NANOS;
        private boolean isInputEnded;

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long getDeadlineNanos() {
            return arrivalNanos + timeoutNanos;
        }

        @Override
        public boolean isInputEnded() {
            return isInputEnded;
        }

        @Override
        public void start() {
            pendingCount--;
            startDelays.add(ticker.nanoTime() - arrivalNanos);
            ticker.advance(SERVICE_NANOS, TimeUnit.NANOSECONDS);
        }

        @Override
        public void refuse(HttpException refusal) {
            pendingCount--;
            refusalCodes.add(refusal.getCode());
            ticker.advance(REFUSAL_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    @Test
    void servesBurstInOrderWithoutRefusal() {
        submitEntries(5000);
        offerLoad(0, Duration.ofSeconds(1));

        assertThat(startDelays).hasSize(5000).isSorted();
        assertThat(refusalCodes).isEmpty();
    }

    @Test
    void keepsGoodputAtThreeTimesThePeakRateAndRecovers() {
        offerLoad(3 * PEAK_RATE, Duration.ofSeconds(2));
        startDelays.clear();
        offerLoad(3 * PEAK_RATE, Duration.ofSeconds(20));

        assertThat(startDelays.stream()
                        .filter(delay -> delay < RequestQueue.TARGET_DELAY_NANOS)
                        .count())
                .isGreaterThan(18L * PEAK_RATE);
        assertThat(refusalCodes).contains("OVERLOADED");
        assertThat(queue.isCongested()).isTrue();

        offerLoad(PEAK_RATE / 2, Duration.ofSeconds(2));
        startDelays.clear();
        refusalCodes.clear();
        offerLoad(PEAK_RATE / 2, Duration.ofSeconds(1));

        assertThat(Collections.max(startDelays)).isZero();
        assertThat(refusalCodes).isEmpty();
        assertThat(queue.isCongested()).isFalse();
    }

    @Test
    void dropsExpiredRequestWithoutStartingIt() {
        submitEntries(1000).getLast().timeoutNanos = 10 * SERVICE_NANOS;
        offerLoad(0, Duration.ofSeconds(1));

        assertThat(startDelays).hasSize(999);
        assertThat(refusalCodes).containsExactly("EXPIRED");
    }

    @Test
    void startsNextTransferWhenOneRespondsOrTheRoundEnds() {
        queue = new RequestQueue(loop, RequestQueue.Policy.TRANSFERS);
        List<TestEntry> entries = submitEntries(200);
        int slotCount = startDelays.size();
        assertThat(slotCount).isLessThan(100);

        queue.releaseSlot(entries.getFirst());
        loop.runNow();
        assertThat(startDelays).hasSize(slotCount + 1);

        offerLoad(0, Duration.ofSeconds(5));
        assertThat(startDelays).hasSize(200);
    }

    @Test
    void dropsLateTransfersWhoseClientsHaveLeft() {
        queue = new RequestQueue(loop, RequestQueue.Policy.TRANSFERS);
        submitEntries(1000).forEach(entry -> entry.isInputEnded = true);
        offerLoad(0, Duration.ofSeconds(2));

        assertThat(pendingCount).isZero();
        assertThat(refusalCodes).hasSizeGreaterThan(900);
    }

    private List<TestEntry> submitEntries(long count) {
        List<TestEntry> entries = new ArrayList<>();
        for (long index = 0; index < count; index++) {
            pendingCount++;
            entries.add(new TestEntry());
            queue.submitRequest(entries.getLast());
        }
        return entries;
    }

    /** Offers requests at {@code ratePerSecond} through a limited number of connections. */
    private void offerLoad(int ratePerSecond, Duration duration) {
        long startNanos = ticker.nanoTime();
        long offeredCount = 0;
        while (ticker.nanoTime() - startNanos < duration.toNanos()) {
            long iterationNanos = ticker.nanoTime();
            long dueCount = (iterationNanos - startNanos) * ratePerSecond / 1_000_000_000;
            submitEntries(Math.min(dueCount - offeredCount, HttpLimits.DEFAULTS.maxConnectionCount() - pendingCount));
            offeredCount = dueCount;
            loop.runNow();
            if (ticker.nanoTime() == iterationNanos) {
                ticker.advance(SERVICE_NANOS, TimeUnit.NANOSECONDS);
            }
        }
    }
}
