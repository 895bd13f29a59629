package io.epochstore.node.sync;

import io.epochstore.core.LogPosition;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.ConfirmHeld;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.index.CopyState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Has each member of one replica set confirm every page of this node's log of a partition (P10). Members and pages are
 * independent: one that fails is retried, and meanwhile the other members still receive the other blobs. The
 * pages that all members have confirmed are released as the check proceeds, so its cancellation loses little work.
 */
final class ReleaseCheck {
    static final long TIMEOUT_NANOS = ReleaseConfirmer.MAX_RESPONSE_DELAY_NANOS + TimeUnit.SECONDS.toNanos(2);
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_BACKOFF_SHIFT = 4;

    /** A page ends with the blob that reaches this size. The lowest rate of a throttle verifies it in about a second. */
    private static final long MAX_PAGE_BYTES = 4 << 20;

    /** What a check needs from the {@link Releaser} or the {@link RetainedBlobForwarder}. */
    interface Owner {
        /** False once a map has cancelled {@code check}. */
        boolean isActive(ReleaseCheck check);

        ConfirmHeld createRequest(long epoch, int partition, List<LogPage.Entry> entries);

        /** Starts {@code task} within a concurrency limit. It receives the action that it must run when it has ended. */
        void submitTask(Consumer<Runnable> task);

        /** Called once every member has confirmed every blob of {@code partition}. */
        void completeCheck(int partition);
    }

    final int partition;
    final ReplicaSet members;
    private final NodeContext context;
    private final Owner owner;
    private final long epoch;
    private List<MemberPass> passes = List.of();
    private long releasedSequence;

    /** The end of the log at the start. A repair that was in progress then can still append its copy. */
    private long endSequence;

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

    /** Starts from the beginning of the log. */
    void start() {
        confirmedMemberCount = 0;
        wasBlocked = false;
        endSequence = context.store().getLogEnd(partition).sequence();
        passes = members.listNodeIds().stream().map(MemberPass::new).toList();
        passes.forEach(pass -> owner.submitTask(pass::confirmNextPage));
    }

    /** Deletes the blobs before the first page that a member has yet to confirm. The check must be active. */
    void releaseConfirmedPrefix() {
        long lastSequence = passes.stream()
                .flatMap(pass -> pass.unconfirmedPages.stream())
                .mapToLong(start -> start.position().sequence())
                .min()
                .orElse(0);
        if (!needsRestart() && lastSequence > releasedSequence) {
            releasedSequence = lastSequence;
            context.store().releaseLogPrefix(partition, lastSequence);
        }
    }

    private boolean needsRestart() {
        return wasBlocked || context.store().getLogEnd(partition).sequence() > endSequence;
    }

    private LogPage readPage(LogPosition position) {
        LogPage page = context.store().readLog(partition, position, LogServer.MAX_PAGE_ENTRIES);
        int entryCount = 0;
        for (long byteCount = 0;
                byteCount < MAX_PAGE_BYTES && entryCount < page.entries().size();
                entryCount++) {
            byteCount += page.entries().get(entryCount).size();
        }
        return entryCount == page.entries().size() ? page : context.store().readLog(partition, position, entryCount);
    }

    /**
     * The log lists a discarded copy until a checkpoint is saved, which a failed store, or a retired one that has lost records, does
     * not do. No member can confirm that copy, and a checkpoint that saves the release also saves the discard.
     */
    private List<LogPage.Entry> listHeldEntries(LogPage page) {
        return page.entries().stream()
                .filter(entry -> context.store().getCopyState(entry.digest()) != CopyState.ABSENT)
                .toList();
    }

    private void recordConfirmedMember() {
        if (++confirmedMemberCount < ReplicaSet.SIZE) {
            return;
        }
        if (needsRestart()) {
            start();
        } else {
            owner.completeCheck(partition);
        }
    }

    private record PageStart(LogPosition position, boolean isRetry) {}

    /** One member's progress through the log. */
    private final class MemberPass {
        /** The first is the page of the request in progress, if there is one. */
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
                LogPage page = readPage(start.position());
                if (!page.isAtEnd() && !start.isRetry()) {
                    unconfirmedPages.addFirst(new PageStart(page.lastPosition(), false));
                }
                List<LogPage.Entry> entries = listHeldEntries(page);
                if (!entries.isEmpty()) {
                    unconfirmedPages.addFirst(start);
                    sendRequest(owner.createRequest(epoch, partition, entries), completion);
                    return;
                }
            }
            completion.run();
        }

        private void sendRequest(ConfirmHeld request, Runnable completion) {
            // A request that can only time out would keep the checks of other partitions waiting.
            if (!PeerHealth.isResponsive(context, memberId)) {
                scheduleRetry(completion);
                return;
            }
            NodeInfo member = context.view().getMap().getNode(memberId);
            context.transport().sendRequest(member.endpoint(), Lane.BULK, request, TIMEOUT_NANOS, response -> {
                if (!owner.isActive(ReleaseCheck.this)) {
                    completion.run();
                } else if (response instanceof Response.InProgress) {
                    sendRequest(request, completion);
                } else if (response instanceof Response.Done) {
                    failureCount = 0;
                    unconfirmedPages.removeFirst();
                    confirmNextPage(completion);
                } else {
                    scheduleRetry(completion);
                }
            });
        }

        private void scheduleRetry(Runnable completion) {
            unconfirmedPages.addLast(
                    new PageStart(unconfirmedPages.removeFirst().position(), true));
            int shift = Math.min(failureCount++, MAX_BACKOFF_SHIFT);
            wasBlocked |= shift == MAX_BACKOFF_SHIFT;
            context.loop().schedule(MIN_RETRY_NANOS << shift, () -> owner.submitTask(this::confirmNextPage));
            completion.run();
        }
    }
}
