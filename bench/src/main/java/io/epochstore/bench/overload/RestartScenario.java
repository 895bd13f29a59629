package io.epochstore.bench.overload;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.micro.CpuStopwatch;
import io.epochstore.core.map.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Kills and starts a node from which many clients read periodically, and measures the time from the kill until the new
 * process has answered every one of them.
 */
final class RestartScenario {
    private static final int BLOB_BYTES = 4 << 10;
    private static final int BLOB_COUNT = 256;
    private static final int CONNECT_CONCURRENCY = 32;

    /** About the interval between the requests of one client of {@code fleet.json} to one node. */
    private static final long READ_INTERVAL_NANOS = RunClock.toNanos(4);

    private static final int MAX_RECOVERY_SECONDS = 10;
    private static final int RECOVERY_TIMEOUT_SECONDS = 60;

    private final ScenarioContext context;
    private final BlobTransfers transfers;
    private final List<KnownBlob> blobs;
    private final RunClock clock = RunClock.createStartingIn(0);
    private final Queue<Reader> connectedReaders = new ConcurrentLinkedQueue<>();
    private final Semaphore recoveredReaders = new Semaphore(0);
    private volatile long exitNanos = Long.MAX_VALUE;
    private volatile boolean isStopped;

    RestartScenario(ScenarioContext context) {
        this.context = context;
        transfers = new BlobTransfers(context, BLOB_BYTES);
        blobs = transfers.preloadBlobs(BLOB_COUNT);
    }

    void runScenario() throws InterruptedException {
        ClientFactory factory = context.clients();
        NodeInfo node = factory.getNodes().getFirst();
        int clientCount = context.options().restartClientCount();
        context.logProgress("connecting %d clients to %s".formatted(clientCount, node.name()));
        connectClients(factory.createGroup(
                clientCount, context.options().threadCount(), loop -> factory.createSingleNodeClient(loop, node)));
        context.recorder().addTarget(Target.requireAtLeast("connected_clients", connectedReaders.size(), clientCount));
        Thread.sleep(Duration.ofSeconds(context.options().windowSeconds()));
        measureRestart(node.name());
        isStopped = true;
        ClosedLoop.waitForAll(
                connectedReaders.stream().map(reader -> reader.completion).toList());
        transfers.verifySavedBlobs();
    }

    /** Stops at the first client that is not served, since each further one would take its whole timeout. */
    private void connectClients(List<ClientInstance> clients) throws InterruptedException {
        Semaphore slots = new Semaphore(CONNECT_CONCURRENCY);
        AtomicBoolean hasFailed = new AtomicBoolean();
        for (int index = 0; index < clients.size() && !hasFailed.get(); index++) {
            ClientInstance client = clients.get(index);
            slots.acquire();
            client.loop()
                    .execute(() -> transfers.downloadRandomBlob(client, blobs, isOk -> {
                        if (isOk) {
                            Reader reader = new Reader(client);
                            connectedReaders.add(reader);
                            client.loop()
                                    .schedule(
                                            client.loop().getRandom().nextLong(READ_INTERVAL_NANOS), reader::readBlob);
                        } else {
                            hasFailed.set(true);
                        }
                        slots.release();
                    }));
        }
        slots.acquire(CONNECT_CONCURRENCY);
    }

    private void measureRestart(String nodeName) throws InterruptedException {
        ScenarioRecorder recorder = context.recorder();
        int readerCount = connectedReaders.size();
        recorder.addFigure("node_peak_rss_before_kill_mib", context.monitor().readPeakNodeRssBytes() / 0x1p20);
        context.logProgress("restarting " + nodeName);
        CpuStopwatch stopwatch = context.startStopwatch();
        context.cluster().killProcess(nodeName);
        exitNanos = clock.readNanos();
        context.cluster().startProcesses(List.of(nodeName));
        recorder.addFigure("seconds_until_listening", stopwatch.takeReading().seconds());
        boolean hasRecovered = recoveredReaders.tryAcquire(readerCount, RECOVERY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        CpuStopwatch.Reading reading = stopwatch.takeReading();
        recorder.addCpuFigures("recovery", reading);
        recorder.addTarget(Target.requireAtLeast(
                "clients_served_again", hasRecovered ? readerCount : recoveredReaders.availablePermits(), readerCount));
        recorder.addTarget(Target.requireAtMost("seconds_until_all_served", reading.seconds(), MAX_RECOVERY_SECONDS));
    }

    /** One client, which repeats a failed read at once. Confined to its loop. */
    private final class Reader {
        private final ClientInstance client;
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private boolean hasRecovered;

        Reader(ClientInstance client) {
            this.client = client;
        }

        void readBlob() {
            if (isStopped) {
                completion.complete(true);
                return;
            }
            // The old process may have answered a read that started before its exit, so such a read is repeated too.
            boolean isAfterExit = clock.readNanos() > exitNanos;
            transfers.downloadRandomBlob(client, blobs, isOk -> {
                if (isOk && isAfterExit && !hasRecovered) {
                    hasRecovered = true;
                    recoveredReaders.release();
                }
                boolean isServed = isOk && (hasRecovered || clock.readNanos() <= exitNanos);
                client.loop().schedule(isServed ? READ_INTERVAL_NANOS : 1, this::readBlob);
            });
        }
    }
}
