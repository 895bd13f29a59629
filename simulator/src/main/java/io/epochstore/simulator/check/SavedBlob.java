package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The acknowledgments of one blob in one epoch. Two of them save it.
 *
 * <p>The failure model promises nothing once every acknowledged copy is destroyed before its set settles. The
 * <em>guarantors</em> are the machines whose copies the promises rest on: first those that acknowledged, and after each
 * settle the current members. A disk loss or a {@code FAILED} decision removes a guarantor.
 */
public final class SavedBlob {
    final Digest digest;
    final long epoch;
    final Set<StorageMachine> acknowledgers = new LinkedHashSet<>();
    final Set<StorageMachine> guarantors = new LinkedHashSet<>();

    /** The end of the set that acknowledged the blob, or {@link Long#MAX_VALUE} while it is current. */
    long setEndEpoch = Long.MAX_VALUE;

    boolean isLost;

    SavedBlob(Digest digest, long epoch) {
        this.digest = digest;
        this.epoch = epoch;
    }

    public Digest getDigest() {
        return digest;
    }

    /** Whether the faults have exceeded the failure model for this blob. */
    public boolean isLost() {
        return isLost;
    }

    boolean isSaved() {
        return acknowledgers.size() >= ReplicaSet.WRITE_QUORUM;
    }

    @Override
    public String toString() {
        return "blob %s (saved in epoch=%d by %s)".formatted(Traces.abbreviate(digest), epoch, acknowledgers);
    }
}
