package io.epochstore.client;

import io.epochstore.client.ReplicaAnswers.Answer;
import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.Holdings;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * P3: an existence check of up to {@link Limits#MAX_MESSAGE_DIGESTS} digests, with one request to each node concerned. A
 * blob is saved by the same evidence as a write, and missing only by P6. One with too few acknowledgments is written again
 * from a holder. With {@link Evidence#CONTENT}, that write is also what verifies the copies of a large blob.
 * The replicas renew the blob's claim (R2).
 */
final class ExistenceCheck extends LookupOperation {
    /** What is known about one digest. */
    enum Verdict {
        UNDECIDED,
        SAVED,
        MISSING
    }

    private static final int MAX_CONCURRENT_COMPLETIONS = 16;

    /** How long a pending answer or a newer map is awaited before a write is completed, which costs far more. */
    private static final long COMPLETION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Long, since all replicas are asked at once, a late answer still counts, and a node may have to read large copies. */
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A check of this many digests reads the ledger's epoch from its start, since one more request hardly adds to its cost. */
    private static final int MIN_DIGESTS_FOR_PREFETCH = 4;

    private static final class Entry {
        final Digest digest;
        Verdict verdict = Verdict.UNDECIDED;

        @Nullable
        ReplicaAnswers answers;

        boolean isOpen = true;
        boolean isCompleting;

        /** R10: whether the check reads no content so far, and so needs the acknowledgments of all three members. */
        boolean needsAllMembers;

        /** How long the check had run when two members had acknowledged without a verification, or 0. */
        long quorumNanos;

        /** The answers from before the check began to verify. The third member's may still arrive first. */
        @Nullable
        ReplicaAnswers unverifiedAnswers;

        /** Whether a write could achieve more than asking again: a member has answered without acknowledging, or works but cannot answer. */
        boolean needsCompletion;

        Entry(Digest digest) {
            this.digest = digest;
        }
    }

    /** One digest of a request to the node at {@code peerIndex} of its route. */
    private record DigestQuery(Entry entry, ReplicaAnswers answers, int peerIndex) {}

    /** The queries that share a request. */
    private record QueryGroup(Peer peer, boolean shouldVerify) {}

    private record Completion(Entry entry, Peer holder) {}

    private final String namespaceName;
    private final List<Entry> entries;
    private final Evidence evidence;
    private final BiConsumer<List<Verdict>, @Nullable Failed> callback;
    private final Deque<Completion> queuedCompletions = new ArrayDeque<>();
    private final Map<QueryGroup, List<DigestQuery>> unsentQueries = new LinkedHashMap<>();
    private int runningCompletionCount;
    private int remainingCount;
    private long routedEpoch;

    /** Its state in the map of {@link #routedEpoch}, or null if that has no such open namespace. */
    private @Nullable Namespace namespace;

    private boolean mayCompleteEarly;

    /** Creates a check whose {@code callback} gets a verdict for each digest and, at the deadline, the cause. */
    ExistenceCheck(
            OperationContext context,
            String namespaceName,
            List<Digest> digests,
            Evidence evidence,
            BiConsumer<List<Verdict>, @Nullable Failed> callback) {
        super(context, context.smallReadTicks);
        this.namespaceName = namespaceName;
        this.evidence = evidence;
        this.callback = callback;
        entries = digests.stream().map(Entry::new).toList();
        remainingCount = entries.size();
    }

    @Override
    void advance() {
        routedEpoch = context.router.getEpoch();
        Route firstRoute = context.router.findRoute(entries.getFirst().digest);
        if (firstRoute == null) {
            awaitNewMap();
            return;
        }
        Namespace routedNamespace = evidence == Evidence.CLAIM
                ? firstRoute.getMap().namespaces().findByName(namespaceName)
                : firstRoute.getMap().namespaces().findOpenByName(namespaceName);
        namespace = routedNamespace;
        if (routedNamespace == null) {
            if (checkFreshness(firstRoute)) {
                finish(createUnknownNamespaceError(firstRoute.getMap(), namespaceName));
            }
            return;
        }
        boolean mayOmitContent = routedNamespace.hasRetention()
                && (evidence == Evidence.CONTENT || evidence == Evidence.CONTENT_WITHOUT_MAJORITY);
        if (entries.size() >= MIN_DIGESTS_FOR_PREFETCH && entries.getFirst().answers == null) {
            getFreshEpochRead().requestEpoch(firstRoute, index -> !firstRoute.isAvoided(index));
        }
        for (Entry entry : entries) {
            if (entry.isOpen && (entry.answers == null || !entry.answers.followMap(context.router))) {
                entry.needsAllMembers = mayOmitContent && (entry.answers == null || entry.needsAllMembers);
                entry.needsCompletion = false;
                entry.answers = new ReplicaAnswers(Objects.requireNonNull(context.router.findRoute(entry.digest)));
            }
            advanceEntry(entry);
        }
        sendRequests();
    }

    @Override
    void handleTick() {
        permitFreshEpochRetry();
        mayCompleteEarly = context.loop.readNanos() - startNanos >= COMPLETION_DELAY_NANOS;
        for (Entry entry : entries) {
            if (entry.isOpen && entry.answers != null) {
                entry.answers.resetFailures();
            }
        }
        List<Entry> lateEntries =
                entries.stream().filter(this::isThirdMemberLate).toList();
        if (!lateEntries.isEmpty()
                && (mayCompleteEarly || context.router.getHedgePolicy().tryAcquireHedge())) {
            lateEntries.forEach(ExistenceCheck::startVerification);
        }
        advance();
    }

    private boolean isThirdMemberLate(Entry entry) {
        return entry.isOpen
                && entry.needsAllMembers
                && entry.quorumNanos > 0
                && context.loop.readNanos() - startNanos >= 2 * entry.quorumNanos;
    }

    private static void startVerification(Entry entry) {
        entry.needsAllMembers = false;
        entry.needsCompletion = false;
        entry.unverifiedAnswers = entry.answers;
        entry.answers = new ReplicaAnswers(Objects.requireNonNull(entry.answers).route);
    }

    /** The verification of a large blob ends by the deadline of its write, which grows with the size. */
    @Override
    long getDeadlineNanos() {
        return evidence.readsContent() && runningCompletionCount > 0
                ? context.loop.readNanos() + context.timeoutNanos
                : super.getDeadlineNanos();
    }

    @Override
    void handleDeadline(Failure failure) {
        finish(createLookupError(failure));
    }

    private void advanceEntry(Entry entry) {
        ReplicaAnswers answers = entry.answers;
        if (!entry.isOpen || answers == null || namespace == null) {
            return;
        }
        ReplicaAnswers unverified = entry.unverifiedAnswers;
        if ((entry.needsAllMembers ? hasAllAcknowledgments(answers) : answers.provesSaved())
                || (unverified != null && hasAllAcknowledgments(unverified))) {
            decideEntry(entry, Verdict.SAVED);
            return;
        }
        if (entry.quorumNanos == 0 && answers.provesSaved()) {
            entry.quorumNanos = Math.max(1, context.loop.readNanos() - startNanos);
        }
        Peer holder = answers.findPeer(Answer.ACKNOWLEDGED);
        holder = holder == null ? answers.findPeer(Answer.HELD) : holder;
        if (holder != null && evidence == Evidence.CLAIM) {
            decideEntry(entry, Verdict.SAVED);
            return;
        }
        if (holder == null && checkAbsence(answers)) {
            decideEntry(entry, Verdict.MISSING);
            return;
        }

        enqueueQueries(entry, answers, isStalled() || !hasPromptQuorum(answers.route));
        boolean isMapPending = context.router.isMapBehind() || routedEpoch != context.router.getEpoch();
        // Under overload every answer is late, and completions would add a read and a write for each digest.
        if (entry.isCompleting || isAnswerExpected(answers) || (isMapPending && !mayCompleteEarly)) {
            return;
        }
        if (holder != null && answers.expectsPromptAnswer() && prefersAnswerToCompletions()) {
            return;
        }
        if (holder != null && entry.needsAllMembers) {
            startVerification(entry);
            advanceEntry(entry);
        } else if (holder != null) {
            entry.isCompleting = entry.needsCompletion && (unverified == null || !isAnswerExpected(unverified));
            if (entry.isCompleting) {
                queuedCompletions.addLast(new Completion(entry, holder));
            }
        } else if (mayCompleteEarly && answers.getProof().isCoverUnattainable()) {
            // Only an operator can end this state, and the caller's upload need not wait for the deadline.
            decideEntry(entry, Verdict.UNDECIDED);
        } else if (!answers.getProof().isCovered()) {
            answers.includeFormerHolders();
            enqueueQueries(entry, answers, true);
        }
    }

    /** One late answer may decide more digests than a round of completions, each of which reads or copies a blob. */
    private boolean prefersAnswerToCompletions() {
        return remainingCount > MAX_CONCURRENT_COMPLETIONS
                && context.loop.readNanos() - startNanos < REQUEST_TIMEOUT_NANOS;
    }

    private boolean isAnswerExpected(ReplicaAnswers answers) {
        return mayCompleteEarly ? answers.isQueuedAtWorkingNode() : answers.expectsPromptAnswer();
    }

    private static boolean hasAllAcknowledgments(ReplicaAnswers answers) {
        return answers.countAnswers(Answer.ACKNOWLEDGED) == ReplicaSet.SIZE;
    }

    private static boolean hasPromptQuorum(Route route) {
        int promptCount = 0;
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            promptCount += route.isAvoided(index) ? 0 : 1;
        }
        return promptCount >= ReplicaSet.WRITE_QUORUM;
    }

    private void enqueueQueries(Entry entry, ReplicaAnswers answers, boolean includesAvoided) {
        for (int index = 0; index < answers.route.getPeerCount(); index++) {
            if (answers.getAnswer(index) == Answer.UNASKED && (includesAvoided || !answers.route.isAvoided(index))) {
                answers.markPending(index);
                unsentQueries
                        .computeIfAbsent(
                                new QueryGroup(
                                        answers.route.getPeer(index),
                                        evidence.readsContent() && !entry.needsAllMembers),
                                _ -> new ArrayList<>())
                        .add(new DigestQuery(entry, answers, index));
            }
        }
    }

    /** Sends what {@link #advanceEntry} has queued, or finishes if nothing remains to be decided. */
    private void sendRequests() {
        if (remainingCount == 0) {
            finish(null);
            return;
        }
        unsentQueries.forEach((group, queries) -> {
            Namespace routedNamespace = Objects.requireNonNull(namespace);
            boolean isLeaseOptional =
                    evidence == Evidence.CONTENT_WITHOUT_MAJORITY && !routedNamespace.hasFencedChecks();
            List<Digest> digests = new ArrayList<>(queries.size());
            long minEpoch = 0;
            for (DigestQuery digestQuery : queries) {
                digests.add(digestQuery.entry().digest);
                minEpoch = Math.max(minEpoch, digestQuery.answers().route.getMinAnswerEpoch());
            }
            group.peer()
                    .sendRequest(
                            Lane.INTERACTIVE,
                            new CheckDigests(
                                    minEpoch,
                                    routedNamespace.id(),
                                    digests,
                                    group.shouldVerify(),
                                    isLeaseOptional,
                                    evidence != Evidence.CONTENT_ALWAYS && !routedNamespace.hasRetention(),
                                    evidence == Evidence.CLAIM),
                            CHECK_TIMEOUT_NANOS,
                            response -> handleResponse(queries, response));
        });
        unsentQueries.clear();
        while (runningCompletionCount < MAX_CONCURRENT_COMPLETIONS && !queuedCompletions.isEmpty()) {
            startCompletion(queuedCompletions.removeFirst());
        }
    }

    private void handleResponse(List<DigestQuery> queries, Response response) {
        if (isFinished()) {
            return;
        }
        Holdings accepted = null;
        if (!(response instanceof Holdings reported) || reported.holdings().size() != queries.size()) {
            Failure failure = convertToFailure(response);
            for (DigestQuery query : queries) {
                Route route = query.answers().route;
                if (checkRefusal(failure, route.getPeer(query.peerIndex()), route)) {
                    handleDeadline(failure);
                    return;
                }
            }
            recordFailure(failure);
        } else {
            awaitAnswerEpoch(reported.epoch());
            accepted = reported;
        }
        for (int index = 0; index < queries.size(); index++) {
            DigestQuery digestQuery = queries.get(index);
            ReplicaAnswers answers = digestQuery.answers();
            if (accepted == null) {
                answers.recordAnswer(digestQuery.peerIndex(), Answer.FAILED);
            } else if (evidence == Evidence.CLAIM && accepted.holdings().get(index) == Holding.HELD) {
                // As a copy does for a read, a claim counts at any epoch.
                answers.recordAnswer(digestQuery.peerIndex(), Answer.HELD);
            } else {
                answers.followMap(context.router);
                answers.recordAnswer(
                        digestQuery.peerIndex(),
                        convertToAnswer(accepted.holdings().get(index)),
                        accepted.epoch());
            }
            Entry entry = digestQuery.entry();
            if (answers.equals(entry.answers) && digestQuery.peerIndex() < ReplicaSet.SIZE) {
                entry.needsCompletion |= accepted != null
                        ? accepted.holdings().get(index) != Holding.ACKNOWLEDGED
                        : context.loop.readNanos() - startNanos >= CHECK_TIMEOUT_NANOS
                                && answers.route
                                        .getPeer(digestQuery.peerIndex())
                                        .hasAnsweredRecently();
            }
            advanceEntry(entry);
        }
        sendRequests();
        if (!isFinished() && routedEpoch != context.router.getEpoch()) {
            advance();
        }
    }

    private static Answer convertToAnswer(Holding holding) {
        return switch (holding) {
            case ABSENT -> Answer.ABSENT;
            case ACKNOWLEDGED -> Answer.ACKNOWLEDGED;
            case HELD -> Answer.HELD;
            case UNKNOWN -> Answer.FAILED;
        };
    }

    private void startCompletion(Completion completion) {
        Entry entry = completion.entry();
        if (!entry.isOpen) {
            return;
        }
        runningCompletionCount++;
        ReadOperation.startRead(context, new ReadQuery.Inline(entry.digest), completion.holder(), (result, holder) -> {
            if (result instanceof GetResult.Found found) {
                WriteOperation.startWrite(
                        context,
                        new WriteTarget(namespaceName, entry.digest, true, true),
                        ClusterSource.createSource(context, entry.digest, found, holder),
                        WriteOperation.NEWEST_EPOCH,
                        written -> endCompletion(
                                entry, written instanceof PutResult.Saved ? Verdict.SAVED : Verdict.UNDECIDED));
            } else {
                endCompletion(entry, result instanceof GetResult.NotFound ? Verdict.MISSING : Verdict.UNDECIDED);
            }
        });
    }

    private void endCompletion(Entry entry, Verdict verdict) {
        runningCompletionCount--;
        if (!isFinished()) {
            decideEntry(entry, verdict);
            sendRequests();
        }
    }

    private void decideEntry(Entry entry, Verdict verdict) {
        if (entry.isOpen) {
            entry.isOpen = false;
            entry.verdict = verdict;
            remainingCount--;
        }
    }

    private void finish(@Nullable Failed cause) {
        markFinished();
        callback.accept(entries.stream().map(entry -> entry.verdict).toList(), cause);
    }
}
