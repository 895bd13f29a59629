package io.epochstore.launcher;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.HttpRequests;
import io.epochstore.common.Polling;
import io.epochstore.common.TrustedCertificates;
import io.epochstore.core.map.NodeHealth;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;

/** Asks the processes of a local cluster over HTTP how far they have started. A process that exits fails the wait.
 * It uses only paths that need no token, since a storage node must not get the admin token. */
final class ReadinessProbe implements AutoCloseable {
    private final ClusterManifest manifest;
    private final AdminClient adminClient;
    private final ProcessControl processes;
    private final HttpClient httpClient;

    ReadinessProbe(LocalCluster cluster, ProcessControl processes) {
        this.manifest = cluster.getManifest();
        this.adminClient = cluster.getAdminClient();
        this.processes = processes;
        this.httpClient = TrustedCertificates.createHttpClient(cluster.findSslContext());
    }

    void waitUntilReady(Collection<String> names, Duration timeout) {
        for (String name : names) {
            ProcessEntry entry = manifest.getProcess(name);
            Polling.waitUntil(
                    "%s to be ready (log: %s)".formatted(name, processes.getLogFile(entry)),
                    timeout,
                    () -> switch (entry) {
                        case ProcessEntry.Node node -> readEpoch(node) > 0;
                        case ProcessEntry.Ledger member ->
                            findResponse(member, member.adminUrl().resolve("/readyz"))
                                    .filter(response -> response.statusCode() == 200)
                                    .isPresent();
                    });
        }
    }

    /** Waits until the ledger has the named nodes as {@code UP}, and each of them has adopted that map. */
    void waitUntilWritable(Collection<String> nodeNames, Duration timeout) {
        adminClient.waitUntil("the nodes to be UP and to adopt the map", timeout, () -> {
            boolean areAllUp = adminClient.listNodes().stream()
                    .allMatch(node -> node.health() == NodeHealth.UP || !nodeNames.contains(node.name()));
            ClusterStatus status = adminClient.getStatus();
            Long epoch = status.epoch();
            return areAllUp
                    && epoch != null
                    && !status.stale()
                    && manifest.nodes().stream()
                            .allMatch(node -> !nodeNames.contains(node.name()) || readEpoch(node) >= epoch);
        });
    }

    /** Returns the node's epoch, or 0 if it has not registered or does not answer. */
    private long readEpoch(ProcessEntry.Node node) {
        return findResponse(node, node.httpUrl().resolve("/healthz"))
                .map(response ->
                        response.headers().firstValueAsLong("Epochstore-Epoch").orElse(0))
                .orElse(0L);
    }

    private Optional<HttpResponse<byte[]>> findResponse(ProcessEntry entry, URI url) {
        processes.checkRunning(entry);
        HttpRequest request =
                HttpRequest.newBuilder(url).timeout(Duration.ofSeconds(5)).build();
        try {
            return Optional.of(HttpRequests.sendRequest(httpClient, request));
        } catch (IOException e) {
            return Optional.empty();
        } catch (InterruptedException e) {
            throw Polling.convertInterrupt(e);
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
