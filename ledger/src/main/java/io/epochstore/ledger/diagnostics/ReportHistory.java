package io.epochstore.ledger.diagnostics;

import io.epochstore.core.message.NodeDiagnostics;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last reports of one incarnation of a node, oldest first. Immutable.
 *
 * @param firstArrivalNanos when the incarnation's first report arrived
 */
record ReportHistory(long incarnation, long firstArrivalNanos, List<Entry> entries) {
    /** Covers {@link SlowNodes}' window, which may end several seconds ago. */
    private static final int MAX_ENTRY_COUNT = 7;

    /** A report, and its arrival on the member's clock. */
    record Entry(NodeDiagnostics report, long arrivalNanos) {}

    ReportHistory withReport(NodeDiagnostics report, long nowNanos) {
        Stream<Entry> retained = entries.stream().skip(Math.max(0, entries.size() + 1 - MAX_ENTRY_COUNT));
        return new ReportHistory(
                incarnation,
                firstArrivalNanos,
                Stream.concat(retained, Stream.of(new Entry(report, nowNanos))).toList());
    }

    List<NodeDiagnostics> listReportsAfter(long startNanos) {
        return entries.stream()
                .filter(entry -> entry.arrivalNanos() - startNanos > 0)
                .map(Entry::report)
                .toList();
    }
}
