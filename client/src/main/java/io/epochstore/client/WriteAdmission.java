package io.epochstore.client;

import io.epochstore.client.routing.RequestWindow;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.TrafficClass;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ReplicaSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a small write wait as a whole, before any copy is sent. If each copy waited by itself, an overloaded client would send
 * each member other writes, and few would reach a quorum. See {@code journal/surge.md}.
 *
 * <p>The write first waits as a read would, for one member's read window, so that both kinds are shed in equal proportion. It
 * then waits for the write windows of a quorum.
 */
final class WriteAdmission {
    private record Stage(TrafficClass trafficClass, int memberCount) {}

    private static final List<Stage> STAGES = List.of(
            new Stage(TrafficClass.SMALL_READ, 1), new Stage(TrafficClass.SMALL_WRITE, ReplicaSet.WRITE_QUORUM));

    private final ClientOperation operation;
    private int stageIndex;
    private RequestWindow.@Nullable Waiter waiter;

    /** The live members' windows when {@code waiter} was created. */
    private List<RequestWindow> windows = List.of();

    WriteAdmission(ClientOperation operation, long size) {
        this.operation = operation;
        stageIndex = size <= Limits.MAX_INLINE_BYTES ? 0 : STAGES.size();
    }

    /** Returns whether the write may send its copies. If not, the operation is advanced when its turn comes. */
    boolean tryAdmit(Route route) {
        while (!isAdmitted()) {
            Stage stage = STAGES.get(stageIndex);
            int missingCount = countMissingWindows(route, stage);
            if (missingCount > 0) {
                joinQueues(route, stage, missingCount);
                return false;
            }
            completeStage();
            operation.resumeTicks();
        }
        return true;
    }

    boolean isAdmitted() {
        return stageIndex == STAGES.size();
    }

    boolean isWaiting() {
        return waiter != null;
    }

    void leaveQueues() {
        if (waiter != null) {
            waiter.cancel();
            waiter = null;
        }
    }

    private void completeStage() {
        leaveQueues();
        stageIndex++;
    }

    /** Keeps the write's position in the queues, unless a new map has changed the members. */
    private void joinQueues(Route route, Stage stage, int missingCount) {
        List<RequestWindow> liveWindows = IntStream.range(0, ReplicaSet.SIZE)
                .filter(route::isLive)
                .mapToObj(index -> route.getPeer(index).getWindow(stage.trafficClass()))
                .toList();
        if (waiter != null && liveWindows.equals(windows)) {
            return;
        }
        leaveQueues();
        windows = liveWindows;
        waiter = operation.createWaiter(missingCount, this::completeStage);
        for (RequestWindow window : windows) {
            if (window.isFull()) {
                window.addWaiter(waiter);
            }
        }
    }

    /** Returns how many of the live members' full windows must get a free slot. */
    private static int countMissingWindows(Route route, Stage stage) {
        int fullCount = 0;
        int freeCount = 0;
        for (int index = 0; index < ReplicaSet.SIZE && freeCount < stage.memberCount(); index++) {
            if (!route.isLive(index)) {
                continue;
            }
            if (route.getPeer(index).getWindow(stage.trafficClass()).isFull()) {
                fullCount++;
            } else {
                freeCount++;
            }
        }
        return Math.min(fullCount, stage.memberCount() - freeCount);
    }
}
