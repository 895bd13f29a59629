package io.epochstore.bench.run;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.HttpDriver;
import io.epochstore.bench.driver.NativeDriver;
import io.epochstore.bench.event.FaultLog;
import io.epochstore.bench.event.LocalFaults;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.Share;
import io.epochstore.client.ClientConfig;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.rpc.Transport;
import io.epochstore.net.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The client instances of one generator process, and its view of the cluster. */
public final class Generator implements AutoCloseable {
    /** Each instance needs its own loopback address in a workload with a partition. */
    public static final int MAX_INSTANCE_COUNT = 250;

    private final ClusterAccess access;
    private final Protocol protocol;
    private final Share share;
    private final MapObserver observer;
    private final FaultLog faults = new FaultLog();
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final List<ClientInstance> instances;

    public Generator(ClusterAccess access, Protocol protocol, Share share, int instanceCount) {
        this.access = access;
        this.protocol = protocol;
        this.share = share;
        this.observer = new MapObserver(access);
        this.instances = IntStream.range(0, instanceCount)
                .mapToObj(index -> createInstance(share.index() * MAX_INSTANCE_COUNT + index))
                .toList();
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

    FaultLog getFaults() {
        return faults;
    }

    @Override
    public void close() {
        loops.forEach(NettyEventLoop::close);
        observer.close();
    }

    private ClientInstance createInstance(int index) {
        NettyEventLoop loop = access.createLoop("bench-client-" + index);
        loops.add(loop);
        Transport transport =
                access.createTransport(loop, access.isPartitionable() ? LocalFaults.getInstanceAddress(index) : null);
        BlobDriver driver = protocol.isHttp()
                ? createHttpDriver(loop, index)
                : new NativeDriver(
                        loop,
                        transport,
                        new ClientConfig(access.seeds()).withWriteForwarding(protocol == Protocol.FORWARDING));
        return new ClientInstance(index, loop, driver, transport);
    }

    private HttpDriver createHttpDriver(NettyEventLoop loop, int instanceIndex) {
        var driver =
                new HttpDriver(loop, () -> listGatewayUrls(instanceIndex), access.credentials(), null, Duration.ZERO);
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
