package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.ProgressBar;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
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

    @Mixin
    final DataConnection connection = new DataConnection();

    @Mixin
    final Output output = new Output();

    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "A file, a directory with all below it, or - for stdin.")
    List<Path> paths = new ArrayList<>();

    @Option(
            names = {"-j", "--jobs"},
            paramLabel = "N",
            description = "The large files that are uploaded at once. Default: 4.")
    int jobCount = 4;

    @Option(
            names = "--forward",
            description = "Send one copy, which a node forwards. Faster if this machine's link is the limit.")
    boolean forwardsWrites;

    @Override
    public Integer call() throws IOException {
        if (jobCount < 1 || jobCount > 64) {
            throw new CommandException(ExitCode.USAGE, "--jobs is %d, expected 1 to 64".formatted(jobCount));
        }
        List<Uploader.Source> sources = new ArrayList<>();
        for (Path path : paths) {
            collectSources(path, sources);
        }
        long totalBytes = sources.stream().mapToLong(Uploader.Source::size).sum();
        int threadCount = Math.min(
                Math.clamp(sources.size(), 1, jobCount), Runtime.getRuntime().availableProcessors());
        List<Uploader.Result> results = new ArrayList<>();
        try (EpochstoreClient client = connection
                        .createBuilder()
                        .threadCount(threadCount)
                        .forwardWrites(forwardsWrites)
                        .build();
                ProgressBar bar = new ProgressBar()) {
            long startNanos = System.nanoTime();
            LongAdder doneBytes = new LongAdder();
            Uploader uploader = new Uploader(client, jobCount, byteCount -> {
                doneBytes.add(byteCount);
                bar.showProgress(
                        doneBytes.doubleValue() / totalBytes,
                        () -> formatRate(doneBytes.sum(), totalBytes, startNanos));
            });
            uploader.uploadFiles(sources, result -> {
                results.add(result);
                if (!output.isJson()) {
                    bar.clearLine();
                    System.out.println(result.digest() + "  " + Formats.escapeText(result.path()));
                }
            });
        }
        printSummary(results, totalBytes);
        return 0;
    }

    private void printSummary(List<Uploader.Result> results, long totalBytes) {
        if (output.isJson()) {
            output.printResult(Map.of("files", results), () -> "");
        } else if (results.size() != 1) {
            Output.printProgress("%s files, %s; %s were saved already"
                    .formatted(
                            Formats.formatCount(results.size()),
                            Formats.formatBytes(totalBytes),
                            Formats.formatCount(results.stream()
                                    .filter(Uploader.Result::alreadySaved)
                                    .count())));
        }
    }

    private void collectSources(Path path, List<Uploader.Source> sources) throws IOException {
        if (path.equals(STANDARD_STREAM)) {
            sources.add(spoolStream(path, System.in));
        } else if (Files.isDirectory(path)) {
            collectDirectory(path, sources);
        } else if (Files.isRegularFile(path)) {
            sources.add(new Uploader.Source(path.toString(), path, Files.size(path)));
        } else {
            try (InputStream pipe = Files.newInputStream(path)) {
                sources.add(spoolStream(path, pipe));
            }
        }
    }

    /** Links to files are followed. Links to directories are not, since they can form cycles. */
    private static void collectDirectory(Path directory, List<Uploader.Source> sources) throws IOException {
        List<Path> children;
        try (Stream<Path> stream = Files.list(directory)) {
            children = stream.sorted().toList();
        }
        for (Path child : children) {
            if (Files.isRegularFile(child)) {
                sources.add(new Uploader.Source(child.toString(), child, Files.size(child)));
            } else if (Files.isDirectory(child) && !Files.isSymbolicLink(child)) {
                collectDirectory(child, sources);
            } else {
                Output.printProgress("skipped %s: not a regular file".formatted(Formats.escapeText(child.toString())));
            }
        }
    }

    /** The digest is sent before the content, so a stream has to be read twice. */
    private static Uploader.Source spoolStream(Path name, InputStream stream) throws IOException {
        Path spoolFile = Files.createTempFile("epochstore-", ".spool");
        spoolFile.toFile().deleteOnExit();
        try (OutputStream spool = Files.newOutputStream(spoolFile)) {
            byte[] chunk = new byte[Limits.CHUNK_BYTES];
            long size = 0;
            for (int length; (length = stream.read(chunk)) >= 0; size += length) {
                if (size + length > Limits.MAX_BLOB_BYTES) {
                    throw new CommandException(
                            ExitCode.ERROR,
                            "TOO_LARGE",
                            "%s exceeds the limit of %s".formatted(name, Formats.formatBytes(Limits.MAX_BLOB_BYTES)));
                }
                spool.write(chunk, 0, length);
            }
            return new Uploader.Source(name.toString(), spoolFile, size);
        }
    }

    private static String formatRate(long doneBytes, long totalBytes, long startNanos) {
        long bytesPerSecond = Math.max(1, (long) (doneBytes * 1e9 / (System.nanoTime() - startNanos)));
        return "%s left, %s/s, about %s"
                .formatted(
                        Formats.formatBytes(totalBytes - doneBytes),
                        Formats.formatBytes(bytesPerSecond),
                        Formats.formatSeconds((totalBytes - doneBytes) / bytesPerSecond));
    }
}
