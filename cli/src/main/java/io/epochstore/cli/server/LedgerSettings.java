package io.epochstore.cli.server;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.common.PrivateFiles;
import io.epochstore.ledger.process.LedgerConfig;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of one ledger member. Its ports are those of its own entry in {@code --ledger}. */
final class LedgerSettings extends ProcessSettings {
    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description = "A file with the admin token. Required without --credentials.")
    @Nullable
    Path adminTokenFile;

    LedgerConfig toConfig() {
        MemberAddress address = listLedgerMembers().stream()
                .filter(member -> member.name().equals(getName()))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        ExitCode.USAGE,
                        "name '%s' is not among the ledger's members %s".formatted(getName(), listLedgerMembers())));
        return new LedgerConfig(
                getClusterId(),
                address,
                listenHost,
                getDataDirectory(),
                listLedgerMembers(),
                loadCredentials(true),
                credentialsDirectory != null
                        ? null
                        : PrivateFiles.readText(requireValue(adminTokenFile, "admin-token-file"))
                                .strip(),
                isInsecureAllowed);
    }
}
