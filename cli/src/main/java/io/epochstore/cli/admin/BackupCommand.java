package io.epochstore.cli.admin;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.common.PrivateFiles;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** Saves the ledger's state, for {@code ledger recover}. */
@Command(name = "backup", description = "Save the ledger's state to a file.")
public final class BackupCommand implements Runnable {
    @Mixin
    final Connection connection = new Connection();

    @ParentCommand
    Output.@Nullable Provider parent;

    @Parameters(paramLabel = "FILE", description = "Replaced only by a complete backup.")
    Path file = Path.of("");

    @Override
    public void run() {
        byte[] backup = connection.callAdmin(AdminClient::downloadBackup);
        PrivateFiles.replaceFile(file, backup);
        Objects.requireNonNull(parent)
                .getOutput()
                .printResult(
                        Map.of("file", file.toString(), "size", backup.length),
                        () -> "saved %s to %s".formatted(Formats.formatBytes(backup.length), file));
    }
}
