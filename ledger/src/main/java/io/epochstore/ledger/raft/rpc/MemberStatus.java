package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.process.BootId;
import io.epochstore.core.version.ProcessVersion;
import java.util.Collection;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a member says about itself.
 *
 * @param startId differs at each start of the process, and so whenever the disk may have been exchanged
 * @param earlierAppliedIndex its applied index of at least 5 s ago, or -1
 * @param leaderName null if it knows no leader
 * @param isCaughtUp whether it is a voter that has applied an entry committed after its start. In an answer to
 *     {@code GetStatus}, it has also copied the history
 * @param credentials null without TLS
 * @param bootId of the member's machine, or null if that has none
 */
@Tag(4)
public record MemberStatus(
        Voter voter,
        UUID startId,
        ProcessVersion version,
        VoterSet voterSet,
        long term,
        EntryId lastEntry,
        long appliedIndex,
        long earlierAppliedIndex,
        boolean isLeader,
        @Nullable String leaderName,
        boolean isCaughtUp,
        @Nullable CredentialStatus credentials,
        @Since(3) @Nullable UUID bootId)
        implements MemberReply {
    /** Creates the status of a member on this machine. */
    public MemberStatus(
            Voter voter,
            UUID startId,
            ProcessVersion version,
            VoterSet voterSet,
            long term,
            EntryId lastEntry,
            long appliedIndex,
            long earlierAppliedIndex,
            boolean isLeader,
            @Nullable String leaderName,
            boolean isCaughtUp,
            @Nullable CredentialStatus credentials) {
        this(
                voter,
                startId,
                version,
                voterSet,
                term,
                lastEntry,
                appliedIndex,
                earlierAppliedIndex,
                isLeader,
                leaderName,
                isCaughtUp,
                credentials,
                BootId.CURRENT);
    }

    /** Whether this member has yet to apply an entry that one of {@code statuses} applied at least 5 s ago. */
    public boolean isLagging(Collection<MemberStatus> statuses) {
        return statuses.stream().anyMatch(status -> status.earlierAppliedIndex > appliedIndex);
    }
}
