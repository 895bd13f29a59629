package io.epochstore.node.sync;

import io.epochstore.core.Limits;
import io.epochstore.core.LogPage;
import io.epochstore.core.LogPosition;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.ConfirmHeld;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.NodeContext;
import io.epochstore.node.membership.LocalView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P10: deletes a partition that no set names this node in, once all three current members have confirmed that they hold
 * each of its blobs. Also gives that confirmation to other nodes.
 */
public final class Releaser {
    private static final Logger LOG = LoggerFactory.getLogger(Releaser.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_ACTIVE_CHECKS = 2;
    private static final int PAGE_ENTRIES = 1024;

    private final NodeContext context;
    private final BlobFetcher fetcher;
    private final Map<Integer, Check> checks = new TreeMap<>();
    private final Deque<Integer> queuedPartitions = new ArrayDeque<>();
    private boolean needsScan;

    public Releaser(NodeContext context, BlobFetcher fetcher) {
        this.context = context;
        this.fetcher = fetcher;
    }

    public void start() {
        context.view().addListener(map -> {
            needsScan = true;
            checks.values()
                    .removeIf(check -> !isReleasable(check.partition)
                            || !map.getAssignment(check.partition).current().equals(check.members));
        });
        context.loop().scheduleRepeating(INTERVAL_NANOS, () -> {
            if (needsScan && queuedPartitions.isEmpty() && context.view().hasPlacement()) {
                needsScan = false;
                // The store does not list a partition whose only blobs are still pending.
                context.store().awaitWrites(this::scanPartitions);
            }
            startChecks();
        });
    }

    private void scanPartitions() {
        context.store().listPartitionUsage().forEach(usage -> queuedPartitions.add(usage.partition()));
        startChecks();
    }

    public void handleConfirm(ConfirmHeld request, Consumer<Response> responder) {
        LocalView view = context.view();
        view.awaitEpoch(request.epoch(), () -> {
            if (!mayConfirm(request)) {
                responder.accept(view.createFailure(
                        ErrorCode.NOT_REPLICA, "not a current member of partition=" + request.partition()));
                return;
            }
            if (!isPageOfPartition(request)) {
                responder.accept(view.createFailure(
                        ErrorCode.INVALID_REQUEST,
                        "expected at most %d entries, all of partition=%d and of a valid size"
                                .formatted(PAGE_ENTRIES, request.partition())));
                return;
            }
            List<LogPage.Entry> lacking = fetcher.listLacking(request.entries());
            if (lacking.isEmpty()) {
                responder.accept(Response.DONE);
                return;
            }
            fetcher.fetchBlobs(
                    request.partition(),
                    lacking,
                    request.holderId(),
                    false,
                    () -> responder.accept(
                            mayConfirm(request)
                                            && fetcher.listLacking(request.entries())
                                                    .isEmpty()
                                    ? Response.DONE
                                    : view.createFailure(
                                            ErrorCode.UNAVAILABLE,
                                            "could not fetch every blob of partition=" + request.partition())));
        });
    }

    private boolean isPageOfPartition(ConfirmHeld request) {
        ClusterMap map = context.view().getMap();
        return request.entries().size() <= PAGE_ENTRIES
                && request.entries().stream()
                        .allMatch(entry -> map.getPartition(entry.digest()) == request.partition()
                                && entry.size() >= 0
                                && entry.size() <= Limits.MAX_BLOB_BYTES);
    }

    private boolean mayConfirm(ConfirmHeld request) {
        LocalView view = context.view();
        return view.isAtLeast(request.epoch())
                && request.partition() >= 0
                && request.partition() < view.getMap().getPartitionCount()
                && view.isCurrentMember(request.partition());
    }

    /**
     * A draining node keeps its data, so that {@code resume} is cheap. An unsettled partition waits too: its members would
     * fetch what they lack, which for a substitute is a backfill that nobody ordered.
     */
    private boolean isReleasable(int partition) {
        LocalView view = context.view();
        if (!view.hasPlacement() || view.isNamedBy(partition)) {
            return false;
        }
        NodeState state = view.getSelf().state();
        return state != NodeState.DRAINING
                && state != NodeState.DRAINED
                && state != NodeState.RETIRED
                && view.getMap().getAssignment(partition).isSettled();
    }

    private void startChecks() {
        while (checks.size() < MAX_ACTIVE_CHECKS && !queuedPartitions.isEmpty()) {
            int partition = queuedPartitions.removeFirst();
            if (isReleasable(partition) && !checks.containsKey(partition)) {
                var check = new Check(
                        partition,
                        context.view().getMap().getAssignment(partition).current());
                checks.put(partition, check);
                // No write is accepted for an unnamed partition, so after this barrier its log is final.
                context.store().awaitWrites(() -> check.confirmNextPage(LogPosition.START));
            }
        }
    }

    /** One pass over a partition's log. Adoption cancels it by removing it from {@link #checks}. */
    private final class Check {
        final int partition;
        final ReplicaSet members;

        Check(int partition, ReplicaSet members) {
            this.partition = partition;
            this.members = members;
        }

        void confirmNextPage(LogPosition position) {
            if (!equals(checks.get(partition))) {
                return;
            }
            ClusterMap map = context.view().getMap();
            LogPage page = context.store().readLog(partition, position, PAGE_ENTRIES);
            if (page.entries().isEmpty() && page.isAtEnd()) {
                LOG.debug("releasing partition={} at epoch={}", partition, map.epoch());
                context.store().releasePartition(partition);
                finish();
                return;
            }
            var request = new ConfirmHeld(map.epoch(), context.view().getSelf().id(), partition, page.entries());
            List<Response> responses = new ArrayList<>();
            for (int memberId : members.listNodeIds()) {
                context.transport()
                        .sendRequest(map.getNode(memberId).endpoint(), Lane.BULK, request, TIMEOUT_NANOS, response -> {
                            responses.add(response);
                            if (responses.size() < ReplicaSet.SIZE) {
                                return;
                            }
                            if (responses.stream().allMatch(Response.Done.class::isInstance)) {
                                confirmNextPage(page.lastPosition());
                            } else {
                                needsScan = true;
                                finish();
                            }
                        });
            }
        }

        private void finish() {
            checks.remove(partition, this);
            context.loop().execute(Releaser.this::startChecks);
        }
    }
}
