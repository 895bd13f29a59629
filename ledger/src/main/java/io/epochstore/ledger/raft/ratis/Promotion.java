package io.epochstore.ledger.raft.ratis;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;

/**
 * When a joining member becomes a voter. Ratis promotes it by its match index, but P9 counts a member only once it has applied
 * the log. So the member reports as committed only what it has applied, and the leader holds the match index near that.
 * Ratis marks the appends to such a member as initializing.
 */
final class Promotion {
    /** How many committed entries a new member may lack when it becomes a voter, and how many more it may have yet to apply. */
    static final int MAX_LAG_ENTRIES = 32;

    private Promotion() {}

    /**
     * On the member: keeps its election timer from starting until its own log names it as a voter. The leader may promote it
     * earlier.
     */
    static AppendEntriesRequestProto deferElections(RaftServer server, AppendEntriesRequestProto request)
            throws IOException {
        return RatisTypes.getDivision(server, request.getServerRequest())
                                .getRaftConf()
                                .getPeer(server.getId())
                        == null
                ? request.toBuilder().setInitializing(true).build()
                : request;
    }

    /** On the member: while it is joining, lowers the commit index of {@code reply} to the applied index. */
    static AppendEntriesReplyProto limitFollowerCommit(
            RaftServer server, AppendEntriesRequestProto request, AppendEntriesReplyProto reply) throws IOException {
        if (!request.getInitializing()) {
            return reply;
        }
        long appliedIndex = RatisTypes.getDivision(server, request.getServerRequest())
                .getInfo()
                .getLastAppliedIndex();
        return reply.toBuilder()
                .setFollowerCommit(Math.min(reply.getFollowerCommit(), appliedIndex))
                .build();
    }

    /** On the leader: returns the match index to record for a follower that has stored the log up to {@code matchIndex}. */
    static long limitMatchIndex(AppendEntriesRequestProto request, AppendEntriesReplyProto reply, long matchIndex) {
        return request.getInitializing()
                ? Math.min(matchIndex, reply.getFollowerCommit() + MAX_LAG_ENTRIES)
                : matchIndex;
    }
}
