package io.epochstore.node.diagnostics;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeDiagnostics;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.gossip.ProbeLog;
import io.epochstore.node.membership.LedgerDirectory;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.StoreActivity;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Sends the node's measurements to every ledger member. A lost report is not repeated. */
public final class DiagnosticsReporter {
    /** Divided among the nodes, so that the traffic to a member hardly grows with the cluster. */
    private static final int CLUSTER_ENTRY_COUNT = 4096;

    private static final int MIN_ENTRY_COUNT = 8;
    private static final int MAX_ENTRY_COUNT = 64;

    /** The measurements that are taken outside the node's protocol logic. */
    public record Sources(LoadMeter load, RpcMeter rpc, ProbeLog probes) {}

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final Sources sources;
    private final LongSupplier movedBytes;
    private final StoreMeter storeMeter;
    private long windowStartNanos;

    public DiagnosticsReporter(
            NodeContext context, LedgerDirectory directory, Sources sources, LongSupplier movedBytes) {
        this.context = context;
        this.directory = directory;
        this.sources = sources;
        this.movedBytes = movedBytes;
        windowStartNanos = context.loop().readNanos();
        storeMeter = new StoreMeter(windowStartNanos);
    }

    public void start() {
        context.loop().scheduleRepeating(NodeDiagnostics.INTERVAL_NANOS, this::sendReports);
    }

    private void sendReports() {
        if (!context.view().isRegistered()) {
            closeWindow(0);
            return;
        }
        int nodeCount = context.view().getMap().nodes().size();
        NodeInfo self = context.view().getSelf();
        var report = new LedgerRequest.ReportDiagnostics(
                self.id(),
                self.incarnation(),
                closeWindow(Math.clamp(CLUSTER_ENTRY_COUNT / nodeCount, MIN_ENTRY_COUNT, MAX_ENTRY_COUNT)));
        for (Endpoint member : directory.listMembers()) {
            context.transport().sendRequest(member, Lane.INTERACTIVE, report, NodeDiagnostics.INTERVAL_NANOS, _ -> {});
        }
    }

    private NodeDiagnostics closeWindow(int maxEntryCount) {
        long nowNanos = context.loop().readNanos();
        long durationMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - windowStartNanos);
        windowStartNanos = nowNanos;
        StoreActivity activity = context.store().getActivity();
        return new NodeDiagnostics(
                durationMillis,
                sources.probes().takeProbes(),
                sources.rpc().closeWindow(),
                sources.load().closeWindow(maxEntryCount),
                storeMeter.measureScrub(activity.scrub(), nowNanos),
                storeMeter.measureGrowth(activity, movedBytes.getAsLong(), nowNanos));
    }
}
