package io.epochstore.cli.admin;

import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Shows who changed what, and why. */
@Command(name = "history", description = "Show the decision behind each epoch.")
public final class HistoryCommand implements Runnable {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Option(
            names = "--after-epoch",
            paramLabel = "N",
            description = "Start after this epoch. Default: show the newest.")
    @Nullable
    Long afterEpoch;

    @Option(names = "--limit", paramLabel = "N", description = "The most entries. Default: 100.")
    int limit = 100;

    @Override
    public void run() {
        JsonNode document = connection.callAdmin(client -> {
            long firstEpoch = afterEpoch != null
                    ? afterEpoch
                    : Math.max(0, Objects.requireNonNullElse(client.getStatus().epoch(), 0L) - limit);
            return client.getDocument("/v1/history?after_epoch=%d&limit=%d".formatted(firstEpoch, limit));
        });
        output.printResult(document, () -> {
            Table table = new Table("EPOCH", "TIME", "TYPE", "NODES", "OPERATOR", "REASON");
            for (JsonNode entry : document.path("entries")) {
                table.addRow(
                        entry.path("epoch"),
                        entry.path("time"),
                        entry.path("type"),
                        Formats.formatNames(entry.path("nodes")),
                        entry.path("operator"),
                        entry.path("reason"));
            }
            return table.formatRows();
        });
    }
}
