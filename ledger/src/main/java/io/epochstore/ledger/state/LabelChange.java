package io.epochstore.ledger.state;

import io.epochstore.core.map.NodeLabels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** A change of one node's rack or host. */
public record LabelChange(int nodeId, NodeLabels oldLabels, NodeLabels newLabels) {
    /** Bounds a history entry and a health check. */
    private static final int MAX_DESCRIBED_CHANGES = 16;

    /** Returns each distinct change with the names of its nodes, such as {@code rack r1 -> r2 (node-1, node-2)}. */
    public static String describeChanges(List<LabelChange> changes, IntFunction<String> getNodeName) {
        Map<String, String> namesByChange = changes.stream()
                .collect(Collectors.groupingBy(
                        change -> change.oldLabels.describeChange(change.newLabels),
                        LinkedHashMap::new,
                        Collectors.mapping(change -> getNodeName.apply(change.nodeId), Collectors.joining(", "))));
        int omittedCount = namesByChange.size() - MAX_DESCRIBED_CHANGES;
        return namesByChange.entrySet().stream()
                .limit(MAX_DESCRIBED_CHANGES)
                .map(entry -> "%s (%s)".formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining("; ", "", omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
    }
}
