package io.epochstore.ledger.raft;

import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the history that a snapshot skipped, or that is damaged, from the other members. Thread-safe; its methods block. */
final class HistoryCopier {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCopier.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
    private static final Duration VERIFICATION_INTERVAL = Duration.ofDays(1);

    private final RatisReplica replica;
    private final MemberClient client;
    private final HistoryArchive archive;

    /** Whether all voters have answered since the archive was last complete, and none had the missing chunks. */
    private volatile boolean isGapPermanent;

    HistoryCopier(RatisReplica replica, MemberClient client, HistoryArchive archive) {
        this.replica = replica;
        this.client = client;
        this.archive = archive;
    }

    /** Completes the archive now, and after every snapshot from a leader. Never returns. */
    void maintainArchive() throws InterruptedException {
        long nextVerificationNanos = System.nanoTime();
        while (true) {
            if (System.nanoTime() - nextVerificationNanos >= 0) {
                archive.verifyChunks();
                nextVerificationNanos = System.nanoTime() + VERIFICATION_INTERVAL.toNanos();
            }
            completeArchive();
            Thread.sleep(isArchiveComplete() ? POLL_INTERVAL : RETRY_INTERVAL);
        }
    }

    /** Returns false if chunks are still missing, and a member that may have them does not answer. */
    boolean completeArchive() {
        boolean haveAllAnswered = true;
        for (Voter voter : replica.getVoterSet().listAllVoters()) {
            if (isArchiveComplete()) {
                isGapPermanent = false;
                return true;
            }
            try {
                archive.copyMissingChunks(client, voter.address());
            } catch (IOException e) {
                LOG.debug("cannot copy the history archive: {}", e.getMessage());
                haveAllAnswered = false;
            }
        }
        if (haveAllAnswered) {
            isGapPermanent = !isArchiveComplete();
        }
        return haveAllAnswered || isArchiveComplete();
    }

    /** Whether the archive lacks chunks that another member may have. Does not block. */
    boolean isCopyPending() {
        return !isGapPermanent && !isArchiveComplete();
    }

    private boolean isArchiveComplete() {
        return archive.isComplete(replica.getApplied().state().recentHistory());
    }
}
