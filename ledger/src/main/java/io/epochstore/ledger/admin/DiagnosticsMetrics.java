package io.epochstore.ledger.admin;

import io.epochstore.admin.api.Diagnostics;
import io.micrometer.core.instrument.MultiGauge.Row;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Diagnostics} as Prometheus gauges. */
final class DiagnosticsMetrics {
    /** Each blob or client that enters the ranking creates a time series, and the lower ranks change often. */
    private static final int MAX_RANKED_COUNT = 3;

    record Definition(String name, String description, Function<Diagnostics, Stream<Row<?>>> rows) {}

    static final List<Definition> DEFINITIONS = List.of(
            new Definition(
                    "cluster.slow.node",
                    "1 for each cause for which a node is slow.",
                    DiagnosticsMetrics::streamSlowNodes),
            defineGauge(
                    "cluster.client.requests.per.second",
                    "The estimated requests of all clients.",
                    diagnostics -> diagnostics.clientLoad().estimatedRequestsPerSecond()),
            new Definition(
                    "cluster.hot.blob.requests.per.second",
                    "The estimated requests for the hottest blobs.",
                    diagnostics -> streamBlobs(diagnostics, Diagnostics.Load::estimatedRequestsPerSecond)),
            new Definition(
                    "cluster.hot.blob.bytes.per.second",
                    "The estimated content of those requests.",
                    diagnostics -> streamBlobs(diagnostics, Diagnostics.Load::estimatedBytesPerSecond)),
            new Definition(
                    "cluster.heavy.client.requests.per.second",
                    "The estimated requests of the heaviest clients.",
                    diagnostics -> streamClients(diagnostics, Diagnostics.Load::estimatedRequestsPerSecond)),
            new Definition(
                    "cluster.heavy.client.bytes.per.second",
                    "The estimated content of those requests.",
                    diagnostics -> streamClients(diagnostics, Diagnostics.Load::estimatedBytesPerSecond)),
            defineGauge(
                    "cluster.scrub.progress.ratio",
                    "The part of all copies that the nodes' present passes have verified.",
                    diagnostics -> (double) diagnostics.scrub().scrubbedBytes()
                            / Math.max(1, diagnostics.scrub().totalBytes())),
            defineGauge(
                    "cluster.scrub.pass.seconds",
                    "The estimated duration of the slowest node's pass; +Inf while a node verifies nothing.",
                    diagnostics -> diagnostics.scrub().totalBytes() == 0
                            ? 0
                            : toSeconds(diagnostics.scrub().estimatedPassSeconds())),
            defineGauge(
                    "cluster.growth.bytes.per.second",
                    "The space that new blobs have taken over the last 10 minutes, in all copies.",
                    diagnostics -> diagnostics.capacity().growthBytesPerSecond()),
            defineGauge(
                    "cluster.until.full.seconds",
                    "The estimated time until the cluster is full; +Inf without growth.",
                    diagnostics -> toSeconds(diagnostics.capacity().estimatedSecondsUntilFull())));

    private DiagnosticsMetrics() {}

    private static Definition defineGauge(String name, String description, Function<Diagnostics, Number> getter) {
        return new Definition(
                name, description, diagnostics -> Stream.of(Row.of(Tags.empty(), getter.apply(diagnostics))));
    }

    private static Stream<Row<?>> streamSlowNodes(Diagnostics diagnostics) {
        return diagnostics.slowNodes().stream()
                .flatMap(node -> node.causes().stream()
                        .map(cause -> Row.of(Tags.of("node", node.node(), "rack", node.rack(), "cause", cause), 1)));
    }

    private static Stream<Row<?>> streamBlobs(Diagnostics diagnostics, Function<Diagnostics.Load, Number> getter) {
        return diagnostics.hotBlobs().stream()
                .limit(MAX_RANKED_COUNT)
                .map(blob -> Row.of(Tags.of("digest", blob.digest().toString()), getter.apply(blob.load())));
    }

    private static Stream<Row<?>> streamClients(Diagnostics diagnostics, Function<Diagnostics.Load, Number> getter) {
        return diagnostics.heavyClients().stream()
                .limit(MAX_RANKED_COUNT)
                .map(client -> Row.of(
                        Tags.of("address", client.address(), "name", client.name(), "protocol", client.protocol()),
                        getter.apply(client.load())));
    }

    private static double toSeconds(@Nullable Long seconds) {
        return seconds == null ? Double.POSITIVE_INFINITY : seconds.doubleValue();
    }
}
