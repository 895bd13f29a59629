package io.epochstore.ledger.process;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeLabels;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import io.epochstore.net.RpcServer;
import io.epochstore.net.ServerConfig;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** The ledger-facing side of a storage node: it registers, follows the map, sends heartbeats and answers requests. */
final class StubNode implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CAPACITY_BYTES = 1L << 30;
    private static final NodeStatistics STATISTICS =
            new NodeStatistics(0, 0, CAPACITY_BYTES, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0);

    final Set<Digest> heldDigests = ConcurrentHashMap.newKeySet();

    private final NettyEventLoop loop = new NettyEventLoop("stub-node", Throwable::printStackTrace);
    private final MapHistory maps = new MapHistory();
    private final AtomicReference<CompletableFuture<Runnable>> nextMarkDeferral = new AtomicReference<>();
    private final Transport transport;
    private volatile LedgerRequest.Register registration;
    private RpcServer server;
    private volatile boolean isReachable = true;
    private volatile long reportedEpochOffset;
    private volatile long answeredEpochOffset;
    volatile NavigableMap<Long, Long> storeCutoffs = Collections.emptyNavigableMap();
    private volatile Response.Registered registered;
    private volatile Response.Failure quorumFailure;
    private volatile ClusterMap map;
    private volatile HighWaterMark mark = HighWaterMark.NONE;

    StubNode(UUID clusterId, String name, List<Endpoint> members) {
        registration = createRegistration(clusterId, name, UUID.randomUUID());
        transport = new NettyTransport(loop, clusterId, null);
        server = startServer();
        loop.execute(() -> loop.scheduleRepeating(INTERVAL_NANOS, () -> members.forEach(this::contactMember)));
    }

    /** An unreachable node neither sends requests nor serves them. */
    void setReachable(boolean newIsReachable) {
        isReachable = newIsReachable;
    }

    /** Raises the epoch in the heartbeats, as if the node had followed another ledger. */
    void setReportedEpochOffset(long offset) {
        reportedEpochOffset = offset;
    }

    /** Raises the epoch that accompanies the node's mark. */
    void setAnsweredEpochOffset(long offset) {
        answeredEpochOffset = offset;
    }

    /** Stores {@code newMark}, as a recovery does. */
    void raiseMark(HighWaterMark newMark) {
        mark = mark.merge(newMark);
    }

    /** Defers the next request to store a mark. The result completes when it arrives, with the action that answers it. */
    CompletableFuture<Runnable> deferNextMark() {
        var deferral = new CompletableFuture<Runnable>();
        nextMarkDeferral.set(deferral);
        return deferral;
    }

    void eraseMark() {
        mark = HighWaterMark.NONE;
    }

    /** Restarts with the same data directory on another port. */
    void moveToNewPort() {
        server.close();
        registration = createRegistration(
                registration.clusterId(), registration.profile().endpoint().name(), registration.storeId());
        registered = null;
        server = startServer();
    }

    /** Restarts with the same data directory in another rack. */
    void moveToRack(String rack) {
        server.close();
        LedgerRequest.Register next = createRegistration(
                registration.clusterId(), registration.profile().endpoint().name(), registration.storeId());
        registration = new LedgerRequest.Register(
                next.clusterId(),
                next.profile().withLabels(new NodeLabels(rack, next.profile().host())),
                next.storeId(),
                next.startId(),
                0);
        registered = null;
        server = startServer();
    }

    boolean isRegistered() {
        return registered != null && map != null && map.epoch() >= registered.incarnation();
    }

    /** Returns the latest failure with {@code NO_QUORUM}, or null. */
    Response.Failure getQuorumFailure() {
        return quorumFailure;
    }

    ClusterMap getMap() {
        return map;
    }

    @Override
    public void close() {
        server.close();
        loop.close();
    }

    private static LedgerRequest.Register createRegistration(UUID clusterId, String name, UUID storeId) {
        Endpoint endpoint = new Endpoint(name, "127.0.0.1", TestLedger.allocatePort());
        NodeProfile profile = new NodeProfile(endpoint, "", "rack-of-" + name, "host-of-" + name, CAPACITY_BYTES);
        return new LedgerRequest.Register(clusterId, profile, storeId, UUID.randomUUID(), 0);
    }

    private RpcServer startServer() {
        Endpoint endpoint = registration.profile().endpoint();
        return RpcServer.start(
                loop,
                new ServerConfig(
                        registration.clusterId(), endpoint.name(), endpoint.host(), endpoint.port(), null, false),
                this::handleRequest);
    }

    private void handleRequest(Request request, Consumer<Response> responder) {
        Runnable sendAnswer = () -> responder.accept(
                isReachable ? answerRequest(request) : new Response.Failure(ErrorCode.TIMEOUT, "unreachable"));
        CompletableFuture<Runnable> deferral =
                request instanceof Request.RaiseMark(HighWaterMark newMark) && !newMark.equals(HighWaterMark.NONE)
                        ? nextMarkDeferral.getAndSet(null)
                        : null;
        if (deferral == null) {
            sendAnswer.run();
        } else {
            deferral.complete(() -> loop.execute(sendAnswer));
        }
    }

    private void contactMember(Endpoint member) {
        if (!isReachable) {
            return;
        }
        Request request = registered == null
                ? registration
                : new LedgerRequest.Heartbeat(
                        registered.nodeId(),
                        registered.incarnation(),
                        maps.getEpoch() + reportedEpochOffset,
                        true,
                        List.of(),
                        List.of(),
                        STATISTICS,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of());
        transport.sendRequest(member, Lane.INTERACTIVE, request, TIMEOUT_NANOS, this::acceptResponse);
        transport.sendRequest(
                member, Lane.CONTROL, new Request.GetMap(maps.getEpoch(), 0), TIMEOUT_NANOS, this::acceptResponse);
    }

    private void acceptResponse(Response response) {
        if (response instanceof Response.Registered answer) {
            registered = answer;
        } else if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NO_QUORUM) {
            quorumFailure = failure;
        } else if (response instanceof Response.MapUpdate update && maps.applyUpdate(update)) {
            map = maps.findMap();
        }
    }

    private Response answerRequest(Request request) {
        return switch (request) {
            case Request.GetMap getMap -> maps.createUpdate(getMap.afterEpoch());
            case Request.Ping _ when registered != null -> new Response.Pong(maps.getEpoch(), registered.incarnation());
            case Request.RaiseMark raise -> {
                raiseMark(raise.mark());
                yield new Response.Mark(
                        registration.storeId(),
                        mark,
                        maps.getEpoch() + answeredEpochOffset,
                        isRegistered() ? registered.incarnation() : 0);
            }
            case Request.GetInventory _ ->
                new Response.Inventory(
                        maps.getEpoch(),
                        registration.storeId(),
                        List.of(),
                        ProcessVersion.CURRENT,
                        false,
                        storeCutoffs);
            case SyncRequest.SyncPartitions sync ->
                new Response.Inventory(maps.getEpoch(), registration.storeId(), sync.partitions(), null, false);
            case BlobRequest.LocateBlobs locate ->
                new Response.CopyStates(
                        locate.digests().stream()
                                .map(digest -> heldDigests.contains(digest) ? Holding.HELD : Holding.ABSENT)
                                .toList(),
                        locate.digests().stream().map(_ -> 0L).toList());
            default -> new Response.Failure(ErrorCode.UNAVAILABLE, "unexpected " + request);
        };
    }
}
