package io.epochstore.node.sync;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.SyncRequest.ConfirmHeld;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The holder's side of P10: decides which partitions to give up, runs a {@link ReleaseCheck} for each, and deletes what
 * has passed.
 */
final class Releaser implements ReleaseCheck.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Releaser.class);
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Each release saves a checkpoint, and cancels the cleanup of the segments that it touches. */
    private static final long PREFIX_RELEASE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_ACTIVE_TASKS = 3;
    private static final int MAX_ACTIVE_URGENT_TASKS = 24;

    private final NodeContext context;
    private final LocalView view;
    private final Runnable releaseListener;
    private final RetainedBlobForwarder retainedBlobForwarder;
    private final Map<Integer, ReleaseCheck> checks = new TreeMap<>();
    private final Deque<Consumer<Runnable>> queuedTasks = new ArrayDeque<>();
    private int activeTaskCount;
    private boolean needsScan;

    /** Where members fetch from this process once it is retired, or null while it is not. */
    private @Nullable Endpoint retiredEndpoint;

    Releaser(NodeContext context, Runnable releaseListener) {
        this.context = context;
        this.view = context.view();
        this.releaseListener = releaseListener;
        retainedBlobForwarder = new RetainedBlobForwarder(context, this);
        view.addListener(map -> {
            needsScan = true;
            // A node that was retired while it was unreachable may still hold blobs.
            if (view.isRegistered() && view.getSelf().state() == NodeState.RETIRED) {
                retiredEndpoint = view.getSelf().endpoint();
            }
            checks.values()
                    .removeIf(check -> !isReleasable(check.partition)
                            || !map.getAssignment(check.partition).current().equals(check.members));
        });
    }

    void start() {
        context.loop().scheduleRepeating(SCAN_INTERVAL_NANOS, () -> {
            if (needsScan) {
                needsScan = false;
                // The store does not list a partition whose only blobs are still pending.
                context.store().awaitWrites(this::scanPartitions);
            }
        });
        context.loop()
                .scheduleRepeating(
                        PREFIX_RELEASE_INTERVAL_NANOS,
                        () -> checks.values().forEach(ReleaseCheck::releaseConfirmedPrefix));
    }

    /** Releases every partition of a retired directory, which is served at {@code endpoint}. */
    void releaseAllPartitions(Endpoint endpoint) {
        retiredEndpoint = endpoint;
        needsScan = true;
    }

    private void scanPartitions() {
        retainedBlobForwarder.scanPartitions();
        for (PartitionUsage usage : context.store().listPartitionUsage()) {
            if (isReleasable(usage.partition()) && !checks.containsKey(usage.partition())) {
                var check = new ReleaseCheck(context, this, usage.partition());
                checks.put(check.partition, check);
                // No write is accepted for an unassigned partition, so after this barrier its log is final.
                context.store().awaitWrites(check::start);
            }
        }
    }

    /**
     * A draining node keeps its data until it is retiring, so that {@code resume} is cheap. Other nodes wait until the
     * partition is settled: its members fetch what they lack, which for a substitute is a backfill that nobody ordered. A
     * node that leaves for good does not wait, since the partition may need its blobs to settle. It does wait while it is
     * part of the cover of a declared loss (P5d): a blob that moved within that cover could be absent from every answer.
     */
    private boolean isReleasable(int partition) {
        if (!view.isMapFromLedger()) {
            return false; // A peer's map could name any nodes as the members that confirm the copies.
        }
        if (retiredEndpoint != null) {
            return view.getMap().hasPlacement();
        }
        if (!view.hasPlacement() || view.isAssignedTo(partition)) {
            return false;
        }
        NodeInfo self = view.getSelf();
        Assignment assignment = view.getMap().getAssignment(partition);
        return self.isRetiring()
                ? assignment.listSets().stream().noneMatch(view.getMap()::hasDeclaredMember)
                : !keepsUnassignedPartitions(self) && assignment.isSettled();
    }

    static boolean keepsUnassignedPartitions(NodeInfo node) {
        return !node.isRetiring() && (node.state() == NodeState.DRAINING || node.state() == NodeState.DRAINED);
    }

    /** Whether an operator waits for the release, or writes wait for its space. */
    private boolean isUrgent() {
        return retiredEndpoint != null
                || (view.isRegistered()
                        && (view.getSelf().isRetiring() || view.getSelf().isFull()));
    }

    @Override
    public boolean isActive(ReleaseCheck check) {
        return check.equals(checks.get(check.partition));
    }

    @Override
    public ConfirmHeld createRequest(long epoch, int partition, List<LogPage.Entry> entries) {
        int holderId = retiredEndpoint == null ? view.getSelf().id() : BlobSource.RETIRED_NODE_ID;
        return new ConfirmHeld(epoch, holderId, partition, entries, isUrgent(), retiredEndpoint);
    }

    @Override
    public void submitTask(Consumer<Runnable> task) {
        queuedTasks.addLast(task);
        startTasks();
    }

    private void startTasks() {
        while (!queuedTasks.isEmpty() && activeTaskCount < (isUrgent() ? MAX_ACTIVE_URGENT_TASKS : MAX_ACTIVE_TASKS)) {
            activeTaskCount++;
            queuedTasks.removeFirst().accept(() -> context.loop().execute(this::completeTask));
        }
    }

    private void completeTask() {
        activeTaskCount--;
        startTasks();
    }

    @Override
    public void completeCheck(int partition) {
        LOG.debug("releasing partition={} at epoch={}", partition, view.getMapEpoch());
        checks.remove(partition);
        context.store().releasePartition(partition);
        releaseListener.run();
    }
}
