package io.epochstore.node.process;

import com.sun.management.OperatingSystemMXBean;
import io.epochstore.core.RefusedDirectoryException;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.process.BootId;
import io.epochstore.core.process.ResourceStack;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.net.ListenPolicy;
import io.epochstore.net.NettyDatagramTransport;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import io.epochstore.net.RpcServer;
import io.epochstore.net.ServerConfig;
import io.epochstore.net.security.Credentials;
import io.epochstore.node.cache.store.EntryStore;
import io.epochstore.node.gateway.Gateway;
import io.epochstore.node.gateway.GatewayConfig;
import io.epochstore.node.gateway.LocalReplica;
import io.epochstore.node.gateway.TimeSlice;
import io.epochstore.node.membership.NodeConfig;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.service.CacheHandler;
import io.epochstore.store.LocalStore;
import io.epochstore.store.StoreOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node with its disk, sockets and threads. Several can share one JVM. An uncaught exception on any of its loops
 * stops the replica at once, since its state can no longer be trusted.
 */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final String STORE_DIRECTORY = "store";
    private static final String SPOOL_DIRECTORY = "spool";
    private static final String CACHE_DIRECTORY = "cache";
    private static final int ENTRY_INDEX_HEAP_DIVISOR = 8;

    private final NodeProcessConfig config;
    private final long heapBytes;
    private final long indexLimitBytes;
    private final long cacheBytes;
    private final NettyEventLoop loop;

    /** Closed in reverse order of creation: the gateway first, while the replica still serves its requests. */
    private final ResourceStack resources;

    private final CountDownLatch termination = new CountDownLatch(1);
    private final AtomicReference<@Nullable StopCause> fatalError = new AtomicReference<>();
    private @Nullable NodeProfile profile;

    private NodeProcess(NodeProcessConfig config, int jvmNodeCount) {
        cacheBytes = NodeConfig.computeCacheBytes(Runtime.getRuntime().maxMemory(), jvmNodeCount);
        heapBytes = Runtime.getRuntime().maxMemory() / jvmNodeCount;
        // The other half is for the heap, the sockets and the page cache. In a container, this is the container's
        // memory.
        indexLimitBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize()
                / 2
                / jvmNodeCount;
        this.config = config;
        resources = new ResourceStack(config.name());
        loop = resources.addResource(new NettyEventLoop(config.name() + "-replica", this::handleUncaughtException));
        loop.lowerHelperPriority();
        loop.shortenTimeSlice();
    }

    /**
     * Recovers the data directory and returns once the ports are open. Registration with the ledger follows in the
     * background.
     *
     * @param jvmNodeCount the nodes that share this JVM's heap
     * @throws IOException if the directory or a port cannot be used
     * @throws IllegalArgumentException if the listen address is not permitted
     */
    public static NodeProcess start(NodeProcessConfig config, int jvmNodeCount) throws IOException {
        NodeProcess process = new NodeProcess(config, jvmNodeCount);
        try {
            process.startComponents();
            return process;
        } catch (IOException | RuntimeException e) {
            process.close();
            if (e instanceof UncheckedIOException unchecked) {
                throw new IOException(unchecked.getMessage(), unchecked);
            }
            throw e;
        }
    }

    /** Throws {@link RefusedDirectoryException} unless {@code directory} is missing or empty, or has a node's store. */
    public static void checkDataDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory) || Files.exists(directory.resolve(STORE_DIRECTORY))) {
            return;
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                if (!entry.endsWith("lost+found")) {
                    throw new RefusedDirectoryException(
                            "data-dir %s contains '%s', expected an empty directory or that of a node"
                                    .formatted(directory, entry.getFileName()));
                }
            }
        }
    }

    /** Returns what the node registers, which includes the ports that it has bound. */
    public NodeProfile getProfile() {
        return Objects.requireNonNull(profile);
    }

    /** Blocks until the node has stopped. Returns the fatal error, or nothing after {@link #close}. */
    public Optional<StopCause> awaitTermination() throws InterruptedException {
        termination.await();
        return Optional.ofNullable(fatalError.get());
    }

    /** Lets the HTTP requests in progress finish, and closes the store. After a fatal error it does not wait for either. */
    @Override
    public void close() {
        if (fatalError.get() == null) {
            resources.closeResources();
        } else {
            Thread.ofPlatform().name(config.name() + "-shutdown").daemon().start(resources::closeResources);
        }
        termination.countDown();
    }

    private void startComponents() throws IOException {
        Credentials credentials = config.credentials();
        var httpAddress = ListenPolicy.resolveAddress(
                config.listenHost(), config.httpPort(), credentials, config.isInsecureAllowed());

        // First, because it locks the data directory.
        LocalStore store = resources.addResource(
                LocalStore.open(config.dataDirectory().resolve(STORE_DIRECTORY), loop, createStoreOptions()));
        store.getStore().setIndexLimit(indexLimitBytes);
        if (credentials == null) {
            store.getStore().enableFileRanges();
        } else {
            store.getStore().enableCachedReads();
        }
        loop.execute(TimeSlice::shortenSlice);
        var entryStore = new EntryStore(
                config.dataDirectory().resolve(CACHE_DIRECTORY),
                heapBytes / ENTRY_INDEX_HEAP_DIVISOR,
                loop::readWallClockMillis);
        ReplicaHost replica = new ReplicaHost(loop, store.getStore(), entryStore);
        EntryHost entries =
                resources.addResource(new EntryHost(config.name(), loop, entryStore, store.getStore(), replica));
        var cacheHandler = new CacheHandler(loop, entries.getHandler());
        RpcServer rpcServer = resources.addResource(RpcServer.start(
                loop,
                createServerConfig(config.rpcPort())
                        .withNodeNames(replica::findNodeName)
                        .withNamespaces(replica::getNamespaces)
                        .withObserver(replica.getRpcMeter()),
                cacheHandler));
        rpcServer.setWritePreparer(store.getStore().getContentPreparer());
        var datagrams =
                resources.addResource(NettyDatagramTransport.start(loop, createServerConfig(rpcServer.getPort())));
        Endpoint endpoint = new Endpoint(config.name(), config.advertisedHost(), rpcServer.getPort());

        var gatewayConfig = new GatewayConfig(
                config.clusterId(),
                endpoint,
                httpAddress,
                config.dataDirectory().resolve(SPOOL_DIRECTORY),
                config.gatewayThreadCount(),
                heapBytes,
                credentials);
        Gateway gateway = resources.addResource(new Gateway(
                gatewayConfig,
                replica,
                new LocalReplica(loop, replica, store.getStore().getContentPreparer(), loop::setSaturationPollInterval),
                entries.getLocalEntries(),
                this::handleUncaughtException));
        cacheHandler.attachCache(gateway.getChunkCache());

        long capacityBytes = config.capacityBytes() > 0
                ? config.capacityBytes()
                : config.dataDirectory().toFile().getTotalSpace();
        profile = new NodeProfile(endpoint, gateway.getUrl(), config.rack(), config.host(), capacityBytes);
        var transport = new NettyTransport(
                        loop, config.clusterId(), credentials == null ? null : credentials.getPeerCredentials())
                .markAsServer();
        entries.start(transport);
        replica.startNode(
                new NodeConfig(
                        config.clusterId(),
                        profile,
                        config.ledgerSeeds(),
                        cacheBytes,
                        ProcessVersion.CURRENT,
                        () -> credentials == null ? null : credentials.getStatus(),
                        BootId.CURRENT),
                transport,
                datagrams,
                entries::adoptMap,
                gateway::adoptMap,
                this::stopAfterFatalError);
        LOG.info(
                "storage node started: endpoint={} httpUrl={} dataDirectory={}",
                endpoint,
                gateway.getUrl(),
                config.dataDirectory());
    }

    private StoreOptions createStoreOptions() {
        StoreOptions options = StoreOptions.createDefault(config.clusterId(), config.name());
        return config.capacityBytes() > 0 ? options.withCapacityBytes(config.capacityBytes()) : options;
    }

    private ServerConfig createServerConfig(int port) {
        return new ServerConfig(
                config.clusterId(),
                config.name(),
                config.listenHost(),
                port,
                config.credentials(),
                config.isInsecureAllowed());
    }

    private void handleUncaughtException(Throwable exception) {
        LOG.error("uncaught exception on thread={}", Thread.currentThread().getName(), exception);
        stopAfterFatalError(new StopCause(StopCause.Kind.FAILURE, "internal error: " + exception));
    }

    private void stopAfterFatalError(StopCause cause) {
        if (fatalError.compareAndSet(null, cause)) {
            loop.close();
            termination.countDown();
        }
    }
}
