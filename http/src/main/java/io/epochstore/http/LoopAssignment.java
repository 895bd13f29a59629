package io.epochstore.http;

import io.epochstore.core.process.SmallRequestTracker;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Decides which loop serves one connection: its request loop or, for a large transfer, a bulk loop. */
final class LoopAssignment {
    /** After this many large transfers in a row, a connection stays on its bulk loop until it has a small request. */
    private static final int STICKY_TRANSFER_COUNT = 4;

    /** The same for a connection that has had a small request, since the next one would wait for the bulk loop's transfers. */
    private static final int MIXED_STICKY_TRANSFER_COUNT = 128;

    private final ServerLoop requestLoop;
    private final List<ServerLoop> bulkLoops;
    private ServerLoop targetLoop;
    private boolean isBulkExchange;
    /** The further large transfers after which the connection stays on its bulk loop. */
    private int missingTransferCount = STICKY_TRANSFER_COUNT;

    LoopAssignment(ServerLoop requestLoop, List<ServerLoop> bulkLoops) {
        this.requestLoop = requestLoop;
        this.bulkLoops = bulkLoops;
        targetLoop = requestLoop;
    }

    ServerLoop getTargetLoop() {
        return targetLoop;
    }

    /** Records that the present exchange is a large transfer, and returns whether that has changed the target. */
    boolean assignBulkLoop() {
        isBulkExchange = true;
        if (bulkLoops.isEmpty() || !targetLoop.equals(requestLoop)) {
            return false;
        }
        // Two random choices, since the counts omit the connections that are still moving.
        int index = ThreadLocalRandom.current().nextInt(bulkLoops.size());
        ServerLoop first = bulkLoops.get(index);
        ServerLoop second = bulkLoops.get((index + 1) % bulkLoops.size());
        targetLoop = first.getConnectionCount() <= second.getConnectionCount() ? first : second;
        return true;
    }

    void recordExchangeEnd() {
        if (!isBulkExchange) {
            SmallRequestTracker.SHARED.recordRequest();
        }
        missingTransferCount = isBulkExchange ? Math.max(missingTransferCount - 1, 0) : MIXED_STICKY_TRANSFER_COUNT;
        isBulkExchange = false;
        if (missingTransferCount > 0) {
            targetLoop = requestLoop;
        }
    }
}
