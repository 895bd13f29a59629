package io.epochstore.ledger.state;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.settings.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * R9. The lost ledger may have raised cutoffs that only some stores know, and may have accepted a cancellation or a longer
 * retention that the recovered one lacks.
 */
public final class RetentionRecovery {
    private RetentionRecovery() {}

    /**
     * Opens a generation in every open namespace, restarts all periods and pauses deletion.
     *
     * @param state the first state of a recovered ledger, whose epoch exceeds all that the lost one has used
     * @param storeCutoffs by namespace ID. Otherwise the stores that have applied one would differ from the others for good
     */
    public static LedgerState restartRetention(LedgerState state, Map<Long, Long> storeCutoffs) {
        ClusterMap map = state.map();
        if (!map.hasVersion4Rules()) {
            return state;
        }
        RetentionState retention = state.retention();
        List<Namespace> changed = new ArrayList<>();
        NavigableMap<Long, List<RetentionState.Generation>> generations = new TreeMap<>();
        for (Namespace namespace : map.namespaces().listNamespaces()) {
            long storeCutoff = storeCutoffs.getOrDefault(namespace.id(), 0L);
            long cutoff = storeCutoff < map.epoch() ? storeCutoff : 0;
            // A closed namespace keeps no generation: its deletion ends all, and its reopening opens one.
            if (!namespace.isClosed()) {
                Namespace opened = namespace.withOpenGeneration(map.epoch()).withCutoff(cutoff);
                changed.add(opened);
                generations.put(opened.id(), retention.appendOpenGeneration(opened, /* restartsPeriods= */ true));
            } else if (cutoff > namespace.cutoff()) {
                changed.add(namespace.withClosure(map.epoch()).withCutoff(cutoff));
            }
        }
        var newMap = new ClusterMap(
                map.clusterId(),
                map.epoch(),
                map.partitionBits(),
                map.settings().withValue(Setting.DELETION_PAUSED.getKey(), "1"),
                map.nodes(),
                map.assignments(),
                map.lostDigests(),
                map.clusterVersion(),
                map.namespaces().withChanges(changed, Map.of()));
        return state.withRetention(newMap, retention.withFencedEpoch(0).withPeriods(generations, new TreeMap<>()));
    }
}
