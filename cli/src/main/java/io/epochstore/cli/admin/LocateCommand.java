package io.epochstore.cli.admin;

import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.core.Digest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows where a blob is. */
@Command(name = "locate", description = "Show the nodes that should hold a blob, and those that do.")
public final class LocateCommand implements Runnable {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Parameters(paramLabel = "DIGEST")
    @Nullable
    Digest digest;

    @Override
    public void run() {
        JsonNode document = connection.getDocument("/v1/blobs/" + digest);
        output.printResult(
                document,
                () -> "partition  %s%ncurrent    %s%nholders    %s"
                        .formatted(
                                Formats.formatText(document.path("partition")),
                                Formats.formatNames(document.path("current")),
                                document.path("holders").isEmpty()
                                        ? "none"
                                        : Formats.formatNames(document.path("holders"))));
    }
}
