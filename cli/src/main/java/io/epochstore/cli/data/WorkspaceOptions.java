package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Parsers;
import io.epochstore.client.tree.LocalFiles;
import io.epochstore.client.tree.RestoreOptions;
import io.epochstore.client.tree.TreeChange;
import io.epochstore.client.tree.TreePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that only {@code get --tree} takes. */
final class WorkspaceOptions {
    private static final long DEFAULT_CACHE_BYTES = 20L << 30;

    @Option(
            names = "--path",
            paramLabel = "PATH",
            description = "Restore only this file or directory of the tree, to DIR/PATH. May be repeated.")
    List<String> paths = new ArrayList<>();

    @Option(names = "--delete", description = "Delete what the tree lacks; with --path, only below those paths.")
    boolean shouldDelete;

    @Option(names = "--dry-run", description = "Run the checks and print the changes, but write nothing.")
    boolean isDryRun;

    @Option(
            names = "--cache",
            paramLabel = "DIR",
            description = "Share the downloads with other jobs of this machine. Files are cloned or copied from there.")
    @Nullable
    Path cacheDirectory;

    @Option(
            names = "--cache-size",
            paramLabel = "SIZE",
            converter = Parsers.ByteCountConverter.class,
            description = "The bound of the cache. Default: 20GiB.")
    @Nullable
    Long cacheBytes;

    /** Throws {@link CommandException} for an option that would have no effect, or is probably a mistake. */
    void checkUsage(boolean isTree, Path outputPath) throws IOException {
        if (!isTree && (!paths.isEmpty() || shouldDelete || isDryRun || cacheDirectory != null)) {
            throw new CommandException(ExitCode.USAGE, "--path, --delete, --dry-run and --cache need --tree");
        }
        if (cacheDirectory == null && cacheBytes != null) {
            throw new CommandException(ExitCode.USAGE, "--cache-size needs --cache DIR");
        }
        // Unset shell variables, as in $A or $A/$B, must not widen a deletion to the whole tree or machine.
        if (shouldDelete && LocalFiles.isRootDirectory(outputPath)) {
            throw new CommandException(
                    ExitCode.USAGE, "--delete is refused for -o %s, the root directory".formatted(outputPath));
        }
        if (paths.stream().anyMatch(path -> path.matches("/*"))) {
            throw new CommandException(ExitCode.USAGE, "--path is empty or only slashes; use . for the whole tree");
        }
    }

    RestoreOptions createOptions(Consumer<TreeChange> changeListener) {
        return new RestoreOptions(
                paths.stream().map(TreePath::parse).toList(),
                shouldDelete,
                isDryRun,
                cacheDirectory == null
                        ? null
                        : new RestoreOptions.Cache(
                                cacheDirectory, Objects.requireNonNullElse(cacheBytes, DEFAULT_CACHE_BYTES)),
                changeListener);
    }
}
