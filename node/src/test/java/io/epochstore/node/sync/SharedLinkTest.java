package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.membership.LocalView;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fetches of 1 MiB through one first-in, first-out link, which clients load at a constant rate. */
class SharedLinkTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final int CHUNK_BYTES = 1 << 20;

    private final Scheduler simulation = new Scheduler(1);
    private final EventLoop loop = simulation.createLoop();
    private final RepairThrottle throttle = new RepairThrottle(loop, new LocalView(loop));
    private final TransferScheduler transfers = new TransferScheduler(loop, throttle);
    private final List<Long> clientDelaysNanos = new ArrayList<>();
    private double linkBytesPerNano;
    private long linkIdleNanos = loop.readNanos();
    private long fetchedBytes;

    @ParameterizedTest(name = "linkMegabytesPerSecond={0}, clientShare={1}")
    @CsvSource({"125, 0", "125, 0.5", "125, 0.8", "1250, 0.5", "1250, 0.8"})
    void usesMostOfWhatClientsLeaveAndKeepsTheQueueShort(int linkMegabytesPerSecond, double clientShare) {
        linkBytesPerNano = linkMegabytesPerSecond / 1000.0;
        loop.scheduleRepeating(MILLISECOND_NANOS, () -> {
            clientDelaysNanos.add(transmitBytes(clientShare * linkBytesPerNano * MILLISECOND_NANOS));
            throttle.recordClientLatency(0);
        });
        IntStream.range(0, 32).forEach(_ -> submitFetch());
        simulation.runFor(Duration.ofMinutes(1));
        clientDelaysNanos.clear();
        fetchedBytes = 0;

        simulation.runFor(Duration.ofMinutes(2));

        double spareBytes = (1 - clientShare) * linkBytesPerNano * 120e9;
        Collections.sort(clientDelaysNanos);
        long tailDelayNanos = clientDelaysNanos.get(clientDelaysNanos.size() * 99 / 100);
        assertThat(fetchedBytes / spareBytes).isGreaterThan(0.7);
        assertThat(tailDelayNanos).isLessThan(20 * MILLISECOND_NANOS);
    }

    private void submitFetch() {
        transfers.submit(TransferKind.BACKFILL, () -> 3, CHUNK_BYTES, permit -> {
            if (throttle.startNetworkSample()) {
                long roundTripNanos = transmitBytes(0) + MILLISECOND_NANOS / 5;
                loop.schedule(roundTripNanos, () -> throttle.recordRoundTrip(1, roundTripNanos));
            }
            loop.schedule(transmitBytes(CHUNK_BYTES), () -> {
                fetchedBytes += CHUNK_BYTES;
                permit.release();
                submitFetch();
            });
        });
    }

    /** Returns the time until the bytes have arrived. */
    private long transmitBytes(double byteCount) {
        linkIdleNanos = Math.max(linkIdleNanos, loop.readNanos()) + (long) (byteCount / linkBytesPerNano);
        return linkIdleNanos - loop.readNanos();
    }
}
