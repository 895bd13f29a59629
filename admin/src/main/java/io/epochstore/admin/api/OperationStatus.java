package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * An operation and its progress.
 *
 * @param id 0 for a dry run, which is null in JSON
 * @param endTimeMillis null while it is active
 * @param blockers why it is refused, blocked or superseded, or for what it waits while it is running
 * @param affectedPartitions the partitions that were assigned to its nodes; for a declared loss, those that may lose blobs
 * @param bytesTotal the highest {@code bytesLeft} that this member has seen
 * @param bytesLeft an estimate, in whole partitions, of the data still to copy
 * @param bytesPerSecond the backfill rate of the whole cluster
 * @param estimatedSecondsLeft null if no data is moving and no undo period is running
 * @param effect null, and absent in JSON, for an operation on nodes
 * @param relabel null, and absent in JSON, for any other type
 */
public record OperationStatus(
        @JsonSerialize(using = OperationStatus.IdSerializer.class)
        long id,

        @JsonProperty("type") String typeName,
        @JsonProperty("state") String stateName,
        List<String> nodes,
        List<Digest> digests,
        String operator,
        String reason,
        long epoch,
        long startTimeMillis,
        @Nullable Long endTimeMillis,
        List<OperationBlocker> blockers,
        int affectedPartitions,
        int partitionsLeft,
        long bytesTotal,
        long bytesLeft,
        long bytesPerSecond,
        @Nullable Long estimatedSecondsLeft,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Effect effect,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RelabelEffect relabel) {
    /**
     * What an operation on a namespace, or a purge, does.
     *
     * @param generation the one that it has opened, or before which it sweeps
     * @param retention the requested one, or {@code none}
     * @param blobCount the blobs that it will end, or subject to a shorter retention; null if unknown, and once it has ended
     * @param estimated whether the counts are scaled from incomplete reports
     */
    public record Effect(
            @Nullable String namespace,
            @Nullable Long generation,
            @Nullable String retention,
            @Nullable Long blobCount,
            @Nullable Long byteCount,
            boolean estimated) {
        public static final Effect NONE = new Effect(null, null, null, null, null, false);
    }

    public @Nullable OperationType type() {
        return EnumNames.findConstant(OperationType.class, typeName);
    }

    public @Nullable OperationState state() {
        return EnumNames.findConstant(OperationState.class, stateName);
    }

    public OperationStatus withEffect(Effect newEffect) {
        return withEffects(newEffect, relabel);
    }

    public OperationStatus withRelabel(RelabelEffect newRelabel) {
        return withEffects(effect, newRelabel);
    }

    private OperationStatus withEffects(@Nullable Effect newEffect, @Nullable RelabelEffect newRelabel) {
        return new OperationStatus(
                id,
                typeName,
                stateName,
                nodes,
                digests,
                operator,
                reason,
                epoch,
                startTimeMillis,
                endTimeMillis,
                blockers,
                affectedPartitions,
                partitionsLeft,
                bytesTotal,
                bytesLeft,
                bytesPerSecond,
                estimatedSecondsLeft,
                newEffect,
                newRelabel);
    }

    /** Whether the operation has ended. For a state that only a newer release has, the end time tells. */
    public boolean isFinished() {
        OperationState state = state();
        return state == null
                ? endTimeMillis != null
                : state != OperationState.RUNNING && state != OperationState.BLOCKED;
    }

    static final class IdSerializer extends ValueSerializer<Long> {
        @Override
        public void serialize(Long id, JsonGenerator generator, SerializationContext context) {
            if (id == 0) {
                generator.writeNull();
            } else {
                generator.writeNumber(id);
            }
        }
    }
}
