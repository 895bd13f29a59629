package io.epochstore.client;

import io.epochstore.client.ReplicaAnswers.Answer;
import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.TrafficClass;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ReplicaSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the node that a read asks next. A result is an index of the route, or -1 if no node may be asked. */
final class ReplicaSelector {
    /** Weights of the criteria by which a node is chosen. The number of its pending reads has weight 1. */
    private static final long AVOIDED_COST = 1L << 40;

    private static final long ALREADY_ASKED_COST = 1L << 38;
    private static final long NOT_PREFERRED_COST = 1L << 36;
    private static final long RANK_COST = 1L << 32;

    /** A blob that is not hot leaves its primary replica once that has this many pending reads more than twice another's. */
    private static final long NON_PRIMARY_COST = 8;

    /** The same for a replica in this process. It exceeds the reads that a gateway starts in one iteration of its loop. */
    private static final long NON_LOCAL_COST = 256;

    private ReplicaSelector() {}

    /**
     * Favors a replica in this process, which needs no socket. Otherwise it favors the primary replica of {@code digest}, so
     * that only one node caches the blob, unless the blob is hot and its reads are spread over all replicas.
     */
    static int findBestNode(
            ReplicaAnswers answers,
            TrafficClass trafficClass,
            @Nullable Peer preferredHolder,
            Digest digest,
            boolean isHot,
            RandomGenerator random) {
        int localIndex = answers.route.getLocalIndex();
        if (isHot && localIndex < 0) {
            return findCheapestNode(answers, trafficClass, preferredHolder, random.nextInt(ReplicaSet.SIZE), 0);
        }
        return findCheapestNode(
                answers,
                trafficClass,
                preferredHolder,
                localIndex < 0 ? Route.getPrimaryIndex(digest) : localIndex,
                localIndex < 0 ? NON_PRIMARY_COST : NON_LOCAL_COST);
    }

    /** Once a node has said "absent" the read is under way and needs the other answers, so a full window does not stop it. */
    static boolean mayAskNode(ReplicaAnswers answers, TrafficClass trafficClass, int index) {
        return answers.getAnswer(index) == Answer.UNASKED
                && (!answers.route.getPeer(index).getWindow(trafficClass).isFull()
                        || answers.countAnswers(Answer.ABSENT) > 0);
    }

    private static int findCheapestNode(
            ReplicaAnswers answers,
            TrafficClass trafficClass,
            @Nullable Peer preferredHolder,
            int startIndex,
            long otherNodeCost) {
        Route route = answers.route;
        int peerCount = route.getPeerCount();
        int bestIndex = -1;
        long bestCost = Long.MAX_VALUE;
        for (int step = 0; step < peerCount; step++) {
            int index = (startIndex + step) % peerCount;
            if (mayAskNode(answers, trafficClass, index)) {
                Peer peer = route.getPeer(index);
                long cost = (route.isAvoided(index) ? AVOIDED_COST : 0)
                        + (answers.wasAsked(index) ? ALREADY_ASKED_COST : 0)
                        + (peer.equals(preferredHolder) ? 0 : NOT_PREFERRED_COST)
                        + route.getRank(index) * RANK_COST
                        + peer.getPendingReadCount()
                        + (otherNodeCost > 0 && step > 0 ? otherNodeCost + peer.getPendingReadCount() : 0);
                if (cost < bestCost) {
                    bestCost = cost;
                    bestIndex = index;
                }
            }
        }
        return bestIndex;
    }
}
