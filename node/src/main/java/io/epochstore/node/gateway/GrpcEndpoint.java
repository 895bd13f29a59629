package io.epochstore.node.gateway;

import io.epochstore.grpc.GrpcServer;
import io.epochstore.http.HttpLimits;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.security.Authorizer;
import io.epochstore.node.cache.ActionCache;
import io.epochstore.node.diagnostics.LoadMeter;
import io.epochstore.node.grpc.CacheServices;
import io.epochstore.node.grpc.WriteRegistry;
import io.epochstore.node.service.BlobService;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Serves the gRPC connections of a gateway. They stay on the request loops, which also run the small calls. A large call
 * moves to a bulk loop, and only its messages pass through the connection's loop.
 */
final class GrpcEndpoint {
    private final UUID clusterId;
    private final @Nullable Authorizer authorizer;
    private final RequestCounters counters;
    private final LoadMeter load;
    private final WriteRegistry writes = new WriteRegistry();
    private final List<GrpcServer> servers = new ArrayList<>();
    private final List<GrpcServer> bulkServers = new ArrayList<>();

    GrpcEndpoint(UUID clusterId, @Nullable Authorizer authorizer, RequestCounters counters, LoadMeter load) {
        this.clusterId = clusterId;
        this.authorizer = authorizer;
        this.counters = counters;
        this.load = load;
    }

    /** Called before the port is open. */
    void addLoop(NettyEventLoop loop, BlobService service, ActionCache actionCache, boolean isBulk) {
        (isBulk ? bulkServers : servers)
                .add(new GrpcServer(
                        new GrpcServer.Config(
                                loop,
                                service.getBudget(),
                                clusterId,
                                authorizer,
                                HttpLimits.DEFAULTS.timeout(),
                                counters::recordGrpcCall,
                                load::recordTraffic),
                        () -> CacheServices.createRoutes(loop, service, actionCache, writes),
                        isBulk ? List.of() : bulkServers));
    }

    /** See {@link GrpcServer#acceptConnection}. Synchronized, so that simultaneous connections get different loops. */
    synchronized void acceptConnection(Channel channel) {
        Collections.min(servers, Comparator.comparingInt(GrpcServer::getConnectionCount))
                .acceptConnection(channel);
    }

    void closeGracefully() {
        servers.forEach(GrpcServer::closeGracefully);
    }
}
