package io.epochstore.node.gateway;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.ProtocolClient;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.process.ThreadPriority;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpLimits;
import io.epochstore.http.HttpServer;
import io.epochstore.http.Router;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import io.epochstore.node.cache.ActionCache;
import io.epochstore.node.cache.EntryClient;
import io.epochstore.node.replica.HotBlobCache;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.ChunkCache;
import io.epochstore.node.service.DetachableWrites;
import io.epochstore.node.service.FingerprintTable;
import io.epochstore.node.service.SharedResources;
import io.epochstore.node.service.SpoolDirectory;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A node's HTTP data API and gRPC services. Each of its loops has its own {@link BlobService} and {@link ProtocolClient}, so a request stays on
 * one thread. Large transfers have separate loops, and so cannot delay small requests.
 */
public final class Gateway implements AutoCloseable {
    static final AsciiString EPOCH_HEADER = AsciiString.cached("Epochstore-Epoch");

    /**
     * The timeout of a load into the cache. A client hedges after at most a tenth of its timeout, and the default would have it
     * fetch each chunk three times from replicas whose links are saturated.
     */
    private static final Duration CACHE_LOAD_TIMEOUT = Duration.ofSeconds(30);

    /**
     * Enables the {@link SaturationPacer}. Polling in intervals saves a quarter of the CPU time of warm servers that share saturated CPUs. It is
     * off by default, since it gained nothing in a server's first minute. Turn it on where several nodes share few CPUs under a lasting load
     * of small requests. See {@code journal/small-front-ends.md}.
     */
    private static final boolean IS_PACED = Boolean.getBoolean("epochstore.gateway.paced");

    private record Shard(NettyEventLoop loop, ProtocolClient client, EntryClient entries) {}

    private final GatewayConfig config;
    private final NodeMonitor monitor;
    private final LocalReplica replica;
    private final LocalEntries entries;
    private final GatewayLimits limits;
    private final Consumer<Throwable> uncaughtExceptionHandler;
    private final RequestCounters counters = new RequestCounters();
    private final PlacementHandler placement;
    private final List<Shard> shards = new ArrayList<>();
    private final Map<EventLoop, BlobService> servicesByLoop = new HashMap<>();
    private final SharedResources resources;
    private final DirectoryCache directories;
    private final StatusHandler status;
    private final GrpcEndpoint grpc;
    private final HttpServer server;
    private volatile NamespaceTable namespaces = NamespaceTable.INITIAL;

    /** Starts the loops and listens. The caller holds the lock on the data directory. */
    public Gateway(
            GatewayConfig config,
            NodeMonitor monitor,
            LocalReplica replica,
            LocalEntries entries,
            Consumer<Throwable> uncaughtExceptionHandler)
            throws IOException {
        this.config = config;
        this.monitor = monitor;
        this.replica = replica;
        placement = new PlacementHandler(monitor::getReportedEpoch);
        this.entries = entries;
        this.uncaughtExceptionHandler = uncaughtExceptionHandler;
        limits = GatewayLimits.computeLimits(config.heapBytes(), config.threadCount());
        directories = new DirectoryCache(config.heapBytes() / 8);
        resources = new SharedResources(
                SpoolDirectory.open(
                        config.spoolDirectory(), () -> entries.usage().get().usedBytes()),
                startCache(),
                new FingerprintTable(),
                new DetachableWrites(),
                () -> namespaces,
                monitor.getGatewayTraffic(),
                config.credentials() != null);
        status = new StatusHandler(config.nodeEndpoint().name(), monitor, counters, this::getConnectionCount);

        Credentials credentials = config.credentials();
        grpc = new GrpcEndpoint(
                config.clusterId(),
                credentials == null ? null : credentials.getAuthorizer(),
                counters,
                monitor.getLoadMeter());
        try {
            server = new HttpServer(
                    config.listenAddress(),
                    credentials == null ? null : credentials::getHttpsContext,
                    new HttpLimits(limits.maxConnectionCount(), HttpLimits.DEFAULTS.timeout()),
                    IntStream.range(0, config.threadCount())
                            .mapToObj(index -> startWorker("gateway-" + index, false))
                            .toList(),
                    IntStream.range(0, limits.bulkLoopCount())
                            .mapToObj(index -> startWorker("bulk-" + index, true))
                            .toList(),
                    grpc::acceptConnection);
        } catch (RuntimeException e) {
            closeLoops();
            throw e;
        }
    }

    public String getUrl() {
        return config.getScheme() + "://"
                + NetUtil.toSocketAddressString(config.nodeEndpoint().host(), server.getPort());
    }

    public ChunkCache getChunkCache() {
        return resources.chunks();
    }

    /** Passes the node's routing map to the clients, which have no other source. When this returns, no cache serves a digest that it purges (R8). Called from one thread. */
    public void adoptMap(ClusterMap map) {
        namespaces = map.namespaces();
        if (!map.namespaces().purgeEpochs().isEmpty()) {
            resources.chunks().discardPurgedBlobs();
        }
        shards.forEach(shard -> shard.loop().execute(() -> shard.client().replaceMap(map)));
        placement.adoptMap(map);
    }

    /** Waits a few seconds for the requests in progress. */
    @Override
    public void close() {
        grpc.closeGracefully();
        server.close();
        closeLoops();
    }

    private ChunkCache startCache() {
        Shard shard = startShard("cache", true, CACHE_LOAD_TIMEOUT);
        NettyEventLoop loop = shard.loop();
        var cache = new ChunkCache(
                limits.cacheBytes(),
                monitor.getGatewayTraffic(),
                digest -> namespaces.isPurged(digest),
                (digest, size, index, callback) ->
                        loop.execute(() -> shard.client().readChunk(digest, size, index, callback)));
        loop.execute(() -> loop.scheduleRepeating(ChunkCache.EXPIRY_NANOS, () -> cache.expireChunks(loop.readNanos())));
        loop.execute(() -> loop.scheduleRepeating(HotBlobCache.LIFETIME_NANOS, directories::expireSlots));
        return cache;
    }

    private HttpServer.Worker startWorker(String threadName, boolean isBulk) {
        Shard shard = startShard(threadName, isBulk, ClientConfig.DEFAULT_TIMEOUT);
        NettyEventLoop loop = shard.loop();
        var service = new BlobService(
                loop,
                shard.client(),
                resources,
                isBulk ? limits.bulkLoopBytes() : limits.requestLoopBytes(),
                new HotBlobCache(limits.smallCacheBytes(), () -> loop.readNanos() / HotBlobCache.LIFETIME_NANOS),
                isBulk);
        if (!isBulk && IS_PACED) {
            boolean pacesReplica = servicesByLoop.isEmpty();
            loop.execute(() -> SaturationPacer.startControl(loop, service::getSmallOperationCount, intervalNanos -> {
                loop.setSaturationPollInterval(intervalNanos);
                if (pacesReplica) {
                    replica.pollIntervalSetter().accept(intervalNanos);
                }
            }));
        }
        servicesByLoop.put(loop.getNettyLoop(), service);

        var actionCache = new ActionCache(shard.entries(), service);
        Router router = createRouter(loop, service);
        new EntryHandler(shard.entries(), actionCache, service.getBudget())
                .addRoutes(router, config.createNamespacePolicy(Role.READ), config.createNamespacePolicy(Role.WRITE));
        grpc.addLoop(loop, service, actionCache, isBulk);
        return new HttpServer.Worker(loop.getNettyLoop(), router, service.getBudget());
    }

    private Shard startShard(String threadName, boolean isBulk, Duration timeout) {
        Endpoint endpoint = config.nodeEndpoint();
        var loop = new NettyEventLoop(endpoint.name() + "-" + threadName, uncaughtExceptionHandler);
        loop.lowerHelperPriority();
        loop.keepSocketsOnLoop();
        loop.execute(isBulk ? ThreadPriority::lowerCurrentThread : TimeSlice::shortenSlice);
        Credentials credentials = config.credentials();
        var transport = new NettyTransport(
                        loop, config.clusterId(), credentials == null ? null : credentials.getPeerCredentials())
                .markAsServer();
        var client = new ProtocolClient(
                loop,
                new LocalTransport(loop, transport, endpoint, replica),
                new ClientConfig(List.of(endpoint), timeout, ClientConfig.DEFAULT_MAX_OPERATION_COUNT, false)
                        .withLocalNode(endpoint.name())
                        .withMaxChunkCount(limits.maxChunkCount()),
                monitor::isSuspected);
        shards.add(new Shard(
                loop, client, new EntryClient(loop, transport, entries.placement(), monitor.getGatewayTraffic())));
        return shards.getLast();
    }

    private Router createRouter(NettyEventLoop loop, BlobService service) {
        AccessPolicy readPolicy = config.createAccessPolicy(Role.READ);
        AccessPolicy checkPolicy = config.createNamespacePolicy(Role.READ);
        AccessPolicy writePolicy = config.createNamespacePolicy(Role.WRITE);
        var downloads = new DownloadHandler(
                exchange -> Objects.requireNonNull(servicesByLoop.get(exchange.getEventLoop())),
                config.credentials() != null);
        var trees = new TreeHandler(new DirectoryLoader(loop, service, directories), downloads);
        var uploads = new UploadHandler(loop, service);
        var findMissing = new FindMissingHandler(loop, service);
        var lfs = new LfsBatchHandler(service, writePolicy, config.getScheme(), null);
        var replicaUrls = new ReplicaUrls(service, config.nodeEndpoint().name());
        var directLfs = new LfsBatchHandler(service, writePolicy, config.getScheme(), replicaUrls);
        var listing = new ListingHandler(loop, service);
        var router = new Router();
        for (String prefix : NamespacePath.PATTERN_PREFIXES) {
            router.addRoute(GET, prefix + "/cas/{digest}", readPolicy, 0, replicaUrls.addRedirect(downloads))
                    .addStreamingRoute(
                            PUT, prefix + "/cas/{digest}", writePolicy, replicaUrls.addRedirect(uploads::handlePut))
                    .addStreamingRoute(POST, prefix + "/cas", writePolicy, uploads::handlePost)
                    .addRoute(
                            POST,
                            prefix + "/v1/find-missing",
                            checkPolicy,
                            FindMissingHandler.MAX_BODY_BYTES,
                            findMissing)
                    .addRoute(GET, prefix + "/v1/blobs", writePolicy, listing)
                    .addRoute(POST, prefix + "/lfs/objects/batch", readPolicy, LfsBatchHandler.MAX_BODY_BYTES, lfs)
                    .addRoute(
                            POST,
                            prefix + "/lfs/direct/objects/batch",
                            readPolicy,
                            LfsBatchHandler.MAX_BODY_BYTES,
                            directLfs);
        }
        return router.addRoute(GET, "/tree/{digest}", readPolicy, trees)
                .addRoute(GET, "/tree/{digest}/{path*}", readPolicy, trees)
                .addRoute(GET, "/v1/node", readPolicy, status::handleNode)
                .addRoute(GET, "/v1/placement", readPolicy, exchange -> placement.handlePlacement(exchange, loop))
                .addControlRoute("/healthz", AccessPolicy.PUBLIC, status::handleHealth)
                .addControlRoute("/readyz", AccessPolicy.PUBLIC, status::handleReadiness)
                .addControlRoute(
                        "/metrics",
                        config.createAccessPolicy(Role.ADMIN_READ),
                        exchange -> status.handleMetrics(exchange, loop))
                .setTooManyRequestsFilter(LfsBatchHandler::isBatchRequest)
                .setTrafficListener(new HttpMeter(monitor.getLoadMeter()))
                .setResponseListener(this::recordResponse);
    }

    private void recordResponse(HttpExchange exchange, HttpResponseStatus responseStatus) {
        long epoch = monitor.getReportedEpoch();
        if (epoch != 0) {
            exchange.setHeader(EPOCH_HEADER, Long.toString(epoch));
        }
        counters.recordResponse(exchange.getMethod(), responseStatus.code(), exchange.getElapsedNanos());
    }

    private int getConnectionCount() {
        return server.getConnectionCount();
    }

    private void closeLoops() {
        shards.forEach(shard -> shard.loop().close());
        resources.chunks().close();
    }
}
