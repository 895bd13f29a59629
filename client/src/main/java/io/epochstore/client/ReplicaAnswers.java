package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.Router;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one digest's requests to the nodes of one route, from which an operation decides whom to ask next. Only answers
 * from maps that agree with the route's on the partition count. What "absent" answers prove is up to {@link AbsenceProof}.
 */
final class ReplicaAnswers {
    /** The state of one node. */
    enum Answer {
        /** A former holder that is not to be asked while the members may still decide the operation. */
        EXCLUDED,
        UNASKED,
        PENDING,
        /** An error, an answer that does not count, or a copy in an unknown state. */
        FAILED,
        ABSENT,
        HELD,
        ACKNOWLEDGED
    }

    /** An answer from an epoch that the client has yet to compare with the route's. */
    private record EarlyAnswer(int index, Answer answer, long epoch) {}

    final Route route;
    private final Answer[] answers;

    /** Unlike {@link #answers}, this survives {@link #resetFailures}. */
    private final boolean[] wasAsked;

    /** Created on demand, since most reads find their blob. */
    private @Nullable AbsenceProof proof;

    /** The epoch of the newest map in which the route is known to be unchanged. */
    private long unchangedEpoch;

    private @Nullable List<EarlyAnswer> earlyAnswers;

    /** The indexes of the members whose pending request precedes a former holder's "absent". */
    private @Nullable BitSet outdatedRequests;

    ReplicaAnswers(Route route) {
        this.route = route;
        unchangedEpoch = route.getEpoch();
        answers = new Answer[route.getPeerCount()];
        wasAsked = new boolean[answers.length];
        Arrays.fill(answers, 0, route.getMemberCount(), Answer.UNASKED);
        Arrays.fill(answers, route.getMemberCount(), answers.length, Answer.EXCLUDED);
    }

    Answer getAnswer(int index) {
        return answers[index];
    }

    void markPending(int index) {
        answers[index] = Answer.PENDING;
        wasAsked[index] = true;
    }

    boolean wasAsked(int index) {
        return wasAsked[index];
    }

    /** Returns whether the answers still count in the router's newest map. If so, that includes those that were ahead of the last one. */
    boolean followMap(Router router) {
        if (router.getEpoch() == unchangedEpoch) {
            return true;
        }
        ClusterMap map = Objects.requireNonNull(router.findMap());
        if (map.epoch() < unchangedEpoch || !route.isUnchangedIn(map)) {
            return false;
        }
        unchangedEpoch = map.epoch();
        List<EarlyAnswer> candidates = Objects.requireNonNullElse(earlyAnswers, List.of());
        earlyAnswers = null;
        candidates.forEach(early -> recordAnswer(early.index, early.answer, early.epoch));
        return true;
    }

    /** Records an answer from a node at {@code epoch}. One that is ahead counts as a failure until {@link #followMap} has reached it. */
    void recordAnswer(int index, Answer answer, long epoch) {
        if (epoch > unchangedEpoch && !mayNeedFormerHolders()) {
            earlyAnswers = Objects.requireNonNullElseGet(earlyAnswers, ArrayList::new);
            earlyAnswers.add(new EarlyAnswer(index, answer, epoch));
        }
        recordAnswer(index, epoch >= route.getMinAnswerEpoch() && epoch <= unchangedEpoch ? answer : Answer.FAILED);
    }

    /** A failure does not replace an early answer of the same node that has counted since. */
    void recordAnswer(int index, Answer answer) {
        if (outdatedRequests != null && outdatedRequests.get(index)) {
            outdatedRequests.clear(index);
            if (answer == Answer.ABSENT) {
                answers[index] = Answer.UNASKED;
                return;
            }
        }
        if (answer == Answer.ABSENT
                && index >= route.getMemberCount()
                && mayNeedFormerHolders()
                && !getProof().isCovered()) {
            discardMemberAbsences();
        }
        if (answer != Answer.FAILED || answers[index] == Answer.PENDING) {
            answers[index] = answer;
        }
        if (answer == Answer.ABSENT) {
            getProof().recordAbsent(route.getPeer(index).getNodeId());
        }
    }

    /** Whether a cover may include the former holders, which only that of a declared loss does (P5d). */
    private boolean mayNeedFormerHolders() {
        return route.getPeerCount() > route.getMemberCount()
                && route.getAssignment().listSets().stream().anyMatch(route.getMap()::hasDeclaredMember);
    }

    /** A former holder may have handed the blob over to the members since they answered (P10), so they are asked again. */
    private void discardMemberAbsences() {
        outdatedRequests = new BitSet();
        for (int index = 0; index < route.getMemberCount(); index++) {
            outdatedRequests.set(index, answers[index] == Answer.PENDING);
            if (answers[index] == Answer.ABSENT) {
                answers[index] = Answer.UNASKED;
                getProof().discardAbsent(route.getPeer(index).getNodeId());
            }
        }
    }

    /** P6: whether the answers prove the blob absent, given the result of a ledger read. */
    boolean provesAbsent(long freshEpoch) {
        return getProof().provesAbsent(freshEpoch, unchangedEpoch);
    }

    AbsenceProof getProof() {
        if (proof == null) {
            proof = new AbsenceProof(route.getMap(), route.getAssignment());
        }
        return proof;
    }

    /** Makes the former holders eligible to be asked. */
    void includeFormerHolders() {
        for (int index = route.getMemberCount(); index < answers.length; index++) {
            if (answers[index] == Answer.EXCLUDED) {
                answers[index] = Answer.UNASKED;
            }
        }
    }

    /** Includes the former holders if {@code knownHolder} is one, or if no further answer of a member is expected soon. */
    void includeFormerHoldersIfNeeded(@Nullable Peer knownHolder) {
        for (int index = route.getMemberCount(); index < answers.length; index++) {
            if (answers[index] == Answer.EXCLUDED
                    && (route.getPeer(index).equals(knownHolder) || !expectsMemberAnswer())) {
                includeFormerHolders();
            }
        }
    }

    int countAnswers(Answer expected) {
        int count = 0;
        for (Answer answer : answers) {
            if (answer == expected) {
                count++;
            }
        }
        return count;
    }

    /** Returns the first node with this answer, or null. */
    @Nullable
    Peer findPeer(Answer expected) {
        for (int index = 0; index < answers.length; index++) {
            if (answers[index] == expected) {
                return route.getPeer(index);
            }
        }
        return null;
    }

    /** Returns the nodes that have not answered "absent". */
    Stream<Peer> streamPossibleHolders() {
        return IntStream.range(0, answers.length)
                .filter(index -> answers[index] != Answer.ABSENT)
                .mapToObj(route::getPeer);
    }

    /** Makes the nodes that failed eligible to be asked again. */
    void resetFailures() {
        for (int index = 0; index < answers.length; index++) {
            if (answers[index] == Answer.FAILED) {
                answers[index] = Answer.UNASKED;
            }
        }
    }

    /** Whether an answer is pending from a node that is expected to give it promptly. */
    boolean expectsPromptAnswer() {
        for (int index = 0; index < answers.length; index++) {
            if (answers[index] == Answer.PENDING && !route.isAvoided(index)) {
                return true;
            }
        }
        return false;
    }

    /** Whether a request waits at a node that is working through its queue, however slowly. */
    boolean isQueuedAtWorkingNode() {
        for (int index = 0; index < answers.length; index++) {
            if (answers[index] == Answer.PENDING && route.getPeer(index).hasAnsweredRecently()) {
                return true;
            }
        }
        return false;
    }

    /** Whether {@link #isQueuedAtWorkingNode}, and only avoided nodes are left to ask. */
    boolean isQueuedWithoutAlternative() {
        for (int index = 0; index < answers.length; index++) {
            if (answers[index] == Answer.ABSENT || (answers[index] == Answer.UNASKED && !route.isAvoided(index))) {
                return false;
            }
        }
        return isQueuedAtWorkingNode();
    }

    /** Whether some node was never asked, and every other one has sent this client no response for {@code minSilenceNanos}. */
    boolean hasAskedOnlySilentNodes(long minSilenceNanos) {
        boolean hasUnaskedNode = false;
        for (int index = 0; index < answers.length; index++) {
            if (wasAsked[index] && route.getPeer(index).getSilenceNanos() < minSilenceNanos) {
                return false;
            }
            hasUnaskedNode |= !wasAsked[index];
        }
        return hasUnaskedNode;
    }

    /** P3: two current members have acknowledged a durable copy in one partition epoch. */
    boolean provesSaved() {
        return countAnswers(Answer.ACKNOWLEDGED) >= ReplicaSet.WRITE_QUORUM;
    }

    private boolean expectsMemberAnswer() {
        for (int index = 0; index < route.getMemberCount(); index++) {
            if ((answers[index] == Answer.UNASKED || answers[index] == Answer.PENDING) && !route.isAvoided(index)) {
                return true;
            }
        }
        return false;
    }
}
