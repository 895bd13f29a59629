package io.epochstore.cli.data;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.PathArguments;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.TemporaryFiles;
import io.epochstore.client.tree.RestoreOptions;
import io.epochstore.client.tree.RestoreResult;
import io.epochstore.client.tree.TransferProgress;
import io.epochstore.client.tree.TreeChange;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Downloads and verifies blobs, or restores a tree. */
@Command(name = "get", description = "Download and verify blobs, or restore a directory.")
public final class GetCommand implements Callable<Integer> {
    private static final String STDIN_ARGUMENT = PutCommand.STANDARD_STREAM.toString();

    private record DirectoryDocument(String path, long fileCount, long totalBytes, long skippedFileCount) {}

    private record RestoreDocument(
            @JsonUnwrapped TransferDisplay.TreeDocument tree,
            long downloadedFileCount,
            long downloadedBytes,
            List<ChangeReport.ChangeDocument> changes) {}

    @Mixin
    final DataConnection connection = new DataConnection();

    @Mixin
    final Output output = new Output();

    @Parameters(
            paramLabel = "DIGEST",
            arity = "1..*",
            description = "A digest, or - for the first word of each line of stdin.")
    List<String> arguments = new ArrayList<>();

    @Option(
            names = {"-o", "--output"},
            paramLabel = "PATH",
            description = {
                "A file, which only the whole, verified blob replaces. Default: stdout.",
                "For a tree, many digests or with a final /, a directory. Each blob's file is named by its digest."
            })
    String outputArgument = STDIN_ARGUMENT;

    @Option(
            names = "--tree",
            description =
                    "Restore what `put --tree` has stored. Skips correct files, and prints those that it replaces.")
    boolean isTree;

    @Mixin
    final WorkspaceOptions workspace = new WorkspaceOptions();

    private Path outputPath = PutCommand.STANDARD_STREAM;

    @Override
    public Integer call() throws IOException {
        outputPath = PathArguments.parsePath(outputArgument);
        workspace.checkUsage(isTree, outputPath);
        boolean isStdout = outputArgument.equals(STDIN_ARGUMENT);
        if (isStdout && isTree) {
            throw new CommandException(ExitCode.USAGE, "--tree needs -o DIR");
        }
        if (output.isJson() && (isStdout || OutputFile.isStdout(outputPath))) {
            throw new CommandException(ExitCode.USAGE, "--json needs -o FILE, since the blob would be on stdout too");
        }
        List<Digest> digests = DigestList.parseArguments(arguments);
        if (isTree && digests.size() != 1) {
            throw new CommandException(ExitCode.USAGE, "--tree takes one digest, not %d".formatted(digests.size()));
        }
        Runtime.getRuntime().addShutdownHook(new Thread(TemporaryFiles::deleteActiveFiles));
        try (EpochstoreClient client = connection
                .createBuilder(isTree ? Integer.MAX_VALUE : digests.size())
                .build()) {
            if (isTree) {
                getTree(client, digests.getFirst());
            } else if (isStdout) {
                OutputStream stdout = new FileOutputStream(FileDescriptor.out);
                digests.forEach(digest -> client.get(digest, stdout));
            } else if (arguments.size() > 1
                    || arguments.contains(STDIN_ARGUMENT)
                    || outputArgument.endsWith("/")
                    || Files.isDirectory(outputPath)) {
                getFiles(client, digests);
            } else {
                getFile(client, digests.getFirst());
            }
        }
        return 0;
    }

    private void getTree(EpochstoreClient client, Digest digest) {
        RestoreResult result;
        ChangeReport report;
        try (TransferDisplay display = new TransferDisplay()) {
            report = new ChangeReport(output.isJson(), display::printLine);
            RestoreOptions options = workspace.createOptions(change -> {
                if (workspace.isDryRun || change.action() != TreeChange.Action.ADD) {
                    report.accept(change);
                }
            });
            result = new TreeClient(client)
                    .withProgressListener(display)
                    .withFailureListener(display::printFailure)
                    .getTree(digest, outputPath, options);
        }
        TransferProgress totals = result.tree().totals();
        if (output.isJson()) {
            output.printResult(
                    new RestoreDocument(
                            new TransferDisplay.TreeDocument(result.tree(), outputPath),
                            result.downloadedFileCount(),
                            result.downloadedBytes(),
                            report.listDocuments()),
                    () -> "");
        } else if (workspace.isDryRun) {
            Output.printProgress("dry run: %s of %s files are correct already"
                    .formatted(
                            Formats.formatCount(totals.skippedFileCount()),
                            Formats.formatCount(totals.totalFileCount())));
        } else {
            Output.printProgress("%s; downloaded %s (%s)"
                    .formatted(
                            TransferDisplay.formatSummary(totals, "correct"),
                            Formats.formatCount(result.downloadedFileCount()),
                            Formats.formatBytes(result.downloadedBytes())));
        }
    }

    private void getFiles(EpochstoreClient client, List<Digest> digests) {
        TransferProgress totals;
        try (TransferDisplay display = new TransferDisplay()) {
            totals = new TreeClient(client)
                    .withProgressListener(display)
                    .withFailureListener(display::printFailure)
                    .getFiles(digests, outputPath);
        }
        if (output.isJson()) {
            output.printResult(
                    new DirectoryDocument(
                            outputPath.toString(),
                            totals.doneFileCount(),
                            totals.doneBytes(),
                            totals.skippedFileCount()),
                    () -> "");
        } else {
            Output.printProgress(TransferDisplay.formatSummary(totals, "correct"));
        }
    }

    private void getFile(EpochstoreClient client, Digest digest) throws IOException {
        long size = OutputFile.downloadBlob(client, digest, outputPath);
        if (output.isJson()) {
            output.printResult(
                    Map.of("digest", digest.toString(), "size", size, "path", outputPath.toString()), () -> "");
        }
    }
}
