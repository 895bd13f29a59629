package io.epochstore.ledger.process;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.process.ResourceStack;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.http.HttpLimits;
import io.epochstore.http.HttpServer;
import io.epochstore.ledger.admin.AdminApi;
import io.epochstore.ledger.admin.AdminContext;
import io.epochstore.ledger.coordinator.Coordinator;
import io.epochstore.ledger.coordinator.CoordinatorConfig;
import io.epochstore.ledger.log.LogListener;
import io.epochstore.ledger.raft.NodeReports;
import io.epochstore.ledger.raft.RaftMember;
import io.epochstore.ledger.raft.WitnessClient;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.net.ListenPolicy;
import io.epochstore.net.NettyDatagramTransport;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.RpcServer;
import io.epochstore.net.ServerConfig;
import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One ledger member with its three ports. Each port has an event loop of its own, so that neither a thousand storage nodes
 * nor a large admin response can delay a Raft heartbeat. So do the calls for the nodes' marks, with their TLS handshakes.
 */
public final class LedgerProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerProcess.class);

    private final CompletableFuture<Optional<String>> termination = new CompletableFuture<>();
    private final ResourceStack resources;
    private final @Nullable Credentials credentials;
    private final NettyEventLoop coordinatorLoop;
    private final RaftMember member;
    private final Coordinator coordinator;
    private final AdminApi adminApi;

    private LedgerProcess(LedgerConfig config, ResourceStack resources) throws IOException {
        this.resources = resources;
        Authorizer authorizer = config.getAuthorizer();
        credentials = config.credentials();
        MemberAddress address = config.address();
        InetSocketAddress adminAddress = ListenPolicy.resolveAddress(
                config.listenHost(), address.adminPort(), credentials, config.isInsecureAllowed());
        MemberDirectory directory = resources.addResource(MemberDirectory.open(config.dataDirectory()));
        MemberIdentity identity = directory.loadIdentity(config.clusterId(), address);

        coordinatorLoop = resources.addResource(new NettyEventLoop("ledger", this::reportCrash));
        coordinatorLoop.shortenTimeSlice();
        NettyEventLoop raftLoop = resources.addResource(new NettyEventLoop("ledger-raft", this::reportCrash));
        NettyEventLoop adminLoop = resources.addResource(new NettyEventLoop("ledger-admin", this::reportCrash));
        MemberClient raftClient = new MemberClient(raftLoop, config.createTransport(raftLoop));
        MemberClient adminClient = raftClient.withTransport(adminLoop, config.createTransport(adminLoop));
        NettyEventLoop witnessLoop = resources.addResource(new NettyEventLoop("ledger-witness", this::reportCrash));
        NodeReports nodeReports =
                new NodeReports(config.clusterId(), credentials == null ? _ -> false : credentials::isRevoked);
        WitnessClient witnesses =
                new WitnessClient(new MemberClient(witnessLoop, config.createTransport(witnessLoop)), nodeReports);

        member = resources.addResource(new RaftMember(
                directory, identity, config.members(), coordinatorLoop, raftClient, witnesses, new MemberHost()));
        coordinator = new Coordinator(
                new CoordinatorConfig(identity.clusterId(), identity.partitionBits(), identity.initialSettings()),
                coordinatorLoop,
                config.createTransport(coordinatorLoop),
                member.getLog());
        AdminContext context =
                new AdminContext(member, coordinatorLoop, coordinator.getAdmin(), adminClient, credentials != null);
        adminApi = resources.addResource(new AdminApi(context, authorizer));

        member.loadLog();
        coordinatorLoop.execute(coordinator::start);
        resources.addResource(RpcServer.start(
                raftLoop, config.createServerConfig(address.raftPort()), member.createCallHandler(raftLoop)));
        ServerConfig rpcConfig = config.createServerConfig(address.rpcPort())
                .withNodeNames(this::findNodeName)
                .withSenderListener(nodeReports::observeRequest);
        resources.addResource(RpcServer.start(coordinatorLoop, rpcConfig, coordinator));
        var datagrams = resources.addResource(NettyDatagramTransport.start(coordinatorLoop, rpcConfig));
        coordinatorLoop.execute(() -> coordinator.serveDatagrams(datagrams));
        resources.addResource(new HttpServer(
                adminAddress,
                credentials == null ? null : credentials::getHttpsContext,
                HttpLimits.DEFAULTS,
                List.of(new HttpServer.Worker(adminLoop.getNettyLoop(), adminApi.getRouter()))));
        member.start();
        LOG.info(
                "ledger member {} is listening, raftId={}",
                address,
                identity.voter().raftId());
    }

    /**
     * Prepares the empty directory of a founding member of a new cluster. This and {@link #recoverDirectory} are the only
     * ways to create a ledger.
     *
     * @param partitionCount a power of two
     */
    public static void formatDirectory(LedgerConfig config, int partitionCount, Settings settings) throws IOException {
        int maxPartitionCount = 1 << CoordinatorConfig.MAX_PARTITION_BITS;
        if (partitionCount < 2 || partitionCount > maxPartitionCount || Integer.bitCount(partitionCount) != 1) {
            throw new IllegalArgumentException("invalid partitionCount=%d, expected a power of two from 2 to %d"
                    .formatted(partitionCount, maxPartitionCount));
        }
        if (!config.members().contains(config.address())) {
            throw new IllegalArgumentException("the founding members %s do not include this one, %s"
                    .formatted(config.members(), config.address()));
        }
        try (MemberDirectory directory = MemberDirectory.open(config.dataDirectory())) {
            directory.requireEmpty();
            directory.writeIdentity(new MemberIdentity(
                    config.clusterId(),
                    Voter.createFounder(config.address()),
                    config.members().stream().map(Voter::createFounder).toList(),
                    Integer.numberOfTrailingZeros(partitionCount),
                    settings));
        }
    }

    /**
     * Prepares the empty directory of the only member of a ledger that replaces one whose majority is lost for good.
     *
     * @param source a backup file, or the data directory of a stopped member
     * @param extraNodes storage nodes that {@code source} may not name
     * @param absentNodeNames storage nodes that the operator knows to have been down since before the ledger was lost
     * @return the first epoch of the recovered ledger
     */
    public static long recoverDirectory(
            LedgerConfig config, Path source, List<Endpoint> extraNodes, Set<String> absentNodeNames)
            throws IOException {
        try (NettyEventLoop loop = new NettyEventLoop("ledger-recovery", e -> LOG.error("uncaught exception", e))) {
            return new LedgerRecovery(config, new MemberClient(loop, config.createTransport(loop)))
                    .recoverDirectory(source, extraNodes, absentNodeNames);
        }
    }

    /** Starts a member, and returns once its ports are open. With an empty directory it joins the running ledger. */
    public static LedgerProcess start(LedgerConfig config) throws IOException {
        var resources = new ResourceStack(config.address().name());
        try {
            return new LedgerProcess(config, resources);
        } catch (IOException | RuntimeException e) {
            resources.closeResources();
            if (e instanceof UncheckedIOException) {
                throw new IOException(e.getMessage(), e);
            }
            throw e;
        }
    }

    /**
     * Waits until the process is closed or has to be, and returns the fatal error. There is none if the member was closed
     * or removed from the ledger.
     */
    public Optional<String> awaitTermination() {
        return termination.join();
    }

    @Override
    public void close() {
        termination.complete(Optional.empty());
        resources.closeResources();
    }

    private @Nullable String findNodeName(int nodeId) {
        NodeInfo node = coordinator.getAdmin().getState().map().findNode(nodeId);
        return node == null ? null : node.name();
    }

    private void reportCrash(Throwable failure) {
        if (termination.complete(Optional.of("internal error: " + failure))) {
            LOG.error("uncaught exception on an event loop", failure);
        }
    }

    private final class MemberHost implements RaftMember.Host {
        @Override
        public LogListener getLogListener() {
            return coordinator;
        }

        @Override
        public byte[] handleForwardedRequest(byte[] request) {
            return adminApi.handleForwardedRequest(request);
        }

        @Override
        public byte[] describeCluster() throws IOException {
            return adminApi.describeCluster();
        }

        @Override
        public @Nullable CredentialStatus findCredentialStatus() {
            return credentials == null ? null : credentials.getStatus();
        }

        @Override
        public void terminate(@Nullable String cause) {
            if (termination.complete(Optional.ofNullable(cause))) {
                LOG.warn("stopping: {}", Objects.requireNonNullElse(cause, "the member was removed from the ledger"));
            }
        }
    }
}
