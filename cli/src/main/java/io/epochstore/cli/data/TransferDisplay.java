package io.epochstore.cli.data;

import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.ProgressBar;
import io.epochstore.client.tree.TransferProgress;
import io.epochstore.client.tree.TreeResult;
import io.epochstore.common.ErrorMessages;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Shows the progress and the totals of a transfer of many files, on stderr. */
final class TransferDisplay implements Consumer<TransferProgress>, AutoCloseable {
    private final ProgressBar bar = new ProgressBar();
    private final long startNanos = System.nanoTime();

    /** The JSON result of {@code put --tree} and {@code get --tree}. */
    record TreeDocument(String digest, long size, String path, long fileCount, long totalBytes, long skippedFileCount) {
        TreeDocument(TreeResult tree, Path path) {
            this(
                    tree.digest().toString(),
                    tree.size(),
                    path.toString(),
                    tree.totals().totalFileCount(),
                    Math.max(tree.totals().totalBytes(), tree.totals().doneBytes()),
                    tree.totals().skippedFileCount());
        }
    }

    /** In the result, {@code skipReason} completes "N were ... already". */
    static String formatSummary(TransferProgress totals, String skipReason) {
        return "%s files, %s; %s were %s already"
                .formatted(
                        Formats.formatCount(totals.doneFileCount()),
                        Formats.formatBytes(totals.doneBytes()),
                        Formats.formatCount(totals.skippedFileCount()),
                        skipReason);
    }

    @Override
    public void accept(TransferProgress progress) {
        double fraction = progress.totalBytes() > 0
                ? (double) progress.doneBytes() / progress.totalBytes()
                : (double) progress.doneFileCount() / progress.totalFileCount();
        bar.showProgress(fraction, () -> formatDetails(progress, fraction));
    }

    /** Prints a line of the result on stdout, without mixing it into the bar. */
    void printLine(byte[] line) {
        bar.clearLine();
        System.out.writeBytes(line);
    }

    /** Names a file that the transfer omits. */
    void printFailure(String name, Exception failure) {
        bar.clearLine();
        Output.printProgress(formatFailure(name, failure));
    }

    static String formatFailure(String name, Exception failure) {
        return Formats.escapeText("failed %s: %s".formatted(name, ErrorMessages.describeError(failure)));
    }

    @Override
    public void close() {
        bar.close();
    }

    /** Returns the rate since {@code startNanos}, and the time that remains. */
    static String formatRate(long startNanos, long doneBytes, double fraction) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return Formats.formatBytes((long) (doneBytes / seconds)) + "/s"
                + (fraction > 0 && fraction < 1
                        ? ", about %s left".formatted(Formats.formatSeconds((long) (seconds / fraction - seconds)))
                        : "");
    }

    private String formatDetails(TransferProgress progress, double fraction) {
        return "%s of %s files, %s"
                .formatted(
                        Formats.formatCount(progress.doneFileCount()),
                        Formats.formatCount(progress.totalFileCount()),
                        formatRate(startNanos, progress.doneBytes(), fraction));
    }
}
