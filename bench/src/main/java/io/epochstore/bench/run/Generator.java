package io.epochstore.bench.run;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.GrpcDriver;
import io.epochstore.bench.driver.HttpDriver;
import io.epochstore.bench.driver.MultiClientDriver;
import io.epochstore.bench.driver.NativeDriver;
import io.epochstore.bench.event.FaultLog;
import io.epochstore.bench.event.LocalFaults;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.load.Share;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.Evidence;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.NettyEventLoop;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The client instances of one generator process, and its view of the cluster. */
public final class Generator implements AutoCloseable {
    /** Each instance needs its own loopback address in a workload with a partition. */
    public static final int MAX_INSTANCE_COUNT = 250;

    private static final long COLD_START_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ClusterAccess access;
    private final Protocol protocol;
    private final Share share;
    private final int clientCount;
    private final MapObserver observer;
    private final FaultLog faults = new FaultLog();
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final List<ConnectionOpener> connectionOpeners = new ArrayList<>();
    private final List<GrpcDriver> grpcDrivers = new ArrayList<>();
    private final List<ClientInstance> instances;

    /** Negative if all clients make requests from the beginning. */
    private double coldStartSeconds = -1;

    public Generator(ClusterAccess access, Protocol protocol, Share share, int instanceCount) {
        this(access, protocol, share, instanceCount, instanceCount);
    }

    /** Distributes {@code clientCount} separate clients over the loops of {@code instanceCount} instances, at least one each. */
    public Generator(ClusterAccess access, Protocol protocol, Share share, int instanceCount, int clientCount) {
        this.clientCount = Math.max(instanceCount, clientCount);
        this.access = access;
        this.protocol = protocol;
        this.share = share;
        this.observer = new MapObserver(access);
        this.instances = IntStream.range(0, instanceCount)
                .mapToObj(localIndex -> createInstance(localIndex, instanceCount))
                .toList();
    }

    /**
     * Keeps all clients but one of each instance without a map and connections until the timed phases begin, and has them start evenly
     * over the first {@code seconds}. That one client does the operations of those that have not started.
     */
    public void deferClients(double seconds) {
        coldStartSeconds = seconds;
        connectionOpeners.clear();
        for (ClientInstance instance : instances) {
            if (instance.driver() instanceof MultiClientDriver driver) {
                instance.loop().execute(() -> driver.setStartedFraction(0));
            }
        }
    }

    /** Starts the clients of {@link #deferClients}, if there are any, from the time 0 of {@code clock}. */
    void scheduleClientStarts(RunClock clock) {
        for (ClientInstance instance : instances) {
            if (coldStartSeconds >= 0 && instance.driver() instanceof MultiClientDriver driver) {
                instance.loop().execute(() -> startDueClients(instance, driver, clock));
            }
        }
    }

    public AdminClient getAdmin() {
        return access.admin();
    }

    public Protocol getProtocol() {
        return protocol;
    }

    public Share getShare() {
        return share;
    }

    public MapObserver getObserver() {
        return observer;
    }

    public List<ClientInstance> getInstances() {
        return instances;
    }

    /** Returns the number of clients that have their own map and connections. */
    int getClientCount() {
        return clientCount;
    }

    /** Whether {@link #openConnections} has work to do, which is when Java clients share loops. */
    boolean needsOpenConnections() {
        return !connectionOpeners.isEmpty();
    }

    /** Connects each separate client to each active node, or renews the connection's idle timeout. Returns the number of failures. */
    long openConnections() {
        List<Endpoint> endpoints = observer.getMap().nodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE)
                .map(NodeInfo::endpoint)
                .toList();
        LongAdder failureCount = new LongAdder();
        ClosedLoop.runInParallel(
                connectionOpeners.size(), index -> connectionOpeners.get(index).pingEndpoints(endpoints, failureCount));
        return failureCount.sum();
    }

    FaultLog getFaults() {
        return faults;
    }

    @Override
    public void close() {
        grpcDrivers.forEach(GrpcDriver::close);
        loops.forEach(NettyEventLoop::close);
        observer.close();
    }

    private void startDueClients(ClientInstance instance, MultiClientDriver driver, RunClock clock) {
        double fraction = (double) clock.readNanos() / Math.max(1, RunClock.toNanos(coldStartSeconds));
        driver.setStartedFraction(Math.clamp(fraction, 0.0, 1.0));
        if (fraction < 1) {
            instance.loop().schedule(COLD_START_STEP_NANOS, () -> startDueClients(instance, driver, clock));
        }
    }

    private ClientInstance createInstance(int localIndex, int instanceCount) {
        int index = share.index() * MAX_INSTANCE_COUNT + localIndex;
        NettyEventLoop loop = access.createLoop("bench-client-" + index);
        loops.add(loop);
        InetAddress localAddress = access.isPartitionable() ? LocalFaults.getInstanceAddress(index) : null;
        boolean hasSharedLoops = clientCount > instanceCount;
        List<Transport> transports = new ArrayList<>();
        List<BlobDriver> drivers = new ArrayList<>();
        for (int clientIndex = localIndex; clientIndex < clientCount; clientIndex += instanceCount) {
            ClusterAccess clientAccess = hasSharedLoops ? access.withSeparateTlsSessions() : access;
            transports.add(clientAccess.createTransport(loop, localAddress));
            drivers.add(
                    switch (protocol) {
                        case NATIVE, FORWARDING, VERIFYING ->
                            new NativeDriver(
                                    loop,
                                    transports.getLast(),
                                    new ClientConfig(access.seeds())
                                            .withWriteForwarding(protocol == Protocol.FORWARDING),
                                    protocol == Protocol.VERIFYING ? Evidence.CONTENT : Evidence.INDEX);
                        case HTTP, HTTP_REPLICA -> createHttpDriver(loop, clientAccess, index);
                        case GRPC, GRPC_STREAM -> createGrpcDriver(loop, index);
                    });
        }
        if (hasSharedLoops && !protocol.usesGateway()) {
            connectionOpeners.add(new ConnectionOpener(loop, transports));
        }
        BlobDriver driver = drivers.size() == 1 ? drivers.getFirst() : new MultiClientDriver(drivers, loop.getRandom());
        return new ClientInstance(index, loop, driver, transports.getFirst());
    }

    private GrpcDriver createGrpcDriver(NettyEventLoop loop, int instanceIndex) {
        grpcDrivers.add(new GrpcDriver(
                loop, () -> listGatewayUrls(instanceIndex), access.credentials(), protocol == Protocol.GRPC));
        return grpcDrivers.getLast();
    }

    private HttpDriver createHttpDriver(NettyEventLoop loop, ClusterAccess clientAccess, int instanceIndex) {
        var driver = new HttpDriver(
                loop, () -> listGatewayUrls(instanceIndex), clientAccess.credentials(), null, Duration.ZERO);
        if (protocol == Protocol.HTTP_REPLICA) {
            driver.setFirstUrlChooser(digest -> {
                ClusterMap map = observer.getMap();
                List<Integer> nodeIds =
                        map.getAssignment(map.getPartition(digest)).listAssignedNodeIds();
                return map.getNode(nodeIds.get(loop.getRandom().nextInt(ReplicaSet.SIZE)))
                        .profile()
                        .httpUrl();
            });
        }
        return driver;
    }

    /** A local partition leaves the HTTP ports open, so an instance keeps to the nodes on its own side by itself. */
    private List<String> listGatewayUrls(int instanceIndex) {
        return observer.getMap().nodes().stream()
                .filter(node -> node.state() != NodeState.PENDING && node.state() != NodeState.RETIRED)
                .filter(node -> !faults.isPartitioned(instanceIndex, node.name()))
                .filter(node -> node.isLive() || faults.isOnFarSide(instanceIndex))
                .map(node -> node.profile().httpUrl())
                .toList();
    }
}
