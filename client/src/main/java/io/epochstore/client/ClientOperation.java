package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.RequestWindow;
import io.epochstore.client.routing.Route;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A state machine that runs until it has an answer or its deadline passes. Responses and new maps advance it. While it is
 * unfinished it also gets ticks, at doubling intervals, on which it hedges and retries. While it {@link #isWaiting} it only
 * looks for a newer map once a second, so that a backlog does not take the CPU time that is needed to clear it.
 */
abstract class ClientOperation {
    private static final long MAX_TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** How often a waiting operation looks for a newer map, which may assign other nodes. */
    static final long WAIT_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An operation that is older than this retries once in this time, and more often only within the client's budget. */
    private static final long UNBUDGETED_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** From this tick on an operation is stalled: it requests a newer map and stops skipping slow or suspected nodes. */
    private static final int STALLED_TICK_COUNT = 4;

    /** The errors that tell the caller more than {@code UNAVAILABLE} does, least specific first. */
    private static final List<ErrorCode> SPECIFIC_ERROR_CODES = List.of(
            ErrorCode.DAMAGED_COPY,
            ErrorCode.UNAUTHORIZED,
            ErrorCode.INCOMPATIBLE_VERSION,
            ErrorCode.QUOTA_EXCEEDED,
            ErrorCode.NO_SPACE,
            ErrorCode.NO_QUORUM);

    private static final Failure SHED_FAILURE = new Failure(
            ErrorCode.UNAVAILABLE, "this client has offered more than the replicas can serve for several seconds");

    final OperationContext context;
    final long startNanos;
    long tickQueueEntryNanos;

    private final TickQueue tickQueue;
    private final SharedEpochReads.Read firstEpochRead;
    private final long initialExtensionNanos;
    private int tickCount;
    private long lastRetryNanos;
    private boolean isFinished;
    private @Nullable Failure mostSpecificFailure;
    private @Nullable Set<Integer> refusingNodeIds;
    private EventLoop.@Nullable Timer waitTimer;

    /** Created on demand, since most operations need none. */
    private @Nullable FreshEpochRead freshEpochRead;

    ClientOperation(OperationContext context, TickQueue tickQueue) {
        this.context = context;
        this.tickQueue = tickQueue;
        firstEpochRead = context.epochReads.getNextRead();
        startNanos = context.loop.readNanos();
        tickQueueEntryNanos = startNanos;
        lastRetryNanos = startNanos;
        initialExtensionNanos = context.timeoutExtensionNanos;
    }

    /** Does whatever the newest map and the responses so far permit. Never called once the operation has finished. */
    abstract void advance();

    abstract void handleTick();

    /** Finishes the operation with {@code failure}, which is the most specific one that it has seen. */
    abstract void handleDeadline(Failure failure);

    /** Whether a tick could achieve nothing. Whatever ends that state calls {@link #resumeTicks}. */
    boolean isWaiting() {
        return false;
    }

    /** Whether the outcome is decided, and only background work remains. */
    boolean hasResult() {
        return false;
    }

    long getDeadlineNanos() {
        return startNanos + context.timeoutNanos;
    }

    /** Returns the deadline by which a {@link RequestWindow} orders and sheds the operation. */
    long getWaitDeadlineNanos() {
        return getDeadlineNanos();
    }

    /** Called before each tick, so that bytes on a slow link can extend the deadline. */
    void checkTransfers() {}

    /** Called instead of {@link #handleTick} if the budget for retries is used up. */
    void handleTickWithoutRetry() {}

    final void start() {
        context.addOperationCount(1);
        context.router.recordOperationStart();
        tickQueue.addOperation(this);
        advance();
    }

    final boolean isFinished() {
        return isFinished;
    }

    /** Whether the operation has had a tick. */
    final boolean isOverdue() {
        return tickCount > 0;
    }

    final boolean isStalled() {
        return tickCount >= STALLED_TICK_COUNT;
    }

    final void markFinished() {
        if (isFinished) {
            throw new IllegalStateException("the operation has finished twice");
        }
        isFinished = true;
        context.addOperationCount(-1);
        context.removeMapWaiter(this);
        cancelWaitTimer();
    }

    /** Creates an entry for a {@link RequestWindow}, which runs {@code callback} and then advances the operation. */
    final RequestWindow.Waiter createWaiter(Runnable callback) {
        return createWaiter(1, callback);
    }

    /** As the other method, for an operation that waits until {@code windowCount} windows have had a free slot. */
    final RequestWindow.Waiter createWaiter(int windowCount, Runnable callback) {
        Consumer<Boolean> onCompletion = hasSlot -> {
            if (!hasSlot && !canFinishWithoutSlot()) {
                handleDeadline(SHED_FAILURE);
                return;
            }
            callback.run();
            resumeTicks();
            advance();
        };
        return new RequestWindow.Waiter(
                context.loop.readNanos(),
                getWaitDeadlineNanos(),
                context.timeoutNanos,
                windowCount,
                isAdmitted(),
                onCompletion);
    }

    /** Whether the operation has had its turn as a whole, so that its requests go before other operations. */
    boolean isAdmitted() {
        return false;
    }

    /** Whether the requests that are already sent could complete the operation, which is then not shed. */
    boolean canFinishWithoutSlot() {
        return false;
    }

    final void resumeTicks() {
        if (waitTimer == null) {
            return;
        }
        cancelWaitTimer();
        if (isOverdue() || getRemainingNanos() < tickQueue.getDelayNanos()) {
            scheduleTick(computeTickIntervalNanos());
        } else {
            tickQueueEntryNanos = context.loop.readNanos();
            tickQueue.addOperation(this);
        }
    }

    /** Has {@link #advance} called when the next map is adopted. */
    final void awaitNewMap() {
        context.addMapWaiter(this);
        context.router.refreshMap();
    }

    final FreshEpochRead getFreshEpochRead() {
        if (freshEpochRead == null) {
            freshEpochRead = new FreshEpochRead(this, firstEpochRead);
        }
        return freshEpochRead;
    }

    /** Lets the next {@link #advance} repeat a ledger read that has failed or is slow. */
    final void permitFreshEpochRetry() {
        if (freshEpochRead != null) {
            freshEpochRead.permitRetry();
        }
    }

    /**
     * Whether the map of {@code route} was the newest at some time during the operation. Only such a map may refuse it, since a
     * namespace may have been created after an older one. Otherwise the operation advances once the ledger has been read.
     */
    final boolean checkFreshness(Route route) {
        FreshEpochRead read = getFreshEpochRead();
        read.requestEpoch(route, index -> isStalled() || !route.isAvoided(index));
        return read.getEpoch() == route.getEpoch();
    }

    static Failed createUnknownNamespaceError(ClusterMap map, String namespaceName) {
        String problem = map.namespaces().findByName(namespaceName) == null ? "does not exist" : "is being deleted";
        return new Failed(ErrorCode.UNKNOWN_NAMESPACE, "the namespace '%s' %s".formatted(namespaceName, problem));
    }

    final void recordFailure(Failure failure) {
        if (mostSpecificFailure == null
                || SPECIFIC_ERROR_CODES.indexOf(failure.code())
                        >= SPECIFIC_ERROR_CODES.indexOf(mostSpecificFailure.code())) {
            mostSpecificFailure = failure;
        }
    }

    /**
     * Records {@code failure} of {@code peer}, and returns whether every live member of {@code route} has now refused the credentials.
     * Fewer may only lag behind a change of the tokens.
     */
    final boolean checkRefusal(Failure failure, Peer peer, @Nullable Route route) {
        if (failure.code() != ErrorCode.UNAUTHORIZED || route == null) {
            return false;
        }
        Set<Integer> nodeIds = Objects.requireNonNullElseGet(refusingNodeIds, HashSet::new);
        refusingNodeIds = nodeIds;
        nodeIds.add(peer.getNodeId());
        return IntStream.range(0, ReplicaSet.SIZE)
                .filter(route::isLive)
                .allMatch(index -> nodeIds.contains(route.getPeer(index).getNodeId()));
    }

    /** Whether the nodes refuse this client itself, so that the caller must change its credentials or its version. */
    static boolean isClientRefusal(ErrorCode code) {
        return code == ErrorCode.UNAUTHORIZED || code == ErrorCode.INCOMPATIBLE_VERSION;
    }

    /** Returns {@code response} as a failure, which it is if the caller did not expect its type. */
    static Failure convertToFailure(Response response) {
        return response instanceof Failure failure
                ? failure
                : new Failure(
                        ErrorCode.UNAVAILABLE,
                        "unexpected response type=" + response.getClass().getSimpleName());
    }

    final Failure getMostSpecificFailure() {
        ClusterMap map = context.router.findMap();
        if (map == null) {
            Failure cause = Objects.requireNonNullElse(
                    context.router.findMapFailure(), new Failure(ErrorCode.UNAVAILABLE, "no seed has one or answers"));
            return new Failure(cause.code(), "cannot get the cluster map: " + cause.message());
        }
        if (!map.hasPlacement()) {
            return new Failure(ErrorCode.UNAVAILABLE, "the cluster has no placement until three nodes are added");
        }
        String message = isWaiting()
                ? "the replicas have not answered this client's earlier requests"
                : "too few replicas are live and answer";
        return Objects.requireNonNullElse(mostSpecificFailure, new Failure(ErrorCode.UNAVAILABLE, message));
    }

    final void runTick() {
        if (isFinished) {
            return;
        }
        waitTimer = null;
        checkTransfers();
        if (getRemainingNanos() <= 0) {
            handleDeadline(getMostSpecificFailure());
            context.router.recordOperationTimeout();
        } else if (isWaiting()) {
            waitTimer = getRemainingNanos() >= WAIT_CHECK_INTERVAL_NANOS
                    ? context.waitTimers.scheduleTask(this::runTick)
                    : scheduleTick(WAIT_CHECK_INTERVAL_NANOS);
            context.router.refreshMap();
            advance();
        } else {
            scheduleTick(computeTickIntervalNanos());
            tickCount++;
            if (!hasResult()) {
                context.router.recordCallerWait(context.loop.readNanos() - startNanos);
            }
            if ((isStalled() && !hasResult()) || context.router.isMapBehind()) {
                awaitNewMap();
            }
            if (tryAcquireRetry()) {
                handleTick();
            } else {
                handleTickWithoutRetry();
            }
        }
    }

    private boolean tryAcquireRetry() {
        long nowNanos = context.loop.readNanos();
        boolean isPermitted = nowNanos - startNanos < UNBUDGETED_RETRY_NANOS
                || nowNanos - lastRetryNanos >= UNBUDGETED_RETRY_NANOS
                || context.router.getRetryBudget().tryAcquireToken();
        if (isPermitted) {
            lastRetryNanos = nowNanos;
        }
        return isPermitted;
    }

    private long getRemainingNanos() {
        return getDeadlineNanos() + context.timeoutExtensionNanos - initialExtensionNanos - context.loop.readNanos();
    }

    private long computeTickIntervalNanos() {
        return Math.min(tickQueue.getDelayNanos() << Math.min(tickCount, 10), MAX_TICK_INTERVAL_NANOS);
    }

    private EventLoop.Timer scheduleTick(long intervalNanos) {
        // Jitter keeps the retries of operations that failed together from arriving together.
        long delayNanos = intervalNanos - context.loop.getRandom().nextLong(intervalNanos / 4);
        return context.loop.schedule(Math.clamp(getRemainingNanos(), 0, delayNanos), this::runTick);
    }

    private void cancelWaitTimer() {
        if (waitTimer != null) {
            waitTimer.cancel();
            waitTimer = null;
        }
    }
}
