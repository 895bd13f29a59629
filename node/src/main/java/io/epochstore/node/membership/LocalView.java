package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P2: the node's map and its registration. Adoption is one step on the event loop, so it is atomic with respect to the
 * epoch check and the append of a write.
 */
public final class LocalView {
    private static final Logger LOG = LoggerFactory.getLogger(LocalView.class);
    private static final long EPOCH_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_EPOCH_WAITERS = 16_384;

    private record EpochWaiter(long epoch, long deadlineNanos, Runnable task) {}

    private final EventLoop loop;
    private final KnownMaps maps = new KnownMaps();
    private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
    private Deque<EpochWaiter> waiters = new ArrayDeque<>();
    private boolean isExpiryScheduled;

    /** The lowest epoch for which a wait has timed out since the last adoption. */
    private long overdueEpoch = Long.MAX_VALUE;

    private Supplier<HighWaterMark> markSupplier = () -> HighWaterMark.NONE;
    private LongConsumer lagHandler = epoch -> {};

    private Consumer<ClusterMap> routingListener = map -> {};
    private @Nullable ClusterMap publishedRoutingMap;
    private int nodeId;
    private long incarnation;
    private boolean isRetired;

    /** This node's entry in the map, while the map names the incarnation that this process registered. */
    private @Nullable NodeInfo self;

    public LocalView(EventLoop loop) {
        this.loop = loop;
    }

    /** Listeners run in the order of addition, at each adoption and whenever the node becomes registered. */
    public void addListener(Consumer<ClusterMap> listener) {
        listeners.add(listener);
    }

    /** Sets what receives each map by which requests are to be routed. Its epoch falls if a peer's map proves false. */
    public void setRoutingListener(Consumer<ClusterMap> listener) {
        routingListener = listener;
    }

    /** Sets the source of the node's durable mark. */
    public void setMarkSupplier(Supplier<HighWaterMark> supplier) {
        markSupplier = supplier;
    }

    /** Whether the node's mark shows that a recovery has replaced the ledger of {@code epoch}. */
    boolean isReplacedEpoch(long epoch) {
        return markSupplier.get().hasRecoveryAfter(epoch);
    }

    /** Sets what is told that an epoch exists which this node lacks. */
    void setLagHandler(LongConsumer handler) {
        lagHandler = handler;
    }

    public @Nullable ClusterMap findMap() {
        return maps.getAdoptedHistory().findMap();
    }

    /** Returns the map of a node that is known to have one, such as a registered node. */
    public ClusterMap getMap() {
        return Objects.requireNonNull(findMap(), "the node has no map");
    }

    /** Returns the namespaces of the map, or only {@code default} if the node has none. */
    public NamespaceTable getNamespaces() {
        ClusterMap map = findMap();
        return map == null ? NamespaceTable.INITIAL : map.namespaces();
    }

    /** Returns the epoch of the map, which may be a stored one. */
    public long getMapEpoch() {
        return maps.getAdoptedHistory().getEpoch();
    }

    /** Whether the map is from a ledger member or the node's disk, and not from a peer. */
    public boolean isMapFromLedger() {
        return maps.isAdoptedFromLedger();
    }

    /** Returns the newest map that is not from a peer, or null. */
    @Nullable
    ClusterMap findLedgerMap() {
        return maps.getLedgerHistory().findMap();
    }

    /** Returns the epoch of {@link #findLedgerMap}, or 0. */
    long getLedgerMapEpoch() {
        return maps.getLedgerHistory().getEpoch();
    }

    long getRoutingEpoch() {
        return maps.getRoutingHistory().getEpoch();
    }

    /** Returns the epoch that the node may state: 0 unless it is registered (P1). */
    public long getReportedEpoch() {
        return self == null ? 0 : getMapEpoch();
    }

    public boolean isRegistered() {
        return self != null;
    }

    /** Whether the data directory is retired. The node then only serves its blobs and hands them over (P10). */
    public boolean isRetired() {
        return isRetired;
    }

    void markRetired() {
        isRetired = true;
    }

    /** Returns the ID of the latest registration, also of a superseded one, or 0. */
    int getNodeId() {
        return nodeId;
    }

    public NodeInfo getSelf() {
        return Objects.requireNonNull(self, "the node is not registered");
    }

    /** Whether the node is registered and its map has placement. */
    public boolean hasPlacement() {
        return self != null && getMap().hasPlacement();
    }

    /** Whether the node is registered and in the current set of {@code partition}. */
    public boolean isCurrentMember(int partition) {
        return hasPlacement() && getMap().getAssignment(partition).current().contains(nodeId);
    }

    /** Whether the node is registered and in any set of {@code partition}. */
    public boolean isAssignedTo(int partition) {
        return hasPlacement() && getMap().getAssignment(partition).isAssignedTo(nodeId);
    }

    public long getSetting(Setting setting) {
        ClusterMap map = findMap();
        return (map == null ? Settings.DEFAULTS : map.settings()).getValue(setting);
    }

    public Response.Failure createFailure(ErrorCode code, String message) {
        return new Response.Failure(code, getReportedEpoch(), message);
    }

    /** Returns the refusal of a request for which {@link #isAtLeast} or {@link #mayAnswerAbsent} does not hold. */
    public Response.Failure createLagFailure(long requestEpoch) {
        if (isRetired) {
            return createFailure(ErrorCode.UNAVAILABLE, "the node is retired");
        }
        if (isRegistered() && isReplacedEpoch(getMapEpoch())) {
            return createReplacedFailure(getMapEpoch());
        }
        return createFailure(
                ErrorCode.UNAVAILABLE,
                isRegistered()
                        ? "the node is at epoch=%d, behind the request's epoch=%d"
                                .formatted(getMapEpoch(), requestEpoch)
                        : "the node has not registered with the ledger since it started");
    }

    /** Returns the refusal of a request at {@code requestEpoch} for a namespace that the map does not have open. */
    public Response.Failure createNamespaceFailure(long requestEpoch, long namespaceId) {
        return isAtLeast(requestEpoch)
                ? createFailure(
                        ErrorCode.UNKNOWN_NAMESPACE,
                        "namespaceId=%d is not open at epoch=%d".formatted(namespaceId, getMapEpoch()))
                : createLagFailure(requestEpoch);
    }

    Response.Failure createReplacedFailure(long epoch) {
        return createFailure(ErrorCode.UNAVAILABLE, "a recovery has replaced the ledger of epoch=%d".formatted(epoch));
    }

    public MapUpdate createUpdate(long afterEpoch) {
        return maps.getRoutingHistory().createUpdate(afterEpoch);
    }

    /**
     * As {@link #createUpdate}, but waits for a newer map that a ledger member has named. A client that has read that epoch through this
     * node then gets its map as soon as the node does, instead of polling for it.
     */
    public void awaitUpdate(long afterEpoch, Consumer<? super MapUpdate> callback) {
        boolean isImminent = afterEpoch == getRoutingEpoch() && afterEpoch < maps.getAttestedEpoch();
        awaitEpoch(isImminent ? afterEpoch + 1 : 0, () -> callback.accept(createUpdate(afterEpoch)));
    }

    /** Whether the node is registered and at {@code epoch} or later. */
    public boolean isAtLeast(long epoch) {
        return self != null && getMapEpoch() >= epoch;
    }

    /** Whether the lack of a copy is evidence for a reader at {@code epoch} (P6). */
    public boolean mayAnswerAbsent(long epoch) {
        return isAtLeast(epoch) && !isRetired && !isReplacedEpoch(getMapEpoch());
    }

    /**
     * Runs {@code task} once a registered node has adopted {@code epoch}, or has waited for it in vain. Runs it at once on
     * a node that is not registered, or that has already waited in vain for that epoch or a lower one: a waiting request holds memory
     * that reads need, and a node that is cut off from the ledger would never be without such requests. The task checks {@link #isAtLeast}.
     */
    public void awaitEpoch(long epoch, Runnable task) {
        if (self == null || getMapEpoch() >= epoch || waiters.size() >= MAX_EPOCH_WAITERS) {
            task.run();
            return;
        }
        lagHandler.accept(epoch);
        if (epoch >= overdueEpoch) {
            task.run();
        } else {
            waiters.addLast(new EpochWaiter(epoch, loop.readNanos() + EPOCH_WAIT_NANOS, task));
            scheduleExpiry();
        }
    }

    void adoptStoredMap(ClusterMap map) {
        maps.getLedgerHistory().adoptSnapshot(map);
        publishMap();
    }

    void adoptLedgerUpdate(MapUpdate update) {
        if (maps.applyLedgerUpdate(update)) {
            publishMap();
            LOG.debug("adopted epoch={}", getMapEpoch());
        }
    }

    void adoptPeerUpdate(MapUpdate update) {
        if (maps.applyPeerUpdate(update, self)) {
            publishMap();
        }
        publishRoutingMap();
    }

    /** Records an epoch from the authentic answer of a ledger member. */
    void recordAttestedEpoch(long epoch) {
        maps.recordAttestedEpoch(epoch);
    }

    /** Records the result of a linearizable read of the ledger. */
    void recordFreshEpoch(long epoch) {
        maps.recordFreshEpoch(epoch);
        publishRoutingMap();
    }

    /** Records the ledger's reply. The node is registered once its map reaches {@code newIncarnation}. */
    void setRegistration(int newNodeId, long newIncarnation) {
        nodeId = newNodeId;
        incarnation = newIncarnation;
        if (getMapEpoch() >= incarnation) {
            publishMap();
        } else {
            lagHandler.accept(incarnation);
        }
    }

    /** Whether the map has passed this process's registration and does not name it, so it must register again (P1). */
    boolean isRegistrationSuperseded() {
        return self == null && incarnation != 0 && getMapEpoch() >= incarnation;
    }

    void clearRegistration() {
        incarnation = 0;
    }

    private void publishMap() {
        ClusterMap map = getMap();
        NodeInfo entry = incarnation == 0 ? null : map.findNode(nodeId);
        // The ledger removes a retired node from the map in the end; such a process only follows the epochs.
        boolean isRemovedAfterRetirement = entry == null && self != null && isRetired;
        if (!isRemovedAfterRetirement) {
            self = entry != null && entry.incarnation() == incarnation ? entry : null;
        }
        isRetired |= self != null && self.state() == NodeState.RETIRED;
        listeners.forEach(listener -> listener.accept(map));
        publishRoutingMap();
        overdueEpoch = Long.MAX_VALUE;
        releaseWaiters();
    }

    @SuppressWarnings("ReferenceEquality")
    private void publishRoutingMap() {
        ClusterMap map = maps.getRoutingHistory().findMap();
        if (map != null && map != publishedRoutingMap) {
            publishedRoutingMap = map;
            routingListener.accept(map);
        }
    }

    private void releaseWaiters() {
        long nowNanos = loop.readNanos();
        Deque<EpochWaiter> candidates = waiters;
        waiters = new ArrayDeque<>();
        for (EpochWaiter waiter : candidates) {
            boolean isAdopted = getMapEpoch() >= waiter.epoch;
            if (!isAdopted && nowNanos - waiter.deadlineNanos >= 0) {
                overdueEpoch = Math.min(overdueEpoch, waiter.epoch);
            }
            if (self == null || isAdopted || waiter.epoch >= overdueEpoch) {
                waiter.task.run();
            } else {
                waiters.addLast(waiter);
            }
        }
        scheduleExpiry();
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled && !waiters.isEmpty()) {
            isExpiryScheduled = true;
            loop.schedule(EPOCH_WAIT_NANOS / 4, () -> {
                isExpiryScheduled = false;
                releaseWaiters();
            });
        }
    }
}
