package io.epochstore.ledger.raft.ratis;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Gives a candidate more time than a follower gives its leader. Ratis has one timeout for both, but a short one is needed
 * to detect a failure, and a long one for the fsyncs of the voters and the storage nodes. A heartbeat follows the
 * answer to the previous one, so the short timeout grows with the round trip.
 */
final class ElectionTimeouts implements DivisionProperties {
    private static final TimeDuration CANDIDATE_TIMEOUT = TimeDuration.valueOf(8, TimeUnit.SECONDS);

    private final DivisionProperties defaults;
    private final Supplier<Duration> roundTripSupplier;

    private ElectionTimeouts(DivisionProperties defaults, Supplier<Duration> roundTripSupplier) {
        this.roundTripSupplier = roundTripSupplier;
        this.defaults = defaults;
    }

    /** Called before {@code division} starts. Ratis has no extension point for this. */
    static void installInto(RaftServer.Division division, Supplier<Duration> roundTripSupplier) {
        RatisTypes.replaceField(
                division, "divisionProperties", new ElectionTimeouts(division.properties(), roundTripSupplier));
        // The first election would take its timeout from other settings.
        RatisTypes.replaceField(division, "firstElectionSinceStartup", new AtomicBoolean());
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return isElectionThread() ? CANDIDATE_TIMEOUT : addRoundTrips(defaults.minRpcTimeout(), 2);
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return isElectionThread() ? CANDIDATE_TIMEOUT : addRoundTrips(defaults.maxRpcTimeout(), 4);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return defaults.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return defaults.rpcSlownessTimeout();
    }

    private TimeDuration addRoundTrips(TimeDuration timeout, int roundTripCount) {
        return timeout.add(roundTripCount * roundTripSupplier.get().toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Unlike the member's role, this cannot change between Ratis's reads of the minimum and the maximum. */
    private static boolean isElectionThread() {
        return Thread.currentThread().getName().contains("-LeaderElection");
    }
}
