package io.epochstore.ledger.coordinator;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.planner.Reachability;
import io.epochstore.ledger.planner.Reachability.State;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives one node's {@link Reachability} from the pings that have failed since the last success, and from the {@link PeerSurvey}. */
final class PingHistory {
    /** Longer than the pauses that must make no epoch. */
    static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** One or two failures may be those of the peers that were asked to ping. */
    private static final int MIN_UNCORROBORATED_FAILURES = 3;

    private final Set<String> failedRacks = new HashSet<>();
    private State state = State.REACHABLE;
    private boolean isPortBlocked;
    private boolean isAnswering;
    private @Nullable String versionRefusal;
    private int failureCount;
    private long firstFailureNanos;

    /** Whether the failure of a ping comes from the node's running process. */
    static boolean isRefusal(Response.Failure failure) {
        return switch (failure.code()) {
            case UNAVAILABLE, STARTING, INCOMPATIBLE_VERSION, UNAUTHORIZED -> true;
            default -> false;
        };
    }

    Reachability getReachability() {
        return new Reachability(isPortBlocked ? State.UNREACHABLE : state, isAnswering, versionRefusal);
    }

    void recordPortBlocked() {
        isPortBlocked = true;
    }

    /** Records that most peers reach the node. */
    void recordPortOpen() {
        isPortBlocked = false;
        recordSuccess();
    }

    boolean isPortBlocked() {
        return isPortBlocked;
    }

    void recordSuccess() {
        isAnswering = true;
        clearFailures();
    }

    /** Discards the failures of a node that was stopped or paused. Only {@link #recordPortOpen} ends {@code UNREACHABLE}. */
    void clearFailures() {
        failureCount = 0;
        failedRacks.clear();
        versionRefusal = null;
        state = State.REACHABLE;
    }

    /** Records the error of a ping from a peer in {@code senderRack}, or from this member if that is null. */
    void recordError(Response.Failure failure, @Nullable String senderRack) {
        versionRefusal = failure.code() == ErrorCode.INCOMPATIBLE_VERSION ? failure.message() : null;
        isAnswering = isRefusal(failure);
        // An OVERLOADED request has not left the sender.
        if (senderRack != null && failure.code() != ErrorCode.OVERLOADED) {
            failedRacks.add(senderRack);
        }
    }

    /** Counts an attempt that began at {@code startNanos} and did not reach the node, for any reason. */
    void countFailure(long startNanos, long nowNanos, int requiredRackCount) {
        if (failureCount++ == 0) {
            firstFailureNanos = startNanos;
        }
        long outageNanos = nowNanos - firstFailureNanos;
        if (outageNanos < MIN_OUTAGE_NANOS) {
            return;
        }

        boolean isCorroborated = failureCount > 1 && failedRacks.size() >= requiredRackCount;
        if (isCorroborated || failureCount >= MIN_UNCORROBORATED_FAILURES) {
            state = State.UNCONFIRMED;
        }
    }

    boolean isFailing() {
        return failureCount > 0;
    }

    boolean hasFailedFrom(String rack) {
        return failedRacks.contains(rack);
    }
}
