package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.epochstore.core.map.NodeLabels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a relabel changes.
 *
 * @param forecast null, and absent in JSON, except in a dry run
 */
public record RelabelEffect(
        List<Change> changes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Forecast forecast) {

    /** The labels of one node. */
    public record Change(String node, NodeLabels oldLabels, NodeLabels newLabels) {}

    /**
     * The placement at three times.
     *
     * @param current by the old labels
     * @param approved by the new labels, before any move
     * @param balanced an estimate for the end of the moves
     */
    public record Forecast(Placement current, Placement approved, Placement balanced) {}

    /**
     * How the partitions' homes are spread, and how full they are.
     *
     * @param sharedRackPartitions the partitions with 2 or more copies in one rack
     * @param sharedHostPartitions those with 2 or more on one host
     * @param fullestNode null if no node is in service
     */
    public record Placement(
            int rackCount,
            int sharedRackPartitions,
            int sharedHostPartitions,
            @Nullable String fullestNode,
            int maxFillPercent) {}
}
