package io.epochstore.node.membership;

import io.epochstore.core.Cutoffs;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.store.WriteResult;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * R5, R8: gives the store the cutoffs of each map, in the step that adopts it. They are always the ledger's, since
 * {@link KnownMaps} adopts no peer's map that changes them.
 */
public final class CutoffApplier {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext context;
    private final Runnable durabilityListener;
    private @Nullable NamespaceTable appliedTable;
    private @Nullable NamespaceTable durableTable;
    private long appliedEpoch;

    /** {@code durabilityListener} runs when {@link #getAppliedEpoch} has passed a change of the namespaces. */
    public CutoffApplier(NodeContext context, Runnable durabilityListener) {
        this.context = context;
        this.durabilityListener = durabilityListener;
    }

    public void applyMap(ClusterMap map) {
        if (map.hasVersion4Rules() && !map.namespaces().equals(appliedTable)) {
            appliedTable = map.namespaces();
            raiseCutoffs(map.namespaces());
        }
    }

    /** Returns the epoch of the newest map from the ledger whose cutoffs survive a restart of this node, or 0. */
    public long getAppliedEpoch() {
        ClusterMap ledgerMap = context.view().findLedgerMap();
        if (ledgerMap != null && ledgerMap.namespaces().equals(durableTable)) {
            appliedEpoch = ledgerMap.epoch();
        }
        return appliedEpoch;
    }

    private void raiseCutoffs(NamespaceTable table) {
        NavigableMap<Long, Long> cutoffsByNamespace = new TreeMap<>();
        for (Namespace namespace : table.entries()) {
            if (namespace.cutoff() > 0) {
                cutoffsByNamespace.put(namespace.id(), namespace.cutoff());
            }
        }
        // A later table may have arrived by the time that this one is durable.
        ClusterMap ledgerMap = context.view().findLedgerMap();
        long epoch = ledgerMap != null && ledgerMap.namespaces().equals(table) ? ledgerMap.epoch() : 0;
        context.store().raiseCutoffs(new Cutoffs(cutoffsByNamespace, table.purgeEpochs()), result -> {
            if (result == WriteResult.OK) {
                durableTable = table;
                appliedEpoch = Math.max(appliedEpoch, epoch);
                durabilityListener.run();
            } else if (table.equals(appliedTable)) {
                context.loop().schedule(RETRY_NANOS, () -> retryIfCurrent(table));
            }
        });
    }

    /** The retry of a superseded {@code table} would replace a newer {@code durableTable}, and stop the applied epoch. */
    private void retryIfCurrent(NamespaceTable table) {
        if (table.equals(appliedTable)) {
            raiseCutoffs(table);
        }
    }
}
