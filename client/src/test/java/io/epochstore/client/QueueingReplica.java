package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.admission.Deadline;
import io.epochstore.core.admission.LoadShedder;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import io.epochstore.testkit.SimulatedTransport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A node of a {@link SimulatedFleet}, whose one thread serves a queue. The service times are estimates that make a node of {@code fleet.json}
 * a third busy, as the real ones were.
 */
final class QueueingReplica implements RequestHandler {
    /** The cost of receiving any request and answering it, also with a refusal. */
    private static final int MESSAGE_MICROS = 50;

    private static final int LOOKUP_MICROS = 25;
    private static final int WRITE_MICROS = 130;
    private static final int SYNC_MICROS_PER_BLOB = 60;
    private static final int MAX_SYNC_BATCH_SIZE = 8;
    private static final long SYNC_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long DISK_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The requests by type, and under "Synced" the blobs that sync has brought. */
    final Map<String, Integer> requestCounts = new HashMap<>();

    double slowdown = 1;

    private final SimulatedLoop loop;
    private final SimulatedTransport transport;
    private final ClusterMap map;
    private final MapHistory history = new MapHistory();
    private final Map<Digest, byte[]> preload;
    private final List<QueueingReplica> replicas;
    private final int serviceTimeScale;
    private final Set<Digest> writtenDigests = new HashSet<>();
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Deque<Digest> syncBacklog = new ArrayDeque<>();
    private final Map<Endpoint, List<Consumer<Response>>> pingRespondersByTarget = new HashMap<>();
    private final Set<Digest> refusedDigests = new HashSet<>();
    private final LoadShedder shedder =
            new LoadShedder(TimeUnit.MILLISECONDS.toNanos(200), TimeUnit.MILLISECONDS.toNanos(500));
    private boolean isBusy;
    private boolean isSyncing;

    QueueingReplica(
            SimulatedNetwork network,
            Endpoint endpoint,
            SimulatedLoop loop,
            ClusterMap map,
            Map<Digest, byte[]> preload,
            List<QueueingReplica> replicas,
            int serviceTimeScale) {
        this.loop = loop;
        this.map = map;
        this.preload = preload;
        this.replicas = replicas;
        this.serviceTimeScale = serviceTimeScale;
        history.adoptSnapshot(map);
        transport = network.attach(endpoint, loop);
        transport.setRequestHandler(this);
    }

    static byte[] createContent(long blobIndex) {
        return ByteBuffer.allocate(Long.BYTES).putLong(blobIndex).array();
    }

    int getSyncBacklogCount() {
        return syncBacklog.size();
    }

    void pauseFor(Duration duration) {
        enqueueTask(() -> loop.schedule(duration.toNanos(), this::runNextTask));
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        handleRequest(request, Deadline.NONE, responder);
    }

    @Override
    public void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {
        requestCounts.merge(request.getClass().getSimpleName(), 1, Integer::sum);
        long arrivalNanos = loop.readNanos();
        enqueueTask(() -> {
            boolean isShedding = shedder.shouldShed(loop.readNanos() - arrivalNanos, loop.readNanos());
            // Models the server's admission, which sheds only the first attempt of a quiet client's copy.
            if (isShedding && request instanceof BlobRequest.Put put && refusedDigests.add(put.digest())) {
                finishTask(MESSAGE_MICROS, () -> responder.accept(new Response.Failure(ErrorCode.OVERLOADED, "shed")));
            } else if (Deadline.isExpired(deadlineNanos, loop.readNanos())) {
                finishTask(MESSAGE_MICROS, () -> responder.accept(new Response.Failure(ErrorCode.EXPIRED, "expired")));
            } else {
                finishTask(MESSAGE_MICROS + getHandlerMicros(request), () -> serveRequest(request, responder));
            }
        });
    }

    private static int getHandlerMicros(Request request) {
        return switch (request) {
            case BlobRequest.Put _ -> WRITE_MICROS;
            case Request.Ping _ -> 0;
            default -> LOOKUP_MICROS;
        };
    }

    private void serveRequest(Request request, Consumer<Response> responder) {
        switch (request) {
            case BlobRequest.Put put -> {
                storeBlob(put.digest());
                // The fsync and the majority check each end in another pass through the queue.
                requeueAfterWait(() -> requeueAfterWait(() -> responder.accept(new Response.Stored(1, false))));
            }
            case BlobRequest.GetFreshEpoch _ -> requeueAfterWait(() -> responder.accept(new Response.FreshEpoch(1)));
            case BlobRequest.Relay relay -> relayRequest(relay, responder);
            case BlobRequest.ReadInline read -> {
                byte[] content = preload.get(read.digest());
                responder.accept(
                        content == null ? new Response.Absent(1) : new Response.Content(1, content.length, content));
            }
            case BlobRequest.CheckDigests check ->
                responder.accept(new Response.Holdings(
                        1,
                        check.digests().stream()
                                .map(digest -> preload.containsKey(digest) ? Holding.ACKNOWLEDGED : Holding.ABSENT)
                                .toList()));
            case Request.GetMap getMap -> responder.accept(history.createUpdate(getMap.afterEpoch()));
            case Request.Ping _ -> responder.accept(new Response.Pong(1, 1));
            default -> throw new IllegalArgumentException("unexpected request=" + request);
        }
    }

    /** Shares pings, as a real relay does. */
    private void relayRequest(BlobRequest.Relay relay, Consumer<Response> responder) {
        Request request = relay.getRequest();
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(relay.timeoutMillis());
        if (!(request instanceof Request.Ping)) {
            transport.sendRequest(relay.endpoint(), Lane.INTERACTIVE, request, timeoutNanos, responder);
            return;
        }
        List<Consumer<Response>> responders =
                pingRespondersByTarget.computeIfAbsent(relay.endpoint(), _ -> new ArrayList<>());
        responders.add(responder);
        if (responders.size() == 1) {
            transport.sendRequest(relay.endpoint(), Lane.INTERACTIVE, request, timeoutNanos, response -> {
                pingRespondersByTarget.remove(relay.endpoint());
                responders.forEach(waiting -> waiting.accept(response));
            });
        }
    }

    private void storeBlob(Digest digest) {
        List<QueueingReplica> members = map.getAssignment(map.getPartition(digest)).current().listNodeIds().stream()
                .map(nodeId -> replicas.get(nodeId - 1))
                .toList();
        if (members.stream().noneMatch(member -> member.writtenDigests.contains(digest))) {
            loop.schedule(SYNC_DELAY_NANOS, () -> members.forEach(member -> member.announceBlob(digest)));
        }
        writtenDigests.add(digest);
    }

    private void announceBlob(Digest digest) {
        if (!writtenDigests.contains(digest)) {
            syncBacklog.add(digest);
            syncBatch();
        }
    }

    /** Sync has one batch in progress, and so slows down with the node. */
    private void syncBatch() {
        if (isSyncing || syncBacklog.isEmpty()) {
            return;
        }
        isSyncing = true;
        enqueueTask(() -> {
            int blobCount = Math.min(syncBacklog.size(), MAX_SYNC_BATCH_SIZE);
            finishTask(blobCount * SYNC_MICROS_PER_BLOB, () -> {
                for (int count = 0; count < blobCount; count++) {
                    writtenDigests.add(syncBacklog.remove());
                }
                requestCounts.merge("Synced", blobCount, Integer::sum);
                isSyncing = false;
                syncBatch();
            });
        });
    }

    private void requeueAfterWait(Runnable step) {
        loop.schedule(
                loop.getRandom().nextLong(DISK_WAIT_NANOS / 2, 3 * DISK_WAIT_NANOS / 2),
                () -> enqueueTask(() -> finishTask(0, step)));
    }

    /** {@code task} must lead to one call of {@link #runNextTask}. */
    private void enqueueTask(Runnable task) {
        tasks.add(task);
        if (!isBusy) {
            runNextTask();
        }
    }

    private void runNextTask() {
        Runnable task = tasks.poll();
        isBusy = task != null;
        if (task != null) {
            task.run();
        }
    }

    private void finishTask(int serviceMicros, Runnable step) {
        loop.schedule((long) (1000 * slowdown * serviceTimeScale * serviceMicros), () -> {
            step.run();
            runNextTask();
        });
    }
}
