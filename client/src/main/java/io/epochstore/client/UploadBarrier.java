package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the uploads of one write together. In a burst the two faster nodes would otherwise run ahead, and the third would get
 * its copies by sync, which costs all three more. See {@code journal/upload-flow-control.md}.
 */
final class UploadBarrier {
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Gives the write the same position in the queues of all nodes, so that two writes do not wait for each other. */
    final long rank;

    private final EventLoop loop;
    private final List<Peer> awaitedPeers = new ArrayList<>();
    private final Deque<Runnable> waitingUploads = new ArrayDeque<>();
    private EventLoop.@Nullable Timer timer;

    UploadBarrier(OperationContext context) {
        loop = context.loop;
        rank = context.nextUploadRank++;
    }

    /** Makes the other uploads wait until the one to {@code peer} has its slots, unless that node is known to be slow. */
    void addUpload(Peer peer) {
        awaitedPeers.add(peer);
    }

    /** Runs {@code start} once every upload has its slots or has ended, or after {@link #MAX_WAIT_NANOS}. */
    void awaitOthers(Peer peer, Runnable start) {
        waitingUploads.add(start);
        removeUpload(peer);
        if (!waitingUploads.isEmpty() && timer == null) {
            timer = loop.schedule(MAX_WAIT_NANOS, () -> {
                awaitedPeers.forEach(Peer::markSlowForUploads);
                awaitedPeers.clear();
                startUploads();
            });
        }
    }

    void removeUpload(Peer peer) {
        awaitedPeers.remove(peer);
        if (awaitedPeers.stream().allMatch(Peer::isSlowForUploads)) {
            startUploads();
        }
    }

    private void startUploads() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        while (!waitingUploads.isEmpty()) {
            waitingUploads.removeFirst().run();
        }
    }
}
