package io.epochstore.bench.micro;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.check.CheckedClient;
import io.epochstore.bench.check.Verdict;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.run.ServerMonitor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Uploads one large blob and downloads it again. The generator hashes it beforehand, and never holds it in memory. */
public final class StreamBenchmark {
    private StreamBenchmark() {}

    public static List<Measurement> measureStream(LoadContext context, ServerMonitor monitor, long size) {
        ClientInstance instance = context.instances().getFirst();
        CheckedClient client = instance.createCheckedClient(context.catalog());
        long blobId = instance.allocateBlobId();
        BlobContent content =
                new BlobContent(context.catalog().getContent(blobId).key(), size);
        KnownBlob blob = new KnownBlob(content.computeDigest(), blobId, 0);
        return List.of(
                measureTransfer(
                        "stream_put", instance, monitor, size, handler -> client.putBlob(blob, content, handler)),
                measureTransfer(
                        "stream_get", instance, monitor, size, handler -> client.getBlob(blob, content, handler)));
    }

    private static Measurement measureTransfer(
            String mode,
            ClientInstance instance,
            ServerMonitor monitor,
            long size,
            Consumer<Consumer<Verdict>> transfer) {
        CompletableFuture<Verdict> outcome = new CompletableFuture<>();
        CpuStopwatch stopwatch = new CpuStopwatch(monitor);
        instance.loop().execute(() -> transfer.accept(outcome::complete));
        ClosedLoop.waitForAll(List.of(outcome));
        CpuStopwatch.Reading reading = stopwatch.takeReading();
        Verdict verdict = outcome.join();
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("mb_per_s", verdict.isOk() ? size / 1e6 / reading.seconds() : 0);
        figures.putAll(reading.createFigures());
        return new Measurement(
                mode, verdict.isOk() ? 0 : 1, figures, verdict.isOk() ? List.of() : List.of(verdict.describeProblem()));
    }
}
