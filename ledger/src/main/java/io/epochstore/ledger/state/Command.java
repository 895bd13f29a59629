package io.epochstore.ledger.state;

import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.version.ProcessVersion;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An entry of the ledger's log. It carries all that the leader observed or chose, so applying it is deterministic. */
public sealed interface Command {
    /** Changes nothing. Once it commits, the submitter's state is at least as new as any committed before. */
    @Tag(1)
    record Barrier() implements Command {}

    /** Creates epoch 1. Has no effect on an initialized ledger. */
    @Tag(2)
    record Initialize(
            long timeMillis,
            UUID clusterId,
            int partitionBits,
            Settings settings,
            @Since(2) int clusterVersion) implements Command {
        /** Creates a cluster of this build's newest version. */
        public Initialize(long timeMillis, UUID clusterId, int partitionBits, Settings settings) {
            this(timeMillis, clusterId, partitionBits, settings, ProcessVersion.CURRENT.maxVersion());
        }
    }

    /** P1, for a batch of nodes. */
    @Tag(3)
    record RegisterNodes(long timeMillis, List<LedgerRequest.Register> registrations) implements Command {}

    /** P7, for a batch of nodes. */
    @Tag(4)
    record ApplyReports(long timeMillis, List<NodeReports> nodes) implements Command {}

    /** The reports of one node. */
    record NodeReports(
            int nodeId,
            long incarnation,
            List<LedgerRequest.SyncReport> reports,
            @Since(2) List<LedgerRequest.HolderReport> holderReports) {}

    /** Sets the health of each node that is still in the incarnation on which the leader decided. */
    @Tag(5)
    record ChangeHealth(long timeMillis, NodeHealth health, NavigableMap<Integer, Long> incarnations, String reason)
            implements Command {}

    /** Orders the repair of each node that is still in the maintenance request of the given epoch. */
    @Tag(6)
    record ExpireMaintenance(long timeMillis, NavigableMap<Integer, Long> stopRequestEpochs) implements Command {}

    /**
     * Creates the first replica sets.
     *
     * @param nodeIds three for each partition, in partition order
     */
    @Tag(7)
    record PlacePartitions(long timeMillis, List<Integer> nodeIds) implements Command {}

    /**
     * Applies those of the planner's moves that are still valid.
     *
     * @param adoptedEpochs the epoch in each node's latest heartbeat, which is the evidence for the P4 gate
     */
    @Tag(8)
    record ApplyMoves(long timeMillis, List<Move> moves, NavigableMap<Integer, Long> adoptedEpochs)
            implements Command {}

    /** Accepts or refuses an operator's request as a whole. */
    @Tag(9)
    record SubmitOperation(long timeMillis, OperationRequest request, AdmissionEvidence evidence) implements Command {}

    /** Finishes an operation, if its nodes have reached the requested state. */
    @Tag(10)
    record CompleteOperation(long timeMillis, long operationId) implements Command {}

    /** Stops an operation that is still active. */
    @Tag(11)
    record CancelOperation(
            long timeMillis,
            long operationId,
            String operator,
            @Since(3) @Nullable String idempotencyKey) implements Command {
        public CancelOperation(long timeMillis, long operationId, String operator) {
            this(timeMillis, operationId, operator, null);
        }
    }

    /** Sets settings by key, to values in the syntax that operators type. */
    @Tag(12)
    record ChangeSettings(
            long timeMillis,
            NavigableMap<String, String> values,
            String operator,
            String reason,
            @Since(3) @Nullable String idempotencyKey)
            implements Command {
        public ChangeSettings(long timeMillis, NavigableMap<String, String> values, String operator, String reason) {
            this(timeMillis, values, operator, reason, null);
        }
    }

    /** Adds the nodes' backfill counters to the cluster's total, so that it survives restarts. Makes no epoch. */
    @Tag(13)
    record RecordMovedBytes(NavigableMap<Integer, MovedBytes> countersByNodeId) implements Command {}

    /** Raises the cluster's version, after which no process of an older release can run. */
    @Tag(14)
    @Since(2)
    record CommitVersion(
            long timeMillis,
            int version,
            String operator,
            String reason,
            @Since(3) @Nullable String idempotencyKey) implements Command {
        public CommitVersion(long timeMillis, int version, String operator, String reason) {
            this(timeMillis, version, operator, reason, null);
        }
    }

    /** Sets the fullness of each node that is still in the incarnation on which the leader decided. */
    @Tag(15)
    @Since(2)
    record ChangeFullness(long timeMillis, boolean isFull, NavigableMap<Integer, Long> incarnations)
            implements Command {}

    /** Puts a declared loss into effect. A majority of the members has applied the operation's epoch (P9). */
    @Tag(16)
    @Since(2)
    record ConfirmLoss(long timeMillis, long operationId) implements Command {}

    /** Opens the gates of nodes that are declared lost. Every lease below {@code minLeaseEpoch} has expired (P4). */
    @Tag(17)
    @Since(2)
    record OpenGates(long minLeaseEpoch) implements Command {}

    /** Stores a result that the leader has decided outside the state machine, unless {@code key} has a final one. */
    @Tag(18)
    @Since(3)
    record RecordChangeResult(ChangeKey key, ChangeResult result) implements Command {}

    /**
     * Raises a state of version 2 to {@code version} after a full stop, whatever releases the nodes last ran. Has no effect on
     * another state. It is encoded in {@code version}, so a member of an older release stops instead of applying it.
     */
    @Tag(40)
    @Since(4)
    record MigrateState(long timeMillis, int version) implements Command {}

    /** R3: every lease below {@code epoch} has expired, and a majority of the members has applied it. */
    @Tag(30)
    @Since(4)
    record ConfirmFence(long epoch) implements Command {}

    /**
     * R7: {@code intervalNanos} have passed on the leader's monotonic clock since it applied the previous tick.
     *
     * @param heldNanos the part of the interval that does not count for expiry, sweeps and shorter retentions, since faults prevented renewals
     */
    @Tag(31)
    @Since(4)
    record Tick(
            long timeMillis,
            long tickNumber,
            long intervalNanos,
            @Since(5) long heldNanos) implements Command {}

    /** Sets the flag of each namespace that still has the quota on which the leader decided. */
    @Tag(32)
    @Since(4)
    record ChangeQuotaFlags(long timeMillis, boolean isOverQuota, NavigableMap<Long, Long> quotaBytesByNamespaceId)
            implements Command {}
}
