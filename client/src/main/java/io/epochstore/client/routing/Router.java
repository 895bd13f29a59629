package io.epochstore.client.routing;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A client's view of the cluster: its map, the route of each partition, and its opinion of each node. */
public final class Router {
    private static final long REFUSAL_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int MAX_RETRY_BURST = 1024;
    private static final double RETRIES_PER_SECOND = 10;
    private static final double RETRIES_PER_OPERATION = 0.2;

    private static final int MAX_CONTROL_BURST = 32;
    private static final double CONTROL_REQUESTS_PER_SECOND = 2;
    private static final double CONTROL_REQUESTS_PER_OPERATION = 0.02;

    /** Counted again with each map, which may drop peers. */
    int impairedPeerCount;

    private final EventLoop loop;
    private final Transport transport;
    private final @Nullable String localNodeName;
    private final IntPredicate isSuspected;
    private final List<Peer> seeds;
    private final HedgePolicy hedgePolicy;
    private final WriteLatency writeLatency = new WriteLatency();
    private final DuplicateReadPolicy duplicateReads;
    private final LinkWindow linkWindow;
    private final RequestBudget retryBudget;
    private final MapHistory history = new MapHistory();
    private final MapFetcher fetcher;
    private final MapVerifier verifier;
    private final PathMonitor pathMonitor;
    private final ConnectionPacer connectionPacer;
    private final Map<Integer, Peer> peersById = new HashMap<>();
    private final Runnable mapListener;

    /** Indexed by partition. Allocated and filled on demand, so an idle client does no work for each epoch. */
    private @Nullable Route[] routes = new Route[0];

    /** The seeds in random order, since those of one rack or machine are often adjacent, and fail together. */
    private final List<Peer> shuffledSeeds;

    private int nextSeedIndex;
    private long startedOperationCount;
    private volatile long fullUntilNanos;

    public Router(
            EventLoop loop,
            Transport transport,
            List<Endpoint> seeds,
            @Nullable String localNodeName,
            IntPredicate isSuspected,
            Runnable mapListener) {
        this.loop = loop;
        this.transport = transport;
        this.localNodeName = localNodeName;
        this.isSuspected = isSuspected;
        this.mapListener = mapListener;
        fullUntilNanos = loop.readNanos();
        hedgePolicy = new HedgePolicy(loop);
        linkWindow = new LinkWindow(loop);
        duplicateReads = new DuplicateReadPolicy(loop, linkWindow);
        pathMonitor = new PathMonitor(
                loop, history, createControlBudget(), duplicateReads::getCongestionDelayNanos, linkWindow);
        connectionPacer = new ConnectionPacer(this, loop);
        retryBudget = new RequestBudget(
                loop, this::getStartedOperationCount, MAX_RETRY_BURST, RETRIES_PER_SECOND, RETRIES_PER_OPERATION);
        this.seeds = seeds.stream()
                .map(seed -> new Peer(this, loop, transport, Peer.SEED_ID, seed))
                .toList();
        shuffledSeeds = new ArrayList<>(this.seeds);
        Collections.shuffle(shuffledSeeds, loop.getRandom());
        fetcher = new MapFetcher(this, loop, history, createControlBudget());
        verifier = new MapVerifier(this, loop);
    }

    public @Nullable ClusterMap findMap() {
        return history.findMap();
    }

    /** Returns the epoch of the map, or 0 if there is none. */
    public long getEpoch() {
        return history.getEpoch();
    }

    /** Whether there is no map yet, or some node has reported a higher epoch. */
    public boolean isMapBehind() {
        return fetcher.isBehind();
    }

    /** Asks some node for a newer map, unless that was done recently. */
    public void refreshMap() {
        fetcher.refreshMap();
    }

    /** Records that an operation has timed out, which a false map can cause. A gateway's map is verified by its node. */
    public void recordOperationTimeout() {
        if (!hasLocalNode()) {
            verifier.verifyMapIfDue();
        }
    }

    /** Records that a blob was proved absent, which a false map can cause too. */
    public void recordMiss() {
        if (!hasLocalNode()) {
            verifier.recordMiss();
        }
    }

    /** Returns why the last request for a map failed, or null if it did not. */
    public @Nullable Failure findMapFailure() {
        return fetcher.findLastFailure();
    }

    public void adoptMap(ClusterMap map) {
        if (map.epoch() > getEpoch()) {
            replaceMap(map);
        }
    }

    public void replaceMap(ClusterMap map) {
        history.replaceMap(map);
        handleMapChange();
    }

    /** Returns the route of the digest's partition, or null if there is no map or it has no placement. */
    public @Nullable Route findRoute(Digest digest) {
        ClusterMap map = history.findMap();
        if (map == null || !map.hasPlacement()) {
            return null;
        }
        if (routes.length == 0) {
            routes = new Route[map.getPartitionCount()];
        }
        int partition = map.getPartition(digest);
        Route route = routes[partition];
        if (route == null) {
            route = new Route(map, partition, localNodeName, this::getPeer);
            routes[partition] = route;
        }
        return route;
    }

    public HedgePolicy getHedgePolicy() {
        return hedgePolicy;
    }

    public WriteLatency getWriteLatency() {
        return writeLatency;
    }

    public DuplicateReadPolicy getDuplicateReadPolicy() {
        return duplicateReads;
    }

    public LinkWindow getLinkWindow() {
        return linkWindow;
    }

    /** Returns how many requests have gone through another node because the connection to their own was deferred. */
    public long getDeferredConnectionRequestCount() {
        return connectionPacer.relayedRequestCount;
    }

    public List<Peer> listSeeds() {
        return seeds;
    }

    /** Whether a read may try {@code seed}. While a first map is on its way, that would only add handshakes. */
    public boolean mayAskSeed(Peer seed) {
        return seed.getConnectionState() != ConnectionState.ABSENT
                || (findMap() != null && connectionPacer.tryAcquireConnection());
    }

    /** Records that the client has refused an operation because it has too many. May be called from any thread. */
    public void recordRefusal() {
        fullUntilNanos = loop.readNanos() + REFUSAL_EXPIRY_NANOS;
    }

    public void recordOperationStart() {
        startedOperationCount++;
    }

    /** Records that an operation has had no result for {@code waitNanos}. */
    public void recordCallerWait(long waitNanos) {
        pathMonitor.recordCallerWait(waitNanos);
    }

    /** Returns the budget for the retries of operations that have already run for a long time. */
    public RequestBudget getRetryBudget() {
        return retryBudget;
    }

    /** Whether the client is a node's gateway. That node is its only seed. */
    boolean hasLocalNode() {
        return localNodeName != null;
    }

    long getStartedOperationCount() {
        return startedOperationCount;
    }

    /**
     * Whether over a quarter of the nodes look slow. Reads then have few others to go to, and the cause is probably this client's link,
     * so the probes are not spared. See {@code journal/slow-nodes.md}.
     */
    boolean hasManyImpairedPeers() {
        return 4 * impairedPeerCount > getNodeCount();
    }

    int getNodeCount() {
        ClusterMap map = history.findMap();
        return map == null ? seeds.size() : map.nodes().size();
    }

    PathMonitor getPathMonitor() {
        return pathMonitor;
    }

    ConnectionPacer getConnectionPacer() {
        return connectionPacer;
    }

    boolean isClientFull() {
        return loop.readNanos() - fullUntilNanos < 0;
    }

    boolean isSuspected(int nodeId) {
        return isSuspected.test(nodeId);
    }

    void observeEpoch(long epoch, Peer source) {
        if (epoch > getEpoch()) {
            fetcher.fetchEpoch(epoch, source);
        }
    }

    /** Returns a random node of the map if it looks healthy, and otherwise the next seed, if there is one. */
    @Nullable
    Peer chooseMapSource() {
        ClusterMap map = history.findMap();
        if (map != null && !map.nodes().isEmpty()) {
            NodeInfo node = map.nodes().get(loop.getRandom().nextInt(map.nodes().size()));
            if (seeds.isEmpty()
                    || (node.isLive()
                            && !getPeer(node).getThirdCopyFilter().isOverloaded()
                            && !getPeer(node).isAvoided())) {
                return getPeer(node);
            }
        }
        if (seeds.isEmpty()) {
            return null;
        }
        nextSeedIndex = (nextSeedIndex + 1) % seeds.size();
        return shuffledSeeds.get(nextSeedIndex);
    }

    void handleMapChange() {
        ClusterMap map = Objects.requireNonNull(history.findMap());
        routes = new Route[0];
        peersById.keySet().removeIf(nodeId -> map.findNode(nodeId) == null);
        impairedPeerCount =
                (int) peersById.values().stream().filter(Peer::isImpaired).count();
        if (!hasLocalNode()) {
            verifier.recordMap(map);
        }
        mapListener.run();
    }

    public Peer getPeer(NodeInfo node) {
        Peer peer = peersById.get(node.id());
        if (peer == null || !peer.getEndpoint().equals(node.endpoint())) {
            peer = new Peer(this, loop, transport, node.id(), node.endpoint());
            peersById.put(node.id(), peer);
        }
        return peer;
    }

    /** Polls for a map and checks of silent paths have one each, so that neither starves the other. */
    private RequestBudget createControlBudget() {
        return new RequestBudget(
                loop,
                this::getStartedOperationCount,
                MAX_CONTROL_BURST,
                CONTROL_REQUESTS_PER_SECOND,
                CONTROL_REQUESTS_PER_OPERATION);
    }
}
