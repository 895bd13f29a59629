package io.epochstore.cli.server;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Combines a configuration file with the command line. */
final class ConfigOption {
    @Spec(Spec.Target.MIXEE)
    @Nullable
    CommandSpec command;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A file of KEY = VALUE lines, with these options as keys. The command line overrides it.")
    @Nullable
    Path file;

    /** Returns the settings of each process. */
    <T extends ProcessSettings> List<T> loadSettings(Supplier<T> factory) {
        return ConfigFile.loadOptions(
                file, Objects.requireNonNull(command).commandLine().getParseResult(), factory);
    }

    LedgerSettings loadLedgerSettings() {
        List<LedgerSettings> settings = loadSettings(LedgerSettings::new);
        if (settings.size() > 1) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "%s has %d sections, but a process runs one ledger member".formatted(file, settings.size()));
        }
        return settings.getFirst();
    }
}
