package io.epochstore.ledger.admin;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NamespaceStatus;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.MetricsHandler;
import io.epochstore.ledger.coordinator.LedgerAdmin;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The Prometheus metrics of one member. A scrape needs no fresh state, so it also works without a majority. */
final class LedgerMetrics {
    private record Sample(
            ClusterStatus cluster,
            List<NodeStatus> nodes,
            NamespaceList namespaces,
            Diagnostics diagnostics,
            MemberStatus member,
            CredentialReport credentials) {}

    private record Series(MultiGauge gauge, Function<Sample, Stream<MultiGauge.Row<?>>> rows) {}

    private static final String PREFIX = "epochstore.";

    private final AdminContext context;
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final List<Series> series = new ArrayList<>();
    private final AtomicLong movedBytes = new AtomicLong();

    LedgerMetrics(AdminContext context) {
        this.context = context;
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        addMemberSeries();
        addClusterSeries();
        addNodeSeries();
        addNamespaceSeries();
        for (DiagnosticsMetrics.Definition metric : DiagnosticsMetrics.DEFINITIONS) {
            addSeries(
                    metric.name(), metric.description(), sample -> metric.rows().apply(sample.diagnostics()));
        }
    }

    void sendMetrics(HttpExchange exchange) throws IOException {
        // Outside of the lock, since it waits for a silent member's timeout.
        sendSample(exchange, context.member().collectStatuses());
    }

    private synchronized void sendSample(HttpExchange exchange, List<MemberStatus> members) throws IOException {
        CredentialReport credentials = CredentialReport.collectReport(context, members);
        ClusterStatus cluster = context.askCoordinator(LedgerAdmin::describeCluster);
        Sample sample = new Sample(
                cluster.withAddedChecks(
                        LedgerReport.collectChecks(context, members, credentials, /* isStale= */ false)),
                context.askCoordinator(LedgerAdmin::listNodes),
                context.askCoordinator(LedgerAdmin::listNamespaces),
                context.askCoordinator(LedgerAdmin::describeDiagnostics),
                context.member().getStatus(),
                credentials);
        movedBytes.set(sample.cluster().bytesMoved());
        series.forEach(
                entry -> entry.gauge().register(entry.rows().apply(sample).toList(), true));
        new MetricsHandler(registry).handleExchange(exchange);
    }

    private void addMemberSeries() {
        addGauge(
                "ledger.is.leader",
                "1 on the leader.",
                sample -> toNumber(sample.member().isLeader()));
        addGauge(
                "ledger.has.leader",
                "1 if this member knows a leader.",
                sample -> toNumber(sample.member().leaderName() != null));
        addGauge(
                "ledger.caught.up",
                "1 once this member has caught up.",
                sample -> toNumber(sample.member().isCaughtUp()));
        addGauge(
                "ledger.term",
                "The Raft term, which rises with each election.",
                sample -> sample.member().term());
        addGauge(
                "ledger.applied.index",
                "The last applied log index.",
                sample -> sample.member().appliedIndex());
        addGauge(
                "ledger.members",
                "The number of voters.",
                sample -> sample.member().voterSet().voters().size());
    }

    private void addClusterSeries() {
        addSeries(
                "cluster.epoch",
                "The epoch; absent until this member has caught up.",
                sample -> createRowIfKnown(Tags.empty(), sample.cluster().epoch()));
        addGauge(
                "cluster.unsettled.partitions",
                "Partitions with a previous replica set.",
                sample -> sample.cluster().unsettledPartitions());
        addGauge(
                "cluster.min.live.copies",
                "The fewest live copies of any partition.",
                sample -> sample.cluster().minLiveCopies());
        addSeries(
                "cluster.blobs",
                "Distinct blobs; absent while unknown.",
                sample -> createRowIfKnown(Tags.empty(), sample.cluster().blobCount()));
        addGauge(
                "cluster.used.bytes",
                "The content of all copies.",
                sample -> sample.cluster().usedBytes());
        addGauge(
                "cluster.free.bytes",
                "The content that the nodes can still accept.",
                sample -> sample.cluster().freeBytes());
        FunctionCounter.builder(PREFIX + "cluster.moved.bytes", movedBytes, AtomicLong::get)
                .description("Backfill and repair since the cluster was created.")
                .register(registry);
        addRedundancyGauge(
                "cluster.partitions",
                "Partitions by their number of live copies.",
                ClusterStatus.Redundancy::partitionCount);
        addRedundancyGauge(
                "cluster.blobs.by.copies",
                "Blobs by their number of live copies.",
                ClusterStatus.Redundancy::blobCount);
        addSeries(
                "cluster.certificate.remaining.seconds",
                "The time until the first certificate or CA of this member or a storage node expires.",
                sample -> Stream.of(
                        MultiGauge.Row.of(Tags.empty(), sample.credentials().getRemainingSeconds())));
        addSeries(
                "cluster.check",
                "1 for each failing health check.",
                sample -> sample.cluster().checks().stream()
                        .map(check ->
                                MultiGauge.Row.of(Tags.of("code", check.code(), "severity", check.severityName()), 1)));
        addSeries(
                "cluster.nodes.by.state",
                "Nodes by operator state.",
                sample -> countBy("state", sample.cluster().nodesByState()));
        addSeries(
                "cluster.nodes.by.health",
                "Nodes by health.",
                sample -> countBy("health", sample.cluster().nodesByHealth()));
        addSeries(
                "cluster.operations",
                "Active operations by state.",
                sample -> Stream.of(OperationState.RUNNING, OperationState.BLOCKED)
                        .map(state -> MultiGauge.Row.of(
                                Tags.of("state", state.getKey()),
                                sample.cluster().operations().stream()
                                        .filter(operation -> operation.state() == state)
                                        .count())));
    }

    private void addNodeSeries() {
        addNodeGauge("up", "1 if the node's health is UP.", node -> toNumber(node.health() == NodeHealth.UP));
        addNodeGauge("suspected", "1 if gossip suspects the node.", node -> toNumber(node.suspected()));
        addNodeGauge("used.bytes", "The content that the node stores.", NodeStatus::usedBytes);
        addNodeGauge("free.bytes", "The content that the node can still accept.", NodeStatus::freeBytes);
    }

    private void addNamespaceSeries() {
        addNamespaceGauge(
                "blobs", "The namespace's blobs; absent while its usage is unknown.", NamespaceStatus::blobCount);
        addNamespaceGauge(
                "used.bytes",
                "One copy of the namespace's blobs; absent while its usage is unknown.",
                NamespaceStatus::byteCount);
        addNamespaceGauge(
                "quota.bytes",
                "The namespace's quota; +Inf if it has none.",
                namespace -> Objects.<Number>requireNonNullElse(namespace.quotaBytes(), Double.POSITIVE_INFINITY));
        addNamespaceGauge(
                "over.quota", "1 if the namespace refuses new blobs.", namespace -> toNumber(namespace.overQuota()));
    }

    private void addNamespaceGauge(
            String name, String description, Function<NamespaceStatus, @Nullable Number> getter) {
        addSeries(
                "cluster.namespace." + name,
                description,
                sample -> sample.namespaces().namespaces().stream()
                        .flatMap(namespace -> Stream.ofNullable(getter.apply(namespace))
                                .map(value -> MultiGauge.Row.of(Tags.of("name", namespace.name()), value))));
    }

    private void addGauge(String name, String description, ToLongFunction<Sample> getter) {
        addSeries(name, description, sample -> Stream.of(MultiGauge.Row.of(Tags.empty(), getter.applyAsLong(sample))));
    }

    private static Stream<MultiGauge.Row<?>> createRowIfKnown(Tags tags, @Nullable Number value) {
        return value == null ? Stream.empty() : Stream.of(MultiGauge.Row.of(tags, value));
    }

    private void addRedundancyGauge(
            String name, String description, Function<ClusterStatus.Redundancy, @Nullable Number> getter) {
        addSeries(
                name,
                description,
                sample -> sample.cluster().redundancy().stream()
                        .flatMap(level -> createRowIfKnown(
                                Tags.of("live_copies", Integer.toString(level.liveCopies())), getter.apply(level))));
    }

    private void addNodeGauge(String name, String description, ToLongFunction<NodeStatus> getter) {
        addSeries(
                "cluster.node." + name,
                description,
                sample -> sample.nodes().stream()
                        .filter(node -> node.state() != NodeState.RETIRED)
                        .map(node -> MultiGauge.Row.of(
                                Tags.of("node", node.name(), "rack", node.rack()), getter.applyAsLong(node))));
    }

    private void addSeries(String name, String description, Function<Sample, Stream<MultiGauge.Row<?>>> rows) {
        series.add(new Series(
                MultiGauge.builder(PREFIX + name).description(description).register(registry), rows));
    }

    private static Stream<MultiGauge.Row<?>> countBy(String label, Map<String, Integer> counts) {
        return counts.entrySet().stream()
                .map(entry -> MultiGauge.Row.of(Tags.of(label, entry.getKey()), entry.getValue()));
    }

    private static long toNumber(boolean value) {
        return value ? 1 : 0;
    }
}
