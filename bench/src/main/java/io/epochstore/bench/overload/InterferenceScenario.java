package io.epochstore.bench.overload;

import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.micro.CpuStopwatch;
import io.epochstore.bench.run.CpuAffinity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Compares the latency of small requests beside other clients' slow or bulk transfers with their latency alone. */
final class InterferenceScenario {
    private static final int SMALL_CLIENT_COUNT = 2;
    private static final int SMALL_OPS_PER_SECOND = 1800;
    private static final int SLOW_BLOB_BYTES = 2 << 20;
    private static final int SLOW_BYTES_PER_SECOND = 32 << 10;
    private static final int SLOW_RAMP_WINDOW_COUNT = 3;
    private static final int MAX_SLOW_PRELOAD_COUNT = 64;
    private static final int MAX_BULK_CLIENT_COUNT = 8;

    private final ScenarioContext context;
    private final ScenarioOptions options;
    private final ClientFactory factory;
    private final SmallRequests requests;
    private final List<LoadSeries> baselines = new ArrayList<>();
    private final Map<String, LoadSeries> seriesByPeriod = new LinkedHashMap<>();

    InterferenceScenario(ScenarioContext context) throws IOException {
        this.context = context;
        options = context.options();
        factory = context.clients();
        requests = new SmallRequests(context, SMALL_CLIENT_COUNT);
        reserveCpu(requests.getClients());
    }

    /** Half of the slow clients read, and half write. At the end they finish at full speed, so that all are checked. */
    void runSlowClients() {
        BlobTransfers transfers = new BlobTransfers(context, SLOW_BLOB_BYTES);
        int clientCount = options.transferCount();
        List<KnownBlob> blobs = transfers.preloadBlobs(Math.min(clientCount, MAX_SLOW_PRELOAD_COUNT));
        try (ThrottlingProxy proxy = new ThrottlingProxy(SLOW_BYTES_PER_SECOND)) {
            List<ClientInstance> clients = factory.createGroup(
                    clientCount, options.threadCount(), loop -> factory.createSlowClient(loop, proxy));
            requests.warmUp();
            measureBaseline();
            int rampSeconds = SLOW_RAMP_WINDOW_COUNT * options.windowSeconds();
            BackgroundTransfers background = new BackgroundTransfers();
            background.startClients(
                    clients.subList(0, clientCount / 2),
                    rampSeconds,
                    (client, handler) -> transfers.downloadRandomBlob(client, blobs, handler));
            background.startClients(
                    clients.subList(clientCount / 2, clientCount), rampSeconds, transfers::uploadNewBlob);
            measurePeriod("slow", rampSeconds + options.windowSeconds());
            background.stopClients();
            proxy.removeThrottle();
            background.recordOutcomes("slow", context.recorder());
        }
        finishScenario(transfers);
    }

    void runBulkTransfers() {
        BlobTransfers transfers = new BlobTransfers(context, options.bulkBlobBytes());
        int clientCount = Math.min(options.transferCount(), MAX_BULK_CLIENT_COUNT);
        List<KnownBlob> blobs = transfers.preloadBlobs(clientCount);
        List<ClientInstance> clients =
                factory.createGroup(clientCount, options.threadCount(), factory::createTransferClient);
        requests.warmUp();
        measureBaseline();
        measureBulkPeriod(
                "download", clients, (client, handler) -> transfers.downloadRandomBlob(client, blobs, handler));
        measureBulkPeriod("upload", clients, transfers::uploadNewBlob);
        finishScenario(transfers);
    }

    /** Otherwise their latency includes waits for the generator's other threads. {@link ScenarioRun} undoes this. */
    private static void reserveCpu(List<ClientInstance> clients) throws IOException {
        BitSet otherCpus = CpuAffinity.readAllowedCpus();
        if (otherCpus.cardinality() > 1) {
            BitSet reservedCpus = new BitSet();
            reservedCpus.set(otherCpus.length() - 1);
            otherCpus.andNot(reservedCpus);
            CpuAffinity.confineProcess(otherCpus);
            clients.forEach(client -> client.loop().execute(() -> CpuAffinity.confineThread(0, reservedCpus)));
        }
    }

    private void measureBulkPeriod(
            String period, List<ClientInstance> clients, BiConsumer<ClientInstance, Consumer<Boolean>> transfer) {
        BackgroundTransfers background = new BackgroundTransfers();
        background.startClients(clients, 0, transfer);
        measurePeriod(period, options.windowSeconds());
        background.stopClients();
        background.recordOutcomes(period, context.recorder());
    }

    /** The requests of the first {@code untimedSeconds} must succeed, but their latency does not count. */
    private void measurePeriod(String period, int untimedSeconds) {
        context.logProgress("starting the %s clients".formatted(period));
        long untimedFailureCount = offerRequests(untimedSeconds).countFailedOperations();
        CpuStopwatch stopwatch = context.startStopwatch();
        LoadSeries series = offerRequests(2 * options.windowSeconds());
        context.recorder().addCpuFigures(period, stopwatch.takeReading());
        context.recorder()
                .addTarget(Target.requireAtMost(
                        period + "_failed_small_ops",
                        (double) (untimedFailureCount + series.countFailedOperations()),
                        0));
        seriesByPeriod.put(period, series);
    }

    private void measureBaseline() {
        context.logProgress("measuring the baseline");
        LoadSeries baseline = offerRequests(options.windowSeconds());
        context.recorder().addReferenceErrorCount(baseline.countFailedOperations());
        baselines.add(baseline);
    }

    /** The lower of the baselines before and after the transfers counts, since compilation can raise the first. */
    private void finishScenario(BlobTransfers transfers) {
        transfers.verifySavedBlobs();
        measureBaseline();
        requests.verifySavedBlobs();
        for (OperationKind kind : SmallRequests.KINDS) {
            String suffix = "_" + kind.getKey() + "_p99_ms";
            double baselineMs = baselines.stream()
                    .mapToDouble(series -> series.computeP99Ms(kind))
                    .min()
                    .orElseThrow();
            context.recorder().addFigure("baseline" + suffix, baselineMs);
            seriesByPeriod.forEach((period, series) -> context.recorder()
                    .addTarget(Target.requireNormalLatency(period + suffix, series.computeP99Ms(kind), baselineMs)));
        }
    }

    private LoadSeries offerRequests(int seconds) {
        LoadSeries series = requests.offerLoad(SmallRequests.createPhase(seconds, SMALL_OPS_PER_SECOND));
        context.logProgress(series.formatText());
        return series;
    }
}
