package io.epochstore.cli.data;

import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.ProgressBar;
import io.epochstore.client.mirror.Mirror;
import io.epochstore.client.mirror.MirrorProgress;
import io.epochstore.common.Json;
import io.epochstore.core.ListedBlob;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows the progress of a mirror, and each blob that it omits, on stderr. */
final class MirrorDisplay implements Mirror.Listener, AutoCloseable {
    private final ProgressBar bar = new ProgressBar();
    private final long startNanos = System.nanoTime();

    static JsonNode createDocument(MirrorProgress totals) {
        return Json.MAPPER.<ObjectNode>valueToTree(totals).without("fraction");
    }

    static String formatTotals(MirrorProgress totals) {
        return "%s blobs, %s; %s were present already; copied %s (%s)"
                        .formatted(
                                Formats.formatCount(totals.listedBlobCount()),
                                Formats.formatBytes(totals.listedBytes()),
                                Formats.formatCount(totals.presentBlobCount()),
                                Formats.formatCount(totals.copiedBlobCount()),
                                Formats.formatBytes(totals.copiedBytes()))
                + (totals.skippedBlobCount() == 0 ? "" : "; skipped " + Formats.formatCount(totals.skippedBlobCount()))
                + (totals.failedBlobCount() == 0
                        ? ""
                        : "; FAILED to copy " + Formats.formatCount(totals.failedBlobCount()))
                + (totals.otherFailureCount() == 0
                        ? ""
                        : "; %s other FAILURES".formatted(Formats.formatCount(totals.otherFailureCount())))
                + (totals.unreadBlobCount() == 0
                        ? ""
                        : "; %s of the present blobs were not read, as --verify would"
                                .formatted(Formats.formatCount(totals.unreadBlobCount())));
    }

    @Override
    public void reportProgress(MirrorProgress progress) {
        bar.showProgress(
                progress.fraction(),
                () -> "%s blobs copied, %s present, %s"
                        .formatted(
                                Formats.formatCount(progress.copiedBlobCount()),
                                Formats.formatCount(progress.presentBlobCount()),
                                TransferDisplay.formatRate(startNanos, progress.copiedBytes(), progress.fraction())));
    }

    @Override
    public void reportOmission(ListedBlob blob, boolean isFailure, String cause) {
        bar.clearLine();
        Output.printProgress("%s %s: %s".formatted(isFailure ? "failed" : "skipped", blob.digest(), cause));
    }

    @Override
    public void reportMessage(String message, boolean isFailure) {
        bar.clearLine();
        Output.printProgress((isFailure ? "failed: " : "note: ") + message);
    }

    @Override
    public void close() {
        bar.close();
    }
}
