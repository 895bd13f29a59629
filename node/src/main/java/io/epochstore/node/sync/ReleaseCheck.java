package io.epochstore.node.sync;

import io.epochstore.core.LogPage;
import io.epochstore.core.LogPosition;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.ConfirmHeld;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Has each member of one replica set confirm every page of this node's log of a partition (P10). Members and pages are
 * independent: one that fails is retried, and meanwhile the other members still receive the other blobs.
 */
final class ReleaseCheck {
    static final long TIMEOUT_NANOS = ReleaseConfirmer.MAX_RESPONSE_DELAY_NANOS + TimeUnit.SECONDS.toNanos(2);
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_BACKOFF_SHIFT = 4;

    /** What a check needs from the {@link Releaser}. */
    interface Owner {
        /** False once a map has cancelled {@code check}. */
        boolean isActive(ReleaseCheck check);

        ConfirmHeld createRequest(long epoch, int partition, List<LogPage.Entry> entries);

        /** Starts {@code task} within a concurrency limit. It receives the action that it must run when it has ended. */
        void submitTask(Consumer<Runnable> task);

        void releasePartition(int partition);
    }

    final int partition;
    final ReplicaSet members;
    private final NodeContext context;
    private final Owner owner;
    private final long epoch;
    private int confirmedMemberCount;

    /** Whether the check has been blocked, which may have lasted for days. Its earlier confirmations are then void. */
    private boolean wasBlocked;

    ReleaseCheck(NodeContext context, Owner owner, int partition) {
        this.context = context;
        this.owner = owner;
        this.partition = partition;
        this.members = context.view().getMap().getAssignment(partition).current();
        this.epoch = context.view().getMapEpoch();
    }

    /** Starts from the beginning of the log, which must be final. */
    void start() {
        confirmedMemberCount = 0;
        wasBlocked = false;
        members.listNodeIds().forEach(memberId -> owner.submitTask(new MemberPass(memberId)::confirmNextPage));
    }

    private void recordConfirmedMember() {
        if (++confirmedMemberCount < ReplicaSet.SIZE) {
            return;
        }
        if (wasBlocked) {
            start();
        } else {
            owner.releasePartition(partition);
        }
    }

    private record PageStart(LogPosition position, boolean isRetry) {}

    /** One member's progress through the log. */
    private final class MemberPass {
        private final Deque<PageStart> unconfirmedPages = new ArrayDeque<>();
        private final int memberId;
        private int failureCount;

        MemberPass(int memberId) {
            this.memberId = memberId;
            unconfirmedPages.add(new PageStart(LogPosition.START, false));
        }

        void confirmNextPage(Runnable completion) {
            while (owner.isActive(ReleaseCheck.this)) {
                PageStart start = unconfirmedPages.pollFirst();
                if (start == null) {
                    recordConfirmedMember();
                    break;
                }
                // A retry reads its page again, since a declared loss may have removed the entry that blocked it.
                LogPage page = context.store().readLog(partition, start.position(), LogServer.MAX_PAGE_ENTRIES);
                if (!page.isAtEnd() && !start.isRetry()) {
                    unconfirmedPages.addFirst(new PageStart(page.lastPosition(), false));
                }
                if (!page.entries().isEmpty()) {
                    sendRequest(owner.createRequest(epoch, partition, page.entries()), start.position(), completion);
                    return;
                }
            }
            completion.run();
        }

        private void sendRequest(ConfirmHeld request, LogPosition position, Runnable completion) {
            // A request that can only time out would keep the checks of other partitions waiting.
            if (!PeerHealth.isResponsive(context, memberId)) {
                scheduleRetry(position, completion);
                return;
            }
            NodeInfo member = context.view().getMap().getNode(memberId);
            context.transport().sendRequest(member.endpoint(), Lane.BULK, request, TIMEOUT_NANOS, response -> {
                if (!owner.isActive(ReleaseCheck.this)) {
                    completion.run();
                } else if (response instanceof Response.InProgress) {
                    sendRequest(request, position, completion);
                } else if (response instanceof Response.Done) {
                    failureCount = 0;
                    confirmNextPage(completion);
                } else {
                    scheduleRetry(position, completion);
                }
            });
        }

        private void scheduleRetry(LogPosition position, Runnable completion) {
            unconfirmedPages.addLast(new PageStart(position, true));
            int shift = Math.min(failureCount++, MAX_BACKOFF_SHIFT);
            wasBlocked |= shift == MAX_BACKOFF_SHIFT;
            context.loop().schedule(MIN_RETRY_NANOS << shift, () -> owner.submitTask(this::confirmNextPage));
            completion.run();
        }
    }
}
