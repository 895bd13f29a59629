package io.epochstore.cli.admin;

import static io.epochstore.cli.common.Formats.formatText;

import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.api.RelabelEffect;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Table;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The output of {@code node relabel --dry-run}. */
final class RelabelText {
    private RelabelText() {}

    static String formatPreview(OperationStatus preview, RelabelEffect effect) {
        return "dry run: %s would be accepted; it moves about %d partitions and %s%s%s%s"
                .formatted(
                        OperationText.formatRequest(preview),
                        preview.partitionsLeft(),
                        Formats.formatBytes(preview.bytesLeft()),
                        formatChanges(effect),
                        OperationText.formatBlockers(preview.blockers()),
                        effect.forecast() == null ? "" : "\n\n" + formatForecast(effect.forecast()));
    }

    /** Returns one indented line for each node, each after a line break. */
    static String formatChanges(RelabelEffect effect) {
        return effect.changes().stream()
                .map(change -> "\n  %s: %s"
                        .formatted(
                                formatText(change.node()),
                                formatText(change.oldLabels().describeChange(change.newLabels()))))
                .collect(Collectors.joining());
    }

    private static String formatForecast(RelabelEffect.Forecast forecast) {
        Table table = new Table("PLACEMENT", "NOW", "ONCE APPROVED", "AFTER THE MOVES");
        addRow(table, "racks", forecast, RelabelEffect.Placement::rackCount);
        addRow(table, "partitions with 2 copies in a rack", forecast, RelabelEffect.Placement::sharedRackPartitions);
        addRow(table, "partitions with 2 copies on a host", forecast, RelabelEffect.Placement::sharedHostPartitions);
        addRow(
                table,
                "fullest node",
                forecast,
                placement -> "%d%% (%s)".formatted(placement.maxFillPercent(), placement.fullestNode()));
        return table.formatRows();
    }

    private static void addRow(
            Table table,
            String title,
            RelabelEffect.Forecast forecast,
            Function<RelabelEffect.Placement, Object> getValue) {
        table.addRow(
                title,
                getValue.apply(forecast.current()),
                getValue.apply(forecast.approved()),
                getValue.apply(forecast.balanced()));
    }
}
