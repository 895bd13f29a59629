package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.core.Digest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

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
        output.printResponse(
                connection.sendRequest(AdminRoute.BLOB.withArgument(Objects.requireNonNull(digest))),
                location -> "partition  %s%ncurrent    %s%nholders    %s"
                        .formatted(
                                location.partition(),
                                Formats.formatNames(location.current()),
                                location.holders().isEmpty() ? "none" : Formats.formatNames(location.holders())));
    }
}
