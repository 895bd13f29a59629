package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.data.SourceCollector.Source;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.tree.PathEncoding;
import io.epochstore.client.tree.SavedFile;
import io.epochstore.client.tree.TransferProgress;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.client.tree.TreeResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Uploads files and directories. */
@Command(
        name = "put",
        description = "Store files and print their digests, as sha256sum does. What is saved already is skipped.")
public final class PutCommand implements Callable<Integer> {
    static final Path STANDARD_STREAM = Path.of("-");

    private record FileDocument(String path, String digest, long size, boolean alreadySaved) {}

    @Mixin
    final DataConnection connection = new DataConnection();

    @Mixin
    final NamespaceOption namespace = new NamespaceOption();

    @Mixin
    final Output output = new Output();

    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "A file, a directory with all below it, or - for stdin.")
    List<Path> paths = new ArrayList<>();

    @Option(
            names = "--tree",
            description = "Store one directory under one digest, with its names, executable bits and symbolic links.")
    boolean isTree;

    @Option(
            names = {"-j", "--jobs"},
            paramLabel = "N",
            description = "The large files that are uploaded at once. Default: ${DEFAULT-VALUE}.")
    int jobCount = TreeClient.DEFAULT_LARGE_UPLOAD_COUNT;

    @Option(
            names = "--forward",
            description = "Send one copy, which a node forwards. Faster if this machine's link is the limit.")
    boolean forwardsWrites;

    @Option(
            names = "--verify",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Skip a file only after the replicas have read their copies of it. This is the default.")
    boolean shouldVerify;

    @Override
    public Integer call() throws IOException {
        if (jobCount < 1 || jobCount > 64) {
            throw new CommandException(ExitCode.USAGE, "--jobs is %d, expected 1 to 64".formatted(jobCount));
        }
        if (isTree) {
            putTree();
        } else {
            putFiles(SourceCollector.collectSources(paths));
        }
        return 0;
    }

    private void putTree() {
        if (paths.size() != 1) {
            throw new CommandException(ExitCode.USAGE, "--tree takes one directory, not %d".formatted(paths.size()));
        }
        Path directory = paths.getFirst();
        TreeResult tree;
        try (EpochstoreClient client = createClient(Integer.MAX_VALUE);
                TransferDisplay display = new TransferDisplay()) {
            tree = createTreeClient(client, display).putTree(directory);
        }
        if (output.isJson()) {
            output.printResult(new TransferDisplay.TreeDocument(tree, directory), () -> "");
        } else {
            System.out.writeBytes(ChecksumLine.formatLine(tree.digest(), directory));
            Output.printProgress(TransferDisplay.formatSummary(tree.totals(), "saved"));
        }
    }

    private void putFiles(List<Source> sources) {
        if (output.isJson()) {
            sources.forEach(PutCommand::checkJsonName);
        }
        List<SavedFile> reportedFiles = new ArrayList<>();
        Map<Integer, SavedFile> unreportedFiles = new TreeMap<>();
        TransferProgress totals;
        try (EpochstoreClient client = createClient(sources.size());
                TransferDisplay display = new TransferDisplay()) {
            List<Path> files = sources.stream().map(Source::file).toList();
            // Files complete in any order, and are reported in the order of the arguments.
            totals = createTreeClient(client, display).putFiles(files, (saved, index) -> {
                synchronized (reportedFiles) {
                    unreportedFiles.put(index, saved);
                    for (SavedFile next; (next = unreportedFiles.remove(reportedFiles.size())) != null; ) {
                        if (!output.isJson()) {
                            display.printLine(ChecksumLine.formatLine(
                                    next.digest(),
                                    sources.get(reportedFiles.size()).name()));
                        }
                        reportedFiles.add(next);
                    }
                }
            });
        } finally {
            // These follow a file that has failed.
            if (!output.isJson()) {
                unreportedFiles.forEach((index, saved) -> System.out.writeBytes(ChecksumLine.formatLine(
                        saved.digest(), sources.get(index).name())));
            }
        }
        if (output.isJson()) {
            Iterator<FileDocument> documents = IntStream.range(0, sources.size())
                    .mapToObj(index -> createDocument(sources.get(index), reportedFiles.get(index)))
                    .iterator();
            output.printResult(Map.of("files", documents), () -> "");
        } else if (sources.size() != 1) {
            Output.printProgress(TransferDisplay.formatSummary(totals, "saved"));
        }
    }

    private static void checkJsonName(Source source) {
        if (!PathEncoding.isDecodable(source.name())) {
            throw new CommandException(
                    ExitCode.ERROR,
                    Formats.escapeText("--json cannot report %s: the name is not valid %s"
                            .formatted(source.name(), PathEncoding.CHARSET)));
        }
    }

    private static FileDocument createDocument(Source source, SavedFile saved) {
        return new FileDocument(
                source.name().toString(), saved.digest().toString(), saved.size(), saved.wasAlreadySaved());
    }

    private EpochstoreClient createClient(int fileCount) {
        return connection.createBuilder(fileCount).forwardWrites(forwardsWrites).build();
    }

    private TreeClient createTreeClient(EpochstoreClient client, TransferDisplay display) {
        return new TreeClient(client.withNamespace(namespace.name))
                .withEvidence(shouldVerify ? Evidence.CONTENT : Evidence.INDEX)
                .withLargeUploadCount(jobCount)
                .withProgressListener(display)
                .withFailureListener(display::printFailure);
    }
}
