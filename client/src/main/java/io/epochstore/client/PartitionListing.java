package io.epochstore.client;

import io.epochstore.client.ReplicaAnswers.Answer;
import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.BlobRequest.ListBlobs;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.BlobList;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists a namespace from one digest toward the end of its partition. The result is the union of the claims of a cover, at one
 * fresh epoch, so each digest that it omits is absent by P6.
 */
final class PartitionListing extends LookupOperation {
    /** Allows for a node that reads a large partition's log between its other requests. */
    private static final long LIST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The most timeouts for which a listing waits at working nodes. */
    private static final int MAX_TIMEOUT_COUNT = 6;

    private final String namespaceName;
    private final Digest firstDigest;
    private final int maxCount;
    private final Consumer<ListResult> callback;

    /** The lists of the nodes that count as {@link Answer#ABSENT} in {@link #answers}. */
    private final List<BlobList> lists = new ArrayList<>();

    private @Nullable ReplicaAnswers answers;

    /** When a working node last had no capacity for the list, or a new epoch last voided the answers so far. */
    private long lastDeferralNanos = startNanos;

    PartitionListing(
            OperationContext context,
            String namespaceName,
            Digest firstDigest,
            int maxCount,
            Consumer<ListResult> callback) {
        super(context, context.smallReadTicks);
        this.namespaceName = namespaceName;
        this.firstDigest = firstDigest;
        this.maxCount = Math.min(maxCount, ListBlobs.MAX_COUNT);
        this.callback = callback;
    }

    /** Returns the highest digest of the partition of {@code digest}. */
    static Digest getPartitionEnd(Digest digest, int partitionBits) {
        return new Digest(digest.word0() | (-1L >>> partitionBits), -1, -1, -1);
    }

    @Override
    void advance() {
        Route route = context.router.findRoute(firstDigest);
        if (route == null) {
            awaitNewMap();
            return;
        }
        // A closed namespace is listed until it is deleted, so that its blobs can still be copied.
        Namespace namespace = route.getMap().namespaces().findByName(namespaceName);
        if (namespace == null) {
            if (checkFreshness(route)) {
                finish(createUnknownNamespaceError(route.getMap(), namespaceName));
            }
            return;
        }
        ReplicaAnswers routedAnswers = answers;
        if (routedAnswers == null || routedAnswers.route.getEpoch() != route.getEpoch()) {
            if (routedAnswers != null) {
                lastDeferralNanos = context.loop.readNanos();
            }
            routedAnswers = new ReplicaAnswers(route);
            answers = routedAnswers;
            lists.clear();
        }
        if (checkAbsence(routedAnswers)) {
            finish(mergeLists(route.getMap().partitionBits()));
        } else if (!routedAnswers.getProof().isCovered()) {
            routedAnswers.includeFormerHoldersIfNeeded(null);
            sendRequests(routedAnswers, new ListBlobs(route.getEpoch(), namespace.id(), firstDigest, maxCount));
        }
    }

    @Override
    void handleTick() {
        permitFreshEpochRetry();
        if (answers != null) {
            answers.resetFailures();
        }
        advance();
    }

    /** One failed range would end a listing of thousands, so it outlasts an overload. */
    @Override
    long getDeadlineNanos() {
        long extensionNanos = Math.min(lastDeferralNanos - startNanos, (MAX_TIMEOUT_COUNT - 1) * context.timeoutNanos);
        return super.getDeadlineNanos() + extensionNanos;
    }

    @Override
    void handleDeadline(Failure failure) {
        finish(createLookupError(failure));
    }

    private void sendRequests(ReplicaAnswers routedAnswers, ListBlobs request) {
        Route route = routedAnswers.route;
        for (int index = 0; index < route.getPeerCount(); index++) {
            if (routedAnswers.getAnswer(index) == Answer.UNASKED && (isStalled() || !route.isAvoided(index))) {
                int peerIndex = index;
                routedAnswers.markPending(index);
                route.getPeer(index)
                        .sendRequest(
                                Lane.BULK,
                                request,
                                LIST_TIMEOUT_NANOS,
                                response -> handleResponse(routedAnswers, peerIndex, response));
            }
        }
    }

    private void handleResponse(ReplicaAnswers routedAnswers, int peerIndex, Response response) {
        if (isFinished() || !routedAnswers.equals(answers)) {
            return;
        }
        Answer answer = Answer.FAILED;
        if (!(response instanceof BlobList list) || (list.blobs().isEmpty() && !list.isAtEnd())) {
            Failure failure = convertToFailure(response);
            Peer peer = routedAnswers.route.getPeer(peerIndex);
            if (checkRefusal(failure, peer, routedAnswers.route)) {
                handleDeadline(failure);
                return;
            }
            if (failure.code() == ErrorCode.OVERLOADED
                    || (failure.code() == ErrorCode.TIMEOUT && peer.getSilenceNanos() < LIST_TIMEOUT_NANOS)) {
                lastDeferralNanos = context.loop.readNanos();
            }
            recordFailure(failure);
            awaitAnswerEpoch(failure.epoch());
        } else if (list.epoch() != routedAnswers.route.getEpoch()) {
            awaitAnswerEpoch(list.epoch());
        } else {
            lists.add(list);
            answer = Answer.ABSENT;
        }
        routedAnswers.recordAnswer(peerIndex, answer);
        advance();
    }

    /** The range ends where the shortest list does. */
    private ListResult.Page mergeLists(int partitionBits) {
        Digest lastDigest = lists.stream()
                .filter(list -> !list.isAtEnd())
                .map(list -> list.blobs().getLast().digest())
                .min(Comparator.naturalOrder())
                .orElse(getPartitionEnd(firstDigest, partitionBits));
        List<ListedBlob> union = new ArrayList<>();
        // The replicas of a settled partition usually agree.
        lists.stream().map(BlobList::blobs).distinct().forEach(union::addAll);
        union.removeIf(blob -> blob.digest().compareTo(lastDigest) > 0);
        List<ListedBlob> blobs = ListedBlob.selectFirst(union, maxCount);
        return new ListResult.Page(
                blobs, blobs.size() == maxCount ? blobs.getLast().digest() : lastDigest);
    }

    private void finish(ListResult result) {
        markFinished();
        callback.accept(result);
    }
}
