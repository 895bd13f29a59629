package io.epochstore.ledger.process;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.quorum.Decision;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores the mark of a recovered log on every surveyed node. The members of the lost ledger, and that of an earlier recovery,
 * are then neither admitted nor able to confirm a decision.
 *
 * <p>The term is stored first, and then the entry, as in the two phases of Paxos. Of two concurrent recoveries that share a
 * node, the one with the lower term finds the other's term, or the other finds its entry.
 *
 * @param mayMissNode whether a node whose disk has failed may be the one node that a recovery misses
 */
record RecoveryFence(MemberClient client, NodeSurvey survey, boolean mayMissNode) {
    /**
     * Returns the number of nodes that have stored the mark. Throws {@link IOException} if that is too low, or a node has heard
     * from another ledger since the survey.
     */
    int raiseMarks(EntryId firstEntry) throws IOException {
        List<Endpoint> nodes = raiseMark(survey.listResponders(), Decision.createElectionMark(firstEntry.term()));
        return raiseMark(nodes, firstEntry.toMark()).size();
    }

    /** Returns those {@code nodes} that have stored {@code mark}. */
    private List<Endpoint> raiseMark(List<Endpoint> nodes, HighWaterMark mark) throws IOException {
        HighWaterMark expectedMark = survey.getHighestMark().merge(mark);
        List<Endpoint> markedNodes = new ArrayList<>(nodes);
        List<Response> responses = client.askNodes(nodes, new Request.RaiseMark(mark), NodeSurvey.NODE_TIMEOUT);
        for (int index = 0; index < nodes.size(); index++) {
            if (responses.get(index) instanceof Response.Failure failure
                    && failure.code() == ErrorCode.UNAVAILABLE
                    && mayMissNode
                    && markedNodes.size() == survey.listResponders().size()
                    && markedNodes.size() > 1) {
                markedNodes.remove(nodes.get(index));
                continue;
            }
            if (!(responses.get(index) instanceof Response.Mark answer)) {
                throw new IOException(
                        "the storage node %s has not stored the recovery's mark (%s); repeat the recovery, or if its disk has failed, stop that node first"
                                .formatted(nodes.get(index), responses.get(index)));
            }
            if (!expectedMark.merge(answer.mark()).equals(expectedMark) || answer.epoch() > survey.getHighestEpoch()) {
                throw new IOException(
                        "another recovery or a running ledger has reached the storage node %s, which has epoch=%d and %s; stop all members, and recover on one machine only"
                                .formatted(nodes.get(index), answer.epoch(), answer.mark()));
            }
        }
        return markedNodes;
    }
}
