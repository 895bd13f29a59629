package io.epochstore.client;

import io.epochstore.client.ReplicaAnswers.Answer;
import io.epochstore.client.routing.LinkWindow;
import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.RequestWindow;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.TrafficClass;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Absent;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.rpc.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P6: one read. Valid content from any node, at any epoch, ends it. "Not found" needs an {@link AbsenceProof}.
 *
 * <p>It asks the node that {@link ReplicaSelector} prefers, and one more after each failure or tick. After the first "absent"
 * it asks all healthy nodes of all sets at once. If those give neither content nor a cover, it asks the former
 * holders, the avoided and {@code FAILED} members, and last the seeds. A read waits while the {@link RequestWindow} of
 * every node is full.
 */
sealed class ReadOperation extends LookupOperation permits HotRead {

    private static final int MAX_SEEDS_PER_TICK = 4;

    /** Longer than a pause of the client or a burst of load, in which asking the seeds would triple the requests. */
    private static final long SEED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** In this last fraction of its timeout, a read that has got no answer asks all others. */
    private static final int FINAL_ATTEMPT_TIMEOUT_DIVISOR = 5;

    private record PendingRead(Peer peer, SentRequest request) {}

    final ReadQuery query;

    private final TrafficClass trafficClass;
    private final @Nullable Peer preferredHolder;
    private final boolean isHot;
    private final BiConsumer<GetResult, @Nullable Peer> callback;
    private @Nullable ReplicaAnswers answers;
    private int askedSeedCount;
    private RequestWindow.@Nullable Waiter waiter;

    /** A request that has timed out is probably still in its node's queue. */
    private boolean hasTimedOut;

    private boolean hasReservedHedge = true;
    private boolean hasPassedLinkWindow;
    private boolean hasLinkSlot;
    private boolean isDelayedByLink;

    /** The unanswered requests, oldest first. */
    private final List<PendingRead> pendingReads = new ArrayList<>(1);

    /** The nodes that an earlier map of this read listed, and that may hold the blob although the newest does not. */
    private List<Peer> droppedHolders = List.of();

    private boolean isFound;

    /**
     * When a large read last made progress on the link or in a queue, or a node answered that it is deriving the hashes for it, which
     * takes time in proportion to the blob's size.
     */
    private long lastProgressNanos = startNanos;

    ReadOperation(
            OperationContext context,
            ReadQuery query,
            @Nullable Peer preferredHolder,
            boolean isHot,
            BiConsumer<GetResult, @Nullable Peer> callback) {
        super(context, query.getBulkBytes() > 0 ? context.bulkReadTicks : context.smallReadTicks);
        this.query = query;
        trafficClass = query.getBulkBytes() > 0 ? TrafficClass.BULK_READ : TrafficClass.SMALL_READ;
        this.preferredHolder = preferredHolder;
        this.isHot = isHot;
        this.callback = callback;
    }

    /** Starts a read whose {@code callback} gets the result and, if the blob was found, the node that served it. */
    static void startRead(
            OperationContext context,
            ReadQuery query,
            @Nullable Peer preferredHolder,
            BiConsumer<GetResult, @Nullable Peer> callback) {
        if (query.digest().equals(Digest.EMPTY_BLOB)) {
            // Trees, action results and gRPC clients refer to it without an upload.
            context.loop.execute(() -> callback.accept(new GetResult.Found(0, Payload.EMPTY), null));
            return;
        }
        context.router.getHedgePolicy().recordReadStart();
        boolean isHot = (query instanceof ReadQuery.Inline || query instanceof ReadQuery.FirstChunk)
                && context.recentReads.recordRead(query.digest());
        if (query instanceof ReadQuery.Inline && (isHot || context.cacheHints.hasHint(query.digest()))) {
            new HotRead(context, query, preferredHolder, callback).start();
        } else {
            new ReadOperation(context, query, preferredHolder, isHot, callback).start();
        }
    }

    @Override
    void advance() {
        if (tryPassLinkWindow() && !isQueued() && mayAddRequest()) {
            askNodes();
        }
    }

    /** A small read waits for the {@link LinkWindow} before its first request. */
    private boolean tryPassLinkWindow() {
        if (hasPassedLinkWindow || trafficClass != TrafficClass.SMALL_READ) {
            return true;
        }
        LinkWindow window = context.router.getLinkWindow();
        if (!window.isFull()) {
            acquireLinkSlot();
        } else if (waiter == null) {
            waiter = createWaiter(this::acquireLinkSlot);
            window.addWaiter(waiter);
        }
        return hasPassedLinkWindow;
    }

    private void acquireLinkSlot() {
        leaveQueues();
        resumeTicks();
        hasPassedLinkWindow = true;
        hasLinkSlot = true;
        context.router.getLinkWindow().acquireSlot();
    }

    /** A read that waits for a silent node or for a proof of absence does not load the link. */
    private void releaseIdleLinkSlot() {
        long nowNanos = context.loop.readNanos();
        if (hasLinkSlot
                && nowNanos - startNanos >= SentRequest.MAX_IDLE_NANOS
                && pendingReads.stream()
                        .allMatch(read -> read.request.getIdleNanos(nowNanos) >= SentRequest.MAX_IDLE_NANOS)) {
            releaseLinkSlot();
        }
    }

    private void releaseLinkSlot() {
        if (hasLinkSlot) {
            hasLinkSlot = false;
            context.router.getLinkWindow().releaseSlot();
        }
    }

    /** Starts the read with a timeout that is shorter by the {@code elapsedNanos} that its caller has already waited. */
    final void startAfterWait(long elapsedNanos) {
        context.router.getHedgePolicy().recordReadStart();
        lastProgressNanos -= elapsedNanos;
        start();
    }

    @Override
    long getDeadlineNanos() {
        return lastProgressNanos + context.timeoutNanos;
    }

    /** The downloads in progress bound the large reads, so those wait in order and are not shed. */
    @Override
    long getWaitDeadlineNanos() {
        return getDeadlineNanos() + (trafficClass == TrafficClass.BULK_READ ? Transport.MAX_EXTENSION_NANOS : 0);
    }

    @Override
    void checkTransfers() {
        long nowNanos = context.loop.readNanos();
        if (trafficClass == TrafficClass.SMALL_READ) {
            LinkWindow window = context.router.getLinkWindow();
            for (int index = 0; index < pendingReads.size() && !isDelayedByLink; index++) {
                isDelayedByLink = window.checkPendingRead(pendingReads.get(index).request);
            }
            return;
        }
        if (nowNanos - startNanos >= Transport.MAX_EXTENSION_NANOS) {
            return;
        }
        for (PendingRead read : pendingReads) {
            if (read.request.isInLongTransfer(nowNanos)) {
                recordProgress(nowNanos);
                read.peer.getWindow(trafficClass).recordProgress();
            }
        }
        for (int index = 0; waiter != null && answers != null && index < answers.route.getPeerCount(); index++) {
            if (answers.getAnswer(index) == Answer.UNASKED) {
                recordProgress(
                        answers.route.getPeer(index).getWindow(trafficClass).getLastProgressNanos());
            }
        }
    }

    @Override
    boolean isWaiting() {
        return waiter != null;
    }

    @Override
    boolean canFinishWithoutSlot() {
        return answers != null && answers.countAnswers(Answer.PENDING) > 0;
    }

    /** Returns the index of the node to ask next, or -1. */
    final int findBestNode(ReplicaAnswers current) {
        return ReplicaSelector.findBestNode(
                current, trafficClass, preferredHolder, query.digest(), isHot, context.loop.getRandom());
    }

    /** Called when a node answers "absent", at any epoch. */
    void handleAbsentResponse() {}

    void reportResult(GetResult result, @Nullable Peer holder) {
        callback.accept(result, holder);
    }

    final void finish(GetResult result, @Nullable Peer holder) {
        markFinished();
        isFound = result instanceof GetResult.Found;
        leaveQueues();
        releaseLinkSlot();
        reportResult(result, holder);
    }

    private void recordProgress(long timeNanos) {
        if (timeNanos - lastProgressNanos > 0) {
            lastProgressNanos = timeNanos;
            context.downloads.recordProgress();
        }
    }

    /** After an "absent" the read needs the other answers, which are probably small too. */
    private boolean isNextRequestDuplicate() {
        return !pendingReads.isEmpty() && (answers == null || answers.countAnswers(Answer.ABSENT) == 0);
    }

    private boolean mayAddRequest() {
        if (!isNextRequestDuplicate()) {
            return true;
        }
        for (PendingRead read : pendingReads) {
            boolean mayDuplicate = trafficClass == TrafficClass.SMALL_READ
                    ? context.duplicateReads.mayDuplicateSmallRead(read.request, isLate())
                    : context.duplicateReads.mayDuplicateBulkRead(read.request, context.readPacer.getHedgeDelayNanos());
            if (!mayDuplicate) {
                return false;
            }
        }
        return true;
    }

    /** Whether every replica is congested. Asking more of them would multiply the load that congests them. */
    private boolean isQueued() {
        return answers != null
                && (answers.isQueuedWithoutAlternative()
                        || (hasTimedOut && answers.countAnswers(Answer.ABSENT) == 0 && isEveryMemberAvoided()));
    }

    private boolean isEveryMemberAvoided() {
        Route route = context.router.findRoute(query.digest());
        return route != null && IntStream.range(0, route.getMemberCount()).allMatch(route::isAvoided);
    }

    /** Replaces {@link #answers} with those of the newest map's route, and returns them, or null if there is no route. */
    private @Nullable ReplicaAnswers resetAnswers() {
        Route route = context.router.findRoute(query.digest());
        if (route == null) {
            awaitNewMap();
            return null;
        }
        leaveQueues();
        if (answers != null) {
            droppedHolders = Stream.concat(droppedHolders.stream(), answers.streamPossibleHolders())
                    .filter(peer -> !route.contains(peer))
                    .distinct()
                    .toList();
        }
        answers = new ReplicaAnswers(route);
        answers.includeFormerHoldersIfNeeded(preferredHolder);
        return answers;
    }

    private void askNodes() {
        if (answers == null || !answers.followMap(context.router)) {
            ReplicaAnswers current = resetAnswers();
            if (current != null && !askBestNode(current)) {
                joinQueues(current);
            }
            return;
        }
        if (answers.countAnswers(Answer.ABSENT) > 0) {
            if (!awaitsKnownHolder(answers) && checkAbsence(answers)) {
                finish(new GetResult.NotFound(), null);
                return;
            }
            askRemainingNodes(answers, isStalled());
        }
        if (!answers.expectsPromptAnswer() && !answers.getProof().isCovered()) {
            failOver(answers);
        }
    }

    /** A range is read of a blob that some node has. Until its write is saved, the others' "absent" answers can be a cover. */
    private boolean awaitsKnownHolder(ReplicaAnswers current) {
        return query instanceof ReadQuery.Range
                && IntStream.range(0, current.route.getPeerCount())
                        .anyMatch(index -> current.route.isLive(index)
                                && current.getAnswer(index) != Answer.ABSENT
                                && current.getAnswer(index) != Answer.EXCLUDED);
    }

    /**
     * Asks another node. If that is as impaired as one whose answer is pending, the cause is probably overload, which
     * more requests would sustain. So such a request needs the budget for hedges.
     */
    private void failOver(ReplicaAnswers current) {
        current.includeFormerHoldersIfNeeded(preferredHolder);
        int index = findBestNode(current);
        if (index < 0) {
            joinQueues(current);
        } else if (!current.route.isAvoided(index)
                || current.countAnswers(Answer.PENDING) == 0
                || context.router.getHedgePolicy().tryAcquireHedge()) {
            int unaskedCount = current.countAnswers(Answer.UNASKED) + current.countAnswers(Answer.EXCLUDED);
            context.readFailoverCount += unaskedCount < current.route.getPeerCount() ? 1 : 0;
            askNode(current, index);
        }
    }

    /** Waits for a slot at any unasked node, all of whose windows are full. Nodes that have failed count as unasked. */
    private void joinQueues(ReplicaAnswers current) {
        if (waiter != null || current.countAnswers(Answer.UNASKED) == 0) {
            return;
        }
        current.resetFailures();
        waiter = createWaiter(this::leaveQueues);
        for (int index = 0; index < current.route.getPeerCount(); index++) {
            if (current.getAnswer(index) == Answer.UNASKED) {
                current.route.getPeer(index).getWindow(trafficClass).addWaiter(waiter);
            }
        }
    }

    private void leaveQueues() {
        if (waiter != null) {
            waiter.cancel();
            waiter = null;
        }
    }

    @Override
    void handleTick() {
        releaseIdleLinkSlot();
        askDroppedHolders();
        if (tryFinalAttempt()) {
            return;
        }
        if (!mayAddRequest()) {
            pendingReads.forEach(read -> read.peer.checkSilence());
            return;
        }
        boolean isReserved = tryAcquireReservedHedge();
        boolean isCharged = isReserved || isQueued();
        if (isCharged && !isReserved && !context.router.getHedgePolicy().tryAcquireHedge()) {
            return;
        }
        permitFreshEpochRetry();
        if (isReserved && answers != null && !answers.followMap(context.router)) {
            // Otherwise the reserved hedge would only repeat the request to the preferred node, at the new epoch.
            resetAnswers();
        }
        if (answers != null && answers.followMap(context.router)) {
            hedge(answers, isCharged);
        }
        if (mayAddRequest()) {
            askNodes();
        }
        if (isStalled()
                && !isFinished()
                && context.loop.readNanos() - startNanos >= SEED_DELAY_NANOS
                && mayAddRequest()) {
            boolean isHedge = answers != null && answers.countAnswers(Answer.PENDING) > 0;
            // On a slow link, every further copy of a large response delays the pending one.
            boolean mayHedge = trafficClass == TrafficClass.SMALL_READ
                    || askedSeedCount < context.router.listSeeds().size();
            if (!isHedge || (mayHedge && context.router.getHedgePolicy().tryAcquireHedge())) {
                askSeeds(isHedge ? 1 : MAX_SEEDS_PER_TICK);
            }
        }
    }

    @Override
    void handleTickWithoutRetry() {
        askDroppedHolders();
        tryFinalAttempt();
    }

    /** A {@code FAILED} node is retired with its data. Each is asked once, and only by a late read. */
    private void askDroppedHolders() {
        if (!droppedHolders.isEmpty() && isLate()) {
            List<Peer> holders = droppedHolders;
            droppedHolders = List.of();
            holders.forEach(this::askForContent);
        }
    }

    /**
     * Asks the nodes that the budgets have kept the read from asking, if its deadline is near. Requests that wait
     * for the link prevent that, and so does a latency at which the answers would be late. So it adds little to an overload. Returns whether it has sent a request.
     */
    private boolean tryFinalAttempt() {
        long nowNanos = context.loop.readNanos();
        ReplicaAnswers current = answers;
        long attemptNanos = context.timeoutNanos / FINAL_ATTEMPT_TIMEOUT_DIVISOR;
        if (current == null
                || getDeadlineNanos() - nowNanos > attemptNanos
                || context.duplicateReads.isSlowerThan(attemptNanos / 2)
                || current.countAnswers(Answer.ABSENT) > 0
                || !(hasUnansweredRequest(nowNanos) || current.hasAskedOnlySilentNodes(SentRequest.MAX_IDLE_NANOS))
                || pendingReads.stream().anyMatch(read -> read.request.isInTransfer(nowNanos))) {
            return false;
        }
        current.includeFormerHolders();
        boolean hasSentRequest = false;
        for (int index = 0; index < current.route.getPeerCount(); index++) {
            if (!current.wasAsked(index) && ReplicaSelector.mayAskNode(current, trafficClass, index)) {
                askNode(current, index);
                hasSentRequest = true;
            }
        }
        return hasSentRequest;
    }

    /** Whether a node has left a request of this read unanswered. It may still answer pings, as one with a stalled disk does. */
    private boolean hasUnansweredRequest(long nowNanos) {
        return hasTimedOut
                || pendingReads.stream()
                        .anyMatch(read -> read.request.getIdleNanos(nowNanos) >= SentRequest.MAX_IDLE_NANOS);
    }

    @Override
    void handleDeadline(Failure failure) {
        finish(createLookupError(failure), null);
    }

    /**
     * Each read has one hedge outside the budget, in the second half of its timeout. Otherwise other reads could take the whole
     * budget, and this one would fail without having asked a reachable holder. See {@code journal/simulator-findings.md}.
     */
    private boolean tryAcquireReservedHedge() {
        boolean isDue = hasReservedHedge && isStalled() && isLate();
        hasReservedHedge &= !isDue;
        return isDue;
    }

    private boolean isLate() {
        return context.loop.readNanos() - startNanos >= context.timeoutNanos / 2;
    }

    /** With {@code isCharged}, this tick has already taken a hedge. */
    private void hedge(ReplicaAnswers current, boolean isCharged) {
        for (int index = 0; index < current.route.getPeerCount(); index++) {
            if (current.getAnswer(index) == Answer.PENDING) {
                current.route.getPeer(index).checkSilence();
            }
        }
        if (isStalled() || current.countAnswers(Answer.UNASKED) == 0) {
            current.resetFailures();
        }
        if (isStalled()) {
            if (!current.getProof().isCovered()) {
                current.includeFormerHolders();
            }
            boolean isHedge = current.countAnswers(Answer.ABSENT) == 0 && current.countAnswers(Answer.PENDING) > 0;
            if (current.countAnswers(Answer.UNASKED) > 0
                    && (!isHedge || isCharged || context.router.getHedgePolicy().tryAcquireHedge())) {
                askRemainingNodes(current, true);
            }
        } else if (current.countAnswers(Answer.ABSENT) == 0
                && current.expectsPromptAnswer()
                && context.router.getHedgePolicy().tryAcquireHedge()) {
            // Only a hedge against a responsive node needs the budget. Leaving a silent one is failover, in advance().
            context.hedgedReadCount++;
            askBestNode(current);
        }
    }

    /** Returns false if no node may be asked. */
    private boolean askBestNode(ReplicaAnswers current) {
        int index = findBestNode(current);
        if (index >= 0) {
            askNode(current, index);
        }
        return index >= 0;
    }

    /** The nodes that have already failed come last, since {@link #mayAddRequest} may permit only one request. */
    private void askRemainingNodes(ReplicaAnswers current, boolean includesAvoided) {
        askMatchingNodes(current, includesAvoided, index -> !current.wasAsked(index));
        askMatchingNodes(current, includesAvoided, current::wasAsked);
    }

    private void askMatchingNodes(ReplicaAnswers current, boolean includesAvoided, IntPredicate indexFilter) {
        for (int index = 0; index < current.route.getPeerCount(); index++) {
            if (indexFilter.test(index)
                    && ReplicaSelector.mayAskNode(current, trafficClass, index)
                    && (includesAvoided || !current.route.isAvoided(index))
                    && mayAddRequest()) {
                askNode(current, index);
            }
        }
    }

    private void askNode(ReplicaAnswers current, int index) {
        Peer peer = current.route.getPeer(index);
        current.markPending(index);
        leaveQueues();
        resumeTicks();
        sendQuery(peer, current.route.getMinAnswerEpoch(), response -> {
            if (isFinished() || acceptContent(peer, response)) {
                return;
            }
            hasTimedOut |= response instanceof Failure failure && failure.code() == ErrorCode.TIMEOUT;
            if (response instanceof Absent absent) {
                handleAbsentResponse();
                awaitAnswerEpoch(absent.epoch());
                current.followMap(context.router);
                current.recordAnswer(index, Answer.ABSENT, absent.epoch());
            } else {
                current.recordAnswer(index, Answer.FAILED);
            }
            advance();
        });
    }

    /** A seed may hold the blob even if the map is stale or missing. Its "absent" proves nothing. */
    private void askSeeds(int maxCount) {
        List<Peer> seeds = context.router.listSeeds();
        // Without a cover or a ledger majority every miss runs until its deadline, and must not multiply the load.
        if (askedSeedCount >= seeds.size() && answers != null && answers.countAnswers(Answer.ABSENT) > 0) {
            return;
        }
        for (int count = Math.min(seeds.size(), maxCount); count > 0 && mayAddRequest(); count--) {
            Peer seed = seeds.get(Math.floorMod(query.digest().word3() + askedSeedCount++, seeds.size()));
            if (seed.getWindow(trafficClass).isFull() || !context.router.mayAskSeed(seed)) {
                continue;
            }
            askForContent(seed);
        }
    }

    /** Asks a node outside the route, whose other answers are ignored. */
    private void askForContent(Peer peer) {
        sendQuery(peer, context.router.getEpoch(), response -> {
            if (!isFinished() && (response instanceof Content || response instanceof Response.InProgress)) {
                acceptContent(peer, response);
            }
        });
    }

    private void sendQuery(Peer peer, long epoch, Consumer<Response> handler) {
        if (isNextRequestDuplicate() && trafficClass == TrafficClass.BULK_READ) {
            context.duplicateReads.chargeBulkDuplicate(query.getBulkBytes());
        } else if (isNextRequestDuplicate()) {
            context.duplicateReads.chargeSmallDuplicate();
        }
        var read = new PendingRead(peer, peer.createSentRequest(trafficClass.getLane()));
        pendingReads.add(read);
        BlobRequest request = query.createRequest(epoch, peer);
        peer.sendContentRequest(trafficClass, request, query.getBulkBytes(), getRequestTimeoutNanos(), response -> {
            pendingReads.remove(read);
            if (!isFound && response instanceof Content content) {
                recordContent(read, content.payload().getLength());
            }
            handler.accept(response);
        });
    }

    private long getRequestTimeoutNanos() {
        return trafficClass == TrafficClass.SMALL_READ && !context.duplicateReads.isCongested()
                ? REQUEST_TIMEOUT_NANOS
                : context.chunkTimeoutNanos;
    }

    private void recordContent(PendingRead read, int byteCount) {
        if (trafficClass == TrafficClass.SMALL_READ) {
            context.duplicateReads.recordSmallRead(read.request, isDelayedByLink);
        } else {
            context.duplicateReads.recordBulkRead(byteCount);
            context.readPacer.recordLatency(byteCount, context.loop.readNanos() - read.request.sendNanos());
            read.peer.getWindow(trafficClass).recordProgress();
        }
    }

    /** Finishes the read and returns true if {@code response} is valid content. Records a failure. */
    private boolean acceptContent(Peer peer, Response response) {
        ClusterMap map = context.router.findMap();
        if (response instanceof Content && map != null && map.namespaces().isPurged(query.digest())) {
            // R8: the node may run on a disk from before the purge.
            recordFailure(new Failure(
                    ErrorCode.UNAVAILABLE,
                    "%s still has the purged digest=%s".formatted(peer.getEndpoint(), query.digest())));
        } else if (response instanceof Content content) {
            if (query.isValid(content)) {
                context.cacheHints.recordRead(query.digest(), content.cacheCount());
                query.observeContent(content);
                finish(new GetResult.Found(content.size(), content.payload()), peer);
                return true;
            }
            peer.reportDamage(query.digest());
            recordFailure(new Failure(
                    ErrorCode.DAMAGED_COPY,
                    "%s sent wrong content for digest=%s".formatted(peer.getEndpoint(), query.digest())));
        } else if (response instanceof Response.InProgress) {
            recordProgress(context.loop.readNanos());
        } else if (!(response instanceof Absent)) {
            recordFailure(convertToFailure(response));
        }
        return false;
    }
}
