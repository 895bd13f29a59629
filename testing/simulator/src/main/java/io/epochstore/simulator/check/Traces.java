package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Short text forms for the trace and for violations. */
public final class Traces {
    private static final Pattern ARRAY_IDENTITY = Pattern.compile("\\[B@\\p{XDigit}+");
    private static final Pattern DIGEST_TAIL = Pattern.compile("(\\p{XDigit}{8})\\p{XDigit}{56}");
    private static final Pattern STATISTICS =
            Pattern.compile("(statistics|membership)=\\w+\\[.*?], (?=partitionUsage|epoch)");

    private Traces() {}

    public static String abbreviate(Digest digest) {
        return digest.toString().substring(0, 8);
    }

    public static String formatMessage(Object message) {
        String text = ARRAY_IDENTITY.matcher(message.toString()).replaceAll("bytes");
        return STATISTICS.matcher(DIGEST_TAIL.matcher(text).replaceAll("$1")).replaceAll("");
    }

    /** Returns, for example, {@code partition=0 current=ABD@9 previous=[ABC@4-9] synced=[A:9, B:4] deferred=D}. */
    public static String formatAssignment(ClusterMap map, int partition) {
        Assignment assignment = map.getAssignment(partition);
        return "partition=%d current=%s previous=%s synced=%s%s"
                        .formatted(
                                partition,
                                formatSet(map, assignment.current()),
                                assignment.previous().stream()
                                        .map(set -> formatSet(map, set))
                                        .toList(),
                                assignment.syncedEpochs().stream()
                                        .map(entry ->
                                                map.getNode(entry.nodeId()).name() + ":" + entry.epoch())
                                        .toList(),
                                assignment.deferredNodeIds().isEmpty()
                                        ? ""
                                        : " deferred=" + joinNames(map, assignment.deferredNodeIds()))
                + (assignment.formerHolderIds().isEmpty()
                        ? ""
                        : " former=" + joinNames(map, assignment.formerHolderIds()));
    }

    private static String formatSet(ClusterMap map, ReplicaSet set) {
        return joinNames(map, set.listNodeIds()) + "@" + set.startEpoch()
                + (set.isCurrent() ? "" : "-" + set.endEpoch())
                + Arrays.stream(ReplicaSet.Mark.values())
                        .flatMap(mark -> set.listNodeIds().stream()
                                .filter(id -> set.hasMark(id, mark))
                                .map(id -> "/" + map.getNode(id).name() + ":" + mark))
                        .collect(Collectors.joining());
    }

    private static String joinNames(ClusterMap map, List<Integer> nodeIds) {
        return nodeIds.stream().map(id -> map.getNode(id).name()).collect(Collectors.joining());
    }
}
