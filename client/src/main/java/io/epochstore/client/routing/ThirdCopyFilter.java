package io.epochstore.client.routing;

import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Decides which third copies of small writes one node is spared. An overloaded node then has time for the writes that need its
 * acknowledgment, and fetches the others by sync, in batches and at its own rate. See {@code journal/slow-nodes.md}.
 */
public final class ThirdCopyFilter {
    /** After this many, one copy is sent to measure the node again. A count suits any number of clients, which a time would not. */
    private static final int MAX_SKIP_COUNT = 7;

    /** A client with few writes would otherwise skip a recovered node for minutes. */
    private static final long EVIDENCE_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final WriteLatency writeLatency;
    private final LinkWindow linkWindow;
    private long overloadEndNanos;
    private int skipCount;

    /** A node refuses writes in order to keep serving reads, so a prompt read then proves nothing. */
    private boolean hasRefusedWrite;

    ThirdCopyFilter(EventLoop loop, WriteLatency writeLatency, LinkWindow linkWindow) {
        this.linkWindow = linkWindow;
        this.loop = loop;
        this.writeLatency = writeLatency;
        overloadEndNanos = loop.readNanos();
    }

    /** Whether the node has lately been late, and not prompt since. */
    public boolean isOverloaded() {
        return loop.readNanos() - overloadEndNanos < 0 && !linkWindow.isCongested();
    }

    /** Returns whether to skip this copy for an overloaded node. */
    public boolean trySkipCopy() {
        skipCount = (skipCount + 1) % (MAX_SKIP_COUNT + 1);
        return skipCount != 0;
    }

    void recordWrite(long latencyNanos) {
        if (latencyNanos > writeLatency.getLateNanos()) {
            markOverloaded();
        } else if (2 * latencyNanos <= writeLatency.getLateNanos()) {
            hasRefusedWrite = false;
            overloadEndNanos = loop.readNanos();
        }
    }

    void recordRefusedWrite() {
        hasRefusedWrite = true;
        markOverloaded();
    }

    /** Records a small read or a probe. {@code isPrompt} is by the standard of reads. */
    void recordQuery(long latencyNanos, boolean isPrompt) {
        if (latencyNanos > writeLatency.getLateNanos()) {
            markOverloaded();
        } else if (isPrompt && !hasRefusedWrite) {
            overloadEndNanos = loop.readNanos();
        }
    }

    private void markOverloaded() {
        if (linkWindow.isCongested()) {
            return;
        }
        if (!isOverloaded()) {
            skipCount = 0;
        }
        overloadEndNanos = loop.readNanos() + EVIDENCE_EXPIRY_NANOS;
    }
}
