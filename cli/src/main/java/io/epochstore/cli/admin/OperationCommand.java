package io.epochstore.cli.admin;

import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows, awaits and cancels operations. */
@Command(name = "operation", description = "List, show, wait for or cancel operations.")
public final class OperationCommand {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Command(name = "list", description = "List the active and the recent operations.")
    void listOperations() {
        JsonNode document = connection.getDocument("/v1/operations");
        output.printResult(document, () -> {
            Table table = new Table("ID", "TYPE", "STATE", "LEFT", "NODES", "OPERATOR", "REASON");
            for (JsonNode operation : document.path("operations")) {
                table.addRow(
                        operation.path("id"),
                        operation.path("type"),
                        operation.path("state"),
                        Formats.formatBytes(operation.path("bytes_left").asLong(0)),
                        Formats.formatNames(operation.path("nodes")),
                        operation.path("operator"),
                        operation.path("reason"));
            }
            return table.formatRows();
        });
    }

    @Command(name = "show", description = "Show an operation's progress, and what blocks it.")
    void showOperation(@Parameters(paramLabel = "ID") String id) {
        printOperation(connection.callAdmin(client -> client.getOperation(id).document()));
    }

    @Command(name = "wait", description = "Wait until an operation is done.")
    void waitForOperation(@Parameters(paramLabel = "ID") String id, @Mixin OperationWaiter waiter) {
        printOperation(connection.callAdmin(client -> {
            client.getOperation(id); // Fails at once if no ledger member answers, whereas the wait rides out an outage.
            return waiter.waitUntilDone(client, id);
        }));
    }

    @Command(name = "cancel", description = "Cancel an active operation.")
    void cancelOperation(@Parameters(paramLabel = "ID") String id) {
        printOperation(connection.callAdmin(client -> client.cancelOperation(id).document()));
    }

    private void printOperation(JsonNode document) {
        output.printResult(document, () -> OperationText.formatSummary(document));
    }
}
