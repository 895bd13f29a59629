package io.epochstore.cli.admin;

import io.epochstore.admin.api.History;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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
        AdminResponse<History> response = connection.callAdmin(client -> client.requestHistory(
                afterEpoch != null
                        ? afterEpoch
                        : findStartEpoch(
                                Objects.requireNonNullElse(client.getStatus().epoch(), 0L) - limit,
                                epoch -> client.listHistory(epoch, limit).size() == limit),
                limit));
        output.printResponse(response, history -> {
            Table table = new Table("EPOCH", "TIME", "TYPE", "NODES", "OPERATOR", "REASON");
            for (HistoryEntry entry : history.entries()) {
                table.addRow(
                        entry.epoch(),
                        entry.time(),
                        entry.type(),
                        Formats.formatNames(entry.nodes()),
                        entry.operator(),
                        entry.reason());
            }
            return table.formatRows();
        });
    }

    /** Returns the highest epoch up to {@code maxEpoch} that a full page follows, or 0. A recovery leaves a gap in the epochs. */
    static long findStartEpoch(long maxEpoch, LongPredicate hasFullPage) {
        long low = 0;
        long high = maxEpoch;
        for (long epoch = high; low < high; epoch = (low + high + 1) / 2) {
            if (hasFullPage.test(epoch)) {
                low = epoch;
            } else {
                high = epoch - 1;
            }
        }
        return low;
    }
}
