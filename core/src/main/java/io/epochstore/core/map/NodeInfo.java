package io.epochstore.core.map;

import io.epochstore.core.codec.Since;
import io.epochstore.core.runtime.Endpoint;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A storage node in the cluster map.
 *
 * @param id a small number that is never reused, even if the name is
 * @param incarnation the epoch of the node's latest registration (P1)
 * @param storeIncarnation the epoch of its first registration with the present {@code storeId}
 * @param stopRequestEpoch the epoch of the request for the maintenance or, since version 5, the drain or retire that it is in (P8), or 0
 * @param lossEpoch the epoch in which it last became {@code FAILED} or registered without some of its data, or 0. It
 *     acknowledges no write below that epoch (P9).
 * @param isLossDeclared whether it is {@code FAILED}, and an operator has accepted the loss of its copies (P5)
 * @param isRetiring whether it is to release the partitions that it has been drained of (P10)
 * @param isFull whether it accepts no more data, so that substitutes take its writes
 * @param verificationMaxAgeNanos unless null, replaces {@code verification_max_age} for the maintenance that it is in
 * @param unapprovedLabels the rack and host of its latest registration, if they differ from those of {@code profile}, which placement uses
 */
public record NodeInfo(
        int id,
        NodeProfile profile,
        UUID storeId,
        long incarnation,
        long storeIncarnation,
        NodeState state,
        NodeHealth health,
        long stopRequestEpoch,
        @Since(2) long lossEpoch,
        @Since(2) boolean isLossDeclared,
        @Since(2) boolean isRetiring,
        @Since(2) boolean isFull,
        @Since(4) @Nullable Long verificationMaxAgeNanos,
        @Since(4) @Nullable NodeLabels unapprovedLabels) {

    /** Creates a node that has lost nothing, and is neither retiring nor full. */
    public NodeInfo(
            int id,
            NodeProfile profile,
            UUID storeId,
            long incarnation,
            long storeIncarnation,
            NodeState state,
            NodeHealth health,
            long stopRequestEpoch) {
        this(
                id,
                profile,
                storeId,
                incarnation,
                storeIncarnation,
                state,
                health,
                stopRequestEpoch,
                0,
                false,
                false,
                false,
                null,
                null);
    }

    public String name() {
        return profile.endpoint().name();
    }

    public Endpoint endpoint() {
        return profile.endpoint();
    }

    /** Whether the node is up and not to be stopped. Only such a member accepts writes (P3) or counts in P8. */
    public boolean isLive() {
        return health == NodeHealth.UP && !state.isMaintenance() && state != NodeState.RETIRED;
    }

    /** Whether the node may become a member of a replica set (P4). */
    public boolean canJoinSet() {
        return state == NodeState.ACTIVE && isLive();
    }

    /** Whether the node has restarted since {@code set} began, and so may have an older disk. */
    public boolean hasRestartedSince(ReplicaSet set) {
        return incarnation > set.startEpoch();
    }

    /** Whether the node has got a new data directory since {@code set} began. Unlike {@code FAILED}, that is permanent. */
    public boolean isReformattedSince(ReplicaSet set) {
        return storeIncarnation > set.startEpoch();
    }

    /** Whether some copies that the node had as a member of {@code set} are gone for good. */
    public boolean hasLostDataOf(ReplicaSet set) {
        return isReformattedSince(set) || set.hasMark(id, ReplicaSet.Mark.MISSING_RECORDS);
    }

    /** Whether the node is not expected to answer again. */
    public boolean isGone() {
        return health == NodeHealth.FAILED || state == NodeState.RETIRED;
    }

    /** Whether copies that the node acknowledged as a member of {@code set} are presumed gone. */
    public boolean isLostTo(ReplicaSet set) {
        return isGone() || hasLostDataOf(set);
    }

    /** Whether an operator has accepted the loss of all that the node cannot show of {@code set}. */
    public boolean isDeclaredLostTo(ReplicaSet set) {
        return isLossDeclared
                || (set.hasMark(id, ReplicaSet.Mark.LOSS_DECLARED) && (isReformattedSince(set) || !isGone()));
    }

    public NodeInfo withIncarnation(
            NodeProfile newProfile, UUID newStoreId, long newIncarnation, long newStoreIncarnation) {
        return new NodeInfo(
                id,
                newProfile,
                newStoreId,
                newIncarnation,
                newStoreIncarnation,
                state,
                health,
                stopRequestEpoch,
                lossEpoch,
                isLossDeclared,
                isRetiring,
                isFull,
                verificationMaxAgeNanos,
                unapprovedLabels);
    }

    public NodeInfo withState(NodeState newState, long newStopRequestEpoch) {
        return withState(newState, newStopRequestEpoch, newState.isMaintenance() ? verificationMaxAgeNanos : null);
    }

    public NodeInfo withState(NodeState newState, long newStopRequestEpoch, @Nullable Long newVerificationMaxAgeNanos) {
        return new NodeInfo(
                id,
                profile,
                storeId,
                incarnation,
                storeIncarnation,
                newState,
                health,
                newStopRequestEpoch,
                lossEpoch,
                isLossDeclared,
                isRetiring,
                isFull,
                newVerificationMaxAgeNanos,
                unapprovedLabels);
    }

    /** Returns the rack and host of the node's latest registration. */
    public NodeLabels getRegisteredLabels() {
        return unapprovedLabels != null ? unapprovedLabels : profile.getLabels();
    }

    /** Sets the labels that placement uses. The registered ones become unapproved if they differ. */
    public NodeInfo withApprovedLabels(NodeLabels labels) {
        return withLabels(labels, getRegisteredLabels());
    }

    public NodeInfo withLabels(NodeLabels approvedLabels, NodeLabels registeredLabels) {
        return new NodeInfo(
                id,
                profile.withLabels(approvedLabels),
                storeId,
                incarnation,
                storeIncarnation,
                state,
                health,
                stopRequestEpoch,
                lossEpoch,
                isLossDeclared,
                isRetiring,
                isFull,
                verificationMaxAgeNanos,
                approvedLabels.equals(registeredLabels) ? null : registeredLabels);
    }

    public NodeInfo withHealth(NodeHealth newHealth) {
        return new NodeInfo(
                id,
                profile,
                storeId,
                incarnation,
                storeIncarnation,
                state,
                newHealth,
                stopRequestEpoch,
                lossEpoch,
                isLossDeclared,
                isRetiring,
                isFull,
                verificationMaxAgeNanos,
                unapprovedLabels);
    }

    public NodeInfo withLoss(long newLossEpoch, boolean newIsLossDeclared) {
        return new NodeInfo(
                id,
                profile,
                storeId,
                incarnation,
                storeIncarnation,
                state,
                health,
                stopRequestEpoch,
                newLossEpoch,
                newIsLossDeclared,
                isRetiring,
                isFull,
                verificationMaxAgeNanos,
                unapprovedLabels);
    }

    public NodeInfo withRetiring(boolean newIsRetiring) {
        return new NodeInfo(
                id,
                profile,
                storeId,
                incarnation,
                storeIncarnation,
                state,
                health,
                stopRequestEpoch,
                lossEpoch,
                isLossDeclared,
                newIsRetiring,
                isFull,
                verificationMaxAgeNanos,
                unapprovedLabels);
    }

    public NodeInfo withFull(boolean newIsFull) {
        return new NodeInfo(
                id,
                profile,
                storeId,
                incarnation,
                storeIncarnation,
                state,
                health,
                stopRequestEpoch,
                lossEpoch,
                isLossDeclared,
                isRetiring,
                newIsFull,
                verificationMaxAgeNanos,
                unapprovedLabels);
    }
}
