package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.ProgressBar;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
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

    @Option(names = "--verify", description = "Skip a file only after the replicas have read their copies of it.")
    boolean shouldVerify;

    @Override
    public Integer call() throws IOException {
        if (jobCount < 1 || jobCount > 64) {
            throw new CommandException(ExitCode.USAGE, "--jobs is %d, expected 1 to 64".formatted(jobCount));
        }
        List<Uploader.Source> sources = SourceCollector.collectSources(paths);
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
            Evidence evidence = shouldVerify ? Evidence.CONTENT : Evidence.INDEX;
            Uploader uploader = new Uploader(client, evidence, jobCount, byteCount -> {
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

    private static String formatRate(long doneBytes, long totalBytes, long startNanos) {
        long bytesPerSecond = Math.max(1, (long) (doneBytes * 1e9 / (System.nanoTime() - startNanos)));
        return "%s left, %s/s, about %s"
                .formatted(
                        Formats.formatBytes(totalBytes - doneBytes),
                        Formats.formatBytes(bytesPerSecond),
                        Formats.formatSeconds((totalBytes - doneBytes) / bytesPerSecond));
    }
}
