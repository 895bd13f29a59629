package io.epochstore.ledger.raft.ratis;

import java.time.Duration;

/** Decides when a leader that commits nothing steps down. Counts polls, so that a pause of the whole process is no stall. */
final class StallDetector {
    static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    static final long MAX_STALLED_POLLS = Duration.ofSeconds(5).dividedBy(POLL_INTERVAL);

    /** Reads of absent blobs wait for an entry that a majority has stored. Their 5 s must also cover the election. */
    private static final long MAX_LAGGING_POLLS = Duration.ofMillis(1500).dividedBy(POLL_INTERVAL);

    /** The lagging polls need not be consecutive: a read may wait for several fsyncs, each of which is below the limit. */
    private static final long LAGGING_WINDOW_POLLS = Duration.ofMillis(2500).dividedBy(POLL_INTERVAL);

    /** What a member has achieved since the previous poll. */
    enum Progress {
        /** It does not lead, has nothing to do, or has advanced. */
        NORMAL,
        /** It leads and has not advanced, and another leader may do no better. */
        STALLED,
        /** It leads, and its disk has not advanced although a majority has stored the next entry without it. */
        LAGGING
    }

    private int stalledPollCount;

    /** One bit for each poll of the window, set if it was {@link Progress#LAGGING}. */
    private long laggingPollBits;

    /** Returns whether the leader must step down. */
    boolean recordPoll(Progress progress) {
        stalledPollCount = progress == Progress.NORMAL ? 0 : stalledPollCount + 1;
        boolean isLagging = progress == Progress.LAGGING;
        laggingPollBits = (laggingPollBits << 1 | (isLagging ? 1 : 0)) & ((1L << LAGGING_WINDOW_POLLS) - 1);
        return stalledPollCount >= MAX_STALLED_POLLS
                || (isLagging && Long.bitCount(laggingPollBits) >= MAX_LAGGING_POLLS);
    }
}
