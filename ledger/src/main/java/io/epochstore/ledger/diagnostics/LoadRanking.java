package io.epochstore.ledger.diagnostics;

import io.epochstore.admin.api.Diagnostics;
import io.epochstore.core.Digest;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.LoadEstimate;
import io.epochstore.core.message.NodeDiagnostics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Adds the nodes' samples up to rates per second, and ranks the blobs and clients by them. */
final class LoadRanking {
    private static final int MAX_LISTED_COUNT = 10;
    private static final int MAX_LISTED_NODE_COUNT = 3;

    /** About 9 samples. With fewer, a light blob or client that was sampled by chance would look heavy. */
    private static final double MAX_RELATIVE_ERROR = 1.0 / 3;

    private final Map<String, List<NodeDiagnostics>> reportsByNodeName;
    private final Map<Digest, LoadEstimate> blobs = new HashMap<>();
    private final Map<ClientIdentity, LoadEstimate> clients = new HashMap<>();
    private LoadEstimate total = LoadEstimate.ZERO;

    LoadRanking(Map<String, List<NodeDiagnostics>> reportsByNodeName) {
        this.reportsByNodeName = reportsByNodeName;
        reportsByNodeName.values().forEach(this::addReports);
    }

    Diagnostics.Load describeTotal() {
        return describeLoad(total);
    }

    List<Diagnostics.HotBlob> listHotBlobs() {
        return streamHeaviest(blobs)
                .map(entry -> describeBlob(entry.getKey(), entry.getValue()))
                .toList();
    }

    List<Diagnostics.HeavyClient> listHeavyClients() {
        return streamHeaviest(clients)
                .map(entry -> new Diagnostics.HeavyClient(
                        entry.getKey().address(),
                        entry.getKey().name(),
                        entry.getKey().protocol(),
                        describeLoad(entry.getValue())))
                .toList();
    }

    private void addReports(List<NodeDiagnostics> reports) {
        double factor = computeRateFactor(reports);
        for (NodeDiagnostics report : reports) {
            total = total.add(report.load().total().multiply(factor));
            for (NodeDiagnostics.BlobLoad blob : report.load().blobs()) {
                blobs.merge(blob.digest(), blob.load().multiply(factor), LoadEstimate::add);
            }
            for (NodeDiagnostics.ClientLoad client : report.load().clients()) {
                clients.merge(client.client(), client.load().multiply(factor), LoadEstimate::add);
            }
        }
    }

    private Diagnostics.HotBlob describeBlob(Digest digest, LoadEstimate load) {
        Map<String, Double> costsByNodeName = new TreeMap<>();
        reportsByNodeName.forEach((name, reports) -> {
            for (NodeDiagnostics report : reports) {
                for (NodeDiagnostics.BlobLoad blob : report.load().blobs()) {
                    if (blob.digest().equals(digest)) {
                        costsByNodeName.merge(name, blob.load().getCost() * computeRateFactor(reports), Double::sum);
                    }
                }
            }
        });
        List<String> busiestNames = costsByNodeName.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_LISTED_NODE_COUNT)
                .map(Map.Entry::getKey)
                .toList();
        return new Diagnostics.HotBlob(digest, describeLoad(load), costsByNodeName.size(), busiestNames);
    }

    /** Divides by the time that a node's reports cover, so that a lost or delayed report does not bias its rates. */
    private static double computeRateFactor(List<NodeDiagnostics> reports) {
        long durationMillis =
                reports.stream().mapToLong(NodeDiagnostics::durationMillis).sum();
        return (double) TimeUnit.SECONDS.toMillis(1) / Math.max(1, durationMillis);
    }

    private static <K> Stream<Map.Entry<K, LoadEstimate>> streamHeaviest(Map<K, LoadEstimate> loads) {
        return loads.entrySet().stream()
                .filter(entry -> entry.getValue().getRelativeError() <= MAX_RELATIVE_ERROR)
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingDouble(LoadEstimate::getCost).reversed()))
                .limit(MAX_LISTED_COUNT);
    }

    private static Diagnostics.Load describeLoad(LoadEstimate rate) {
        return new Diagnostics.Load(
                Math.round(rate.requestCount() * 10) / 10.0,
                Math.round(rate.byteCount()),
                Math.round(rate.getRelativeError() * 1000) / 1000.0);
    }
}
