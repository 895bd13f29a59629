package io.epochstore.bench.overload;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.GrpcDriver;
import io.epochstore.bench.driver.HttpDriver;
import io.epochstore.bench.driver.NativeDriver;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.MapObserver;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.run.TemporaryCluster;
import io.epochstore.client.ClientConfig;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates separate clients of a local cluster. Each has its own address, map, connections and TLS context, so none can resume the
 * session of another. They share only event loops.
 */
final class ClientFactory implements AutoCloseable {
    /** The timeout of a client whose transfers are expected to take long. */
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(3);

    private final TemporaryCluster cluster;
    private final Protocol protocol;
    private final Consumer<Throwable> fatalErrorHandler;
    private final List<NodeInfo> nodes;
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final List<GrpcDriver> grpcDrivers = new ArrayList<>();
    private final LongAdder pendingCount = new LongAdder();
    private int clientCount;

    ClientFactory(TemporaryCluster cluster, Protocol protocol, Consumer<Throwable> fatalErrorHandler) {
        this.cluster = cluster;
        this.protocol = protocol;
        this.fatalErrorHandler = fatalErrorHandler;
        try (MapObserver observer = new MapObserver(createAccess())) {
            nodes = observer.getMap().nodes();
        }
    }

    List<NodeInfo> getNodes() {
        return nodes;
    }

    /** Returns the number of operations, of all clients, that have got neither an answer nor an error. */
    long getPendingCount() {
        return pendingCount.sum();
    }

    /** Calls {@code creator} {@code count} times, with up to {@code threadCount} new loops in turn. */
    List<ClientInstance> createGroup(int count, int threadCount, Function<NettyEventLoop, ClientInstance> creator) {
        ClusterAccess access = createAccess();
        List<NettyEventLoop> groupLoops = Stream.generate(() -> access.createLoop("bench-client"))
                .limit(Math.min(count, threadCount))
                .toList();
        loops.addAll(groupLoops);
        return IntStream.range(0, count)
                .mapToObj(index -> creator.apply(groupLoops.get(index % threadCount)))
                .toList();
    }

    /** Creates a client of all nodes, with the default timeouts. */
    ClientInstance createDefaultClient(NettyEventLoop loop) {
        return createDirectClient(loop, Duration.ZERO);
    }

    /** Creates a Java client with the default settings, whatever the scenario's protocol is. */
    ClientInstance createJavaClient(NettyEventLoop loop) {
        return createNativeClient(loop, ClientConfig.DEFAULT_TIMEOUT, nodes, UnaryOperator.identity());
    }

    /** The Java client keeps its default timeout. An HTTP client waits while its upload is flow-controlled, as curl does. */
    ClientInstance createTransferClient(NettyEventLoop loop) {
        return createDirectClient(loop, LONG_TIMEOUT);
    }

    /** Creates a client that can reach only {@code node}, so that no failover hides an outage of that node. */
    ClientInstance createSingleNodeClient(NettyEventLoop loop, NodeInfo node) {
        if (protocol == Protocol.HTTP) {
            return createHttpClient(loop, Duration.ZERO, List.of(node.profile().httpUrl()));
        }
        Response failure = new Response.Failure(ErrorCode.UNREACHABLE, "the client is confined to " + node.name());
        return createNativeClient(
                loop,
                ClientConfig.DEFAULT_TIMEOUT,
                List.of(node),
                transport -> (target, lane, request, timeoutNanos, handler) -> {
                    if (target.port() == node.endpoint().port()) {
                        transport.sendRequest(target, lane, request, timeoutNanos, handler);
                    } else {
                        loop.execute(() -> handler.accept(failure));
                    }
                });
    }

    /** Creates a client that connects through {@code proxy}, and whose requests stay in progress instead of timing out. */
    ClientInstance createSlowClient(NettyEventLoop loop, ThrottlingProxy proxy) {
        if (protocol == Protocol.HTTP) {
            return createHttpClient(
                    loop,
                    LONG_TIMEOUT,
                    streamUrls()
                            .map(URI::create)
                            .map(url ->
                                    url.getScheme() + "://" + url.getHost() + ":" + proxy.forwardPort(url.getPort()))
                            .toList());
        }
        return createNativeClient(loop, LONG_TIMEOUT, nodes, transport -> (target, lane, request, _, handler) -> {
            Endpoint proxyEndpoint = new Endpoint(target.name(), target.host(), proxy.forwardPort(target.port()));
            transport.sendRequest(proxyEndpoint, lane, request, LONG_TIMEOUT.toNanos(), handler);
        });
    }

    @Override
    public void close() {
        grpcDrivers.forEach(GrpcDriver::close);
        loops.forEach(NettyEventLoop::close);
    }

    private ClientInstance createDirectClient(NettyEventLoop loop, Duration extraHttpTimeout) {
        return switch (protocol) {
            case HTTP -> createHttpClient(loop, extraHttpTimeout, streamUrls().toList());
            case GRPC, GRPC_STREAM -> createGrpcClient(loop, streamUrls().toList());
            default -> createJavaClient(loop);
        };
    }

    private ClientInstance createGrpcClient(NettyEventLoop loop, List<String> urls) {
        ClusterAccess access = createAccess();
        grpcDrivers.add(new GrpcDriver(loop, () -> urls, access.credentials(), protocol == Protocol.GRPC));
        return createInstance(loop, grpcDrivers.getLast(), access.createTransport(loop, null));
    }

    private ClientInstance createHttpClient(NettyEventLoop loop, Duration extraTimeout, List<String> urls) {
        ClusterAccess access = createAccess();
        BlobDriver driver =
                new HttpDriver(loop, () -> urls, access.credentials(), getNextClientAddress(), extraTimeout);
        return createInstance(loop, driver, access.createTransport(loop, null));
    }

    private ClientInstance createNativeClient(
            NettyEventLoop loop, Duration timeout, List<NodeInfo> seeds, UnaryOperator<Transport> decorator) {
        Transport transport = decorator.apply(createAccess().createTransport(loop, getNextClientAddress()));
        ClientConfig config = new ClientConfig(
                seeds.stream().map(NodeInfo::endpoint).toList(),
                timeout,
                ClientConfig.DEFAULT_MAX_OPERATION_COUNT,
                protocol == Protocol.FORWARDING);
        return createInstance(loop, new NativeDriver(loop, transport, config), transport);
    }

    private ClientInstance createInstance(NettyEventLoop loop, BlobDriver driver, Transport transport) {
        return new ClientInstance(clientCount++, loop, new CountingDriver(driver, pendingCount), transport);
    }

    /** With one source address for 10,000 clients, the search for a free port takes 40% of the generator's CPU time. */
    private InetAddress getNextClientAddress() {
        return InetAddress.ofLiteral(
                String.format(Locale.ROOT, "127.1.%d.%d", clientCount / 250, 1 + clientCount % 250));
    }

    private Stream<String> streamUrls() {
        return nodes.stream().map(node -> node.profile().httpUrl());
    }

    private ClusterAccess createAccess() {
        try {
            return cluster.createAccess(false, fatalErrorHandler);
        } catch (IOException e) {
            throw new BenchException("cannot load the cluster's credentials: %s", e);
        }
    }
}
