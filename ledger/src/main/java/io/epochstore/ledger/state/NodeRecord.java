package io.epochstore.ledger.state;

import java.util.UUID;

/**
 * What the ledger stores about a node besides its entry in the cluster map.
 *
 * @param startId of its latest registration
 * @param movedBytes the counter that is already part of the cluster's total
 * @param isMaintenanceExpired whether its maintenance has lasted so long that its data is copied again
 * @param isFillCancelled whether an operator cancelled the {@code add} or {@code resume} that was moving data to it
 */
public record NodeRecord(UUID startId, MovedBytes movedBytes, boolean isMaintenanceExpired, boolean isFillCancelled) {
    static final NodeRecord NEW = new NodeRecord(new UUID(0, 0), MovedBytes.NONE, false, false);

    NodeRecord withStartId(UUID newStartId) {
        return new NodeRecord(newStartId, movedBytes, isMaintenanceExpired, isFillCancelled);
    }

    NodeRecord withMovedBytes(MovedBytes newMovedBytes) {
        return new NodeRecord(startId, newMovedBytes, isMaintenanceExpired, isFillCancelled);
    }

    NodeRecord withFlags(boolean newIsMaintenanceExpired, boolean newIsFillCancelled) {
        return new NodeRecord(startId, movedBytes, newIsMaintenanceExpired, newIsFillCancelled);
    }
}
