package io.epochstore.node.gateway;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.ProtocolClient;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpLimits;
import io.epochstore.http.HttpServer;
import io.epochstore.http.MemoryBudget;
import io.epochstore.http.Router;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's HTTP data API. Each of its loops has its own connections, {@link ProtocolClient} and memory budgets, so a
 * request for a small blob never changes threads. It reaches every replica, its own included, as any client does.
 */
public final class Gateway implements AutoCloseable {
    static final AsciiString EPOCH_HEADER = AsciiString.cached("Epochstore-Epoch");

    /** Uploads, downloads and JSON bodies may each hold this part of the heap. */
    private static final int HEAP_SHARE_DIVISOR = 8;

    /** Covers what a connection holds outside the budgets: one small blob and its socket's buffers. */
    private static final int HEAP_BYTES_PER_CONNECTION = 256 << 10;

    private record Shard(NettyEventLoop loop, ProtocolClient client) {}

    private final GatewayConfig config;
    private final NodeMonitor monitor;
    private final RequestCounters counters = new RequestCounters();
    private final List<Shard> shards = new ArrayList<>();
    private final SpoolDirectory spool;
    private final StatusHandler status;
    private final HttpServer server;

    /** Starts the loops and listens. The caller holds the lock on the data directory. */
    public Gateway(GatewayConfig config, NodeMonitor monitor, Consumer<Throwable> uncaughtExceptionHandler)
            throws IOException {
        this.config = config;
        this.monitor = monitor;
        spool = SpoolDirectory.open(config.spoolDirectory());
        status = new StatusHandler(config.nodeEndpoint().name(), monitor, counters, this::getConnectionCount);

        long heapBytes = Runtime.getRuntime().maxMemory();
        long budgetBytes = heapBytes / HEAP_SHARE_DIVISOR / config.threadCount();
        var limits = new HttpLimits(
                Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, 1, Integer.MAX_VALUE),
                Math.max(budgetBytes, FindMissingHandler.MAX_BODY_BYTES),
                HttpLimits.DEFAULTS.timeout());
        Credentials credentials = config.credentials();
        try {
            List<HttpServer.Worker> workers = new ArrayList<>();
            for (int index = 0; index < config.threadCount(); index++) {
                Shard shard = createShard(index, uncaughtExceptionHandler);
                shards.add(shard);
                workers.add(new HttpServer.Worker(shard.loop().getNettyLoop(), createRouter(shard, budgetBytes)));
            }
            server = new HttpServer(
                    config.listenAddress(), credentials == null ? null : credentials::getHttpsContext, limits, workers);
        } catch (RuntimeException e) {
            closeLoops();
            throw e;
        }
    }

    public String getUrl() {
        return config.getScheme() + "://"
                + NetUtil.toSocketAddressString(config.nodeEndpoint().host(), server.getPort());
    }

    /** Passes a map of the node to the clients, which then need not fetch it. May be called from any thread. */
    public void adoptMap(ClusterMap map) {
        shards.forEach(shard -> shard.loop().execute(() -> shard.client().adoptMap(map)));
    }

    /** Waits a few seconds for the requests in progress. */
    @Override
    public void close() {
        server.close();
        closeLoops();
    }

    private Shard createShard(int index, Consumer<Throwable> uncaughtExceptionHandler) {
        var loop = new NettyEventLoop(config.nodeEndpoint().name() + "-gateway-" + index, uncaughtExceptionHandler);
        Credentials credentials = config.credentials();
        var transport = new NettyTransport(
                loop, config.clusterId(), credentials == null ? null : credentials.getPeerCredentials());
        var clientConfig = new ClientConfig(List.of(config.nodeEndpoint()));
        return new Shard(loop, new ProtocolClient(loop, transport, clientConfig, monitor::isSuspected));
    }

    private Router createRouter(Shard shard, long budgetBytes) {
        AccessPolicy readPolicy = config.createAccessPolicy(Role.READ);
        AccessPolicy writePolicy = config.createAccessPolicy(Role.WRITE);
        var downloads = new DownloadHandler(shard.client(), new MemoryBudget(budgetBytes));
        var uploads = new UploadHandler(shard.loop(), shard.client(), spool, new MemoryBudget(budgetBytes));
        var findMissing = new FindMissingHandler(shard.loop(), shard.client());
        var lfs = new LfsBatchHandler(shard.client(), writePolicy, config.getScheme());
        return new Router()
                .addRoute(GET, "/cas/{digest}", readPolicy, 0, downloads)
                .addStreamingRoute(PUT, "/cas/{digest}", writePolicy, uploads::handlePut)
                .addStreamingRoute(POST, "/cas", writePolicy, uploads::handlePost)
                .addRoute(POST, "/v1/find-missing", readPolicy, FindMissingHandler.MAX_BODY_BYTES, findMissing)
                .addRoute(POST, "/lfs/objects/batch", readPolicy, LfsBatchHandler.MAX_BODY_BYTES, lfs)
                .addRoute(GET, "/v1/node", readPolicy, status::handleNode)
                .addRoute(GET, "/healthz", AccessPolicy.PUBLIC, status::handleHealth)
                .addRoute(GET, "/readyz", AccessPolicy.PUBLIC, status::handleReadiness)
                .addRoute(
                        GET,
                        "/metrics",
                        config.createAccessPolicy(Role.ADMIN_READ),
                        exchange -> status.handleMetrics(exchange, shard.loop()))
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
    }
}
