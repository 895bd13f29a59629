package io.epochstore.bench.run;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.driver.DriverCredentials;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.launcher.ClusterManifest;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a generator reaches a cluster.
 *
 * @param isPartitionable whether each client instance binds its own loopback address, by which {@link LocalFaults} cuts it off
 * @param fatalErrorHandler receives a programmer error of any event loop
 */
public record ClusterAccess(
        List<Endpoint> seeds,
        AdminClient admin,
        @Nullable DriverCredentials credentials,
        boolean isPartitionable,
        Consumer<Throwable> fatalErrorHandler) {

    /** Returns the access to a local cluster, with its admin token. */
    public static ClusterAccess createLocal(
            LocalCluster cluster, boolean isPartitionable, Consumer<Throwable> fatalErrorHandler) throws IOException {
        ClusterManifest manifest = cluster.getManifest();
        String caFile = manifest.caFile();
        DriverCredentials credentials =
                caFile == null ? null : new DriverCredentials(Path.of(caFile), manifest.adminToken());
        return new ClusterAccess(
                manifest.listNodeEndpoints(),
                cluster.getAdminClient(),
                credentials,
                isPartitionable,
                fatalErrorHandler);
    }

    public NettyEventLoop createLoop(String threadName) {
        return new NettyEventLoop(threadName, fatalErrorHandler);
    }

    /** Returns the access for a client that cannot resume the TLS sessions of any other. */
    ClusterAccess withSeparateTlsSessions() {
        DriverCredentials newCredentials = credentials == null ? null : credentials.createCopy();
        return new ClusterAccess(seeds, admin, newCredentials, isPartitionable, fatalErrorHandler);
    }

    public Transport createTransport(NettyEventLoop loop, @Nullable InetAddress localAddress) {
        return new NettyTransport(
                loop, null, credentials == null ? null : credentials.getClientCredentials(), localAddress);
    }
}
