package io.epochstore.cli.training;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.driver.DriverCredentials;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.common.TrustedCertificates;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.launcher.PortAllocator;
import io.epochstore.ledger.process.LedgerConfig;
import io.epochstore.ledger.process.LedgerProcess;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import io.epochstore.node.process.NodeProcess;
import io.epochstore.node.process.NodeProcessConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A whole cluster inside this JVM, on loopback ports, with a cluster ID and credentials of its own. */
final class TrainingCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final int PARTITION_COUNT = 256;

    /** More than the nodes, so that their caches fill and evict within a short run. */
    private static final int HEAP_SHARE_COUNT = 16;

    private final Path directory;
    private final UUID clusterId = UUID.randomUUID();
    private final String adminToken;
    private final boolean isTlsEnabled;
    private final CredentialsDirectory credentialsDirectory;
    private final Map<String, Credentials> credentialsByName = new HashMap<>();
    private final PortAllocator ports = new PortAllocator(0);
    private final List<MemberAddress> addresses;
    private final Map<String, LedgerProcess> members = new HashMap<>();
    private final Map<String, NodeProcess> nodes = new HashMap<>();

    TrainingCluster(Path directory, int memberCount, boolean isTlsEnabled) {
        this.directory = directory;
        this.isTlsEnabled = isTlsEnabled;
        credentialsDirectory = new CredentialsDirectory(directory.resolve("credentials"));
        credentialsDirectory.createTokens();
        if (isTlsEnabled) {
            credentialsDirectory.createAuthority(List.of());
        }
        adminToken = credentialsDirectory.readToken(Role.ADMIN);
        addresses = IntStream.rangeClosed(1, memberCount)
                .mapToObj(number -> {
                    List<Integer> free = ports.allocatePorts(3);
                    return new MemberAddress("ledger-" + number, HOST, free.get(0), free.get(1), free.get(2));
                })
                .toList();
    }

    /** Creates and starts the ledger, and returns a client of its admin API. */
    AdminClient startLedger(Settings settings) throws IOException {
        for (MemberAddress address : addresses) {
            LedgerProcess.formatDirectory(createConfig(address), PARTITION_COUNT, settings);
            members.put(address.name(), LedgerProcess.start(createConfig(address)));
        }
        List<URI> urls = addresses.stream()
                .map(address -> URI.create(address.formatAdminUrl(isTlsEnabled)))
                .toList();
        return new AdminClient(
                urls,
                adminToken,
                isTlsEnabled ? TrustedCertificates.createAdminSslContext(credentialsDirectory.getCaFile()) : null);
    }

    ClusterAccess createAccess(AdminClient admin) throws IOException {
        return new ClusterAccess(
                nodes.values().stream()
                        .map(node -> node.getProfile().endpoint())
                        .toList(),
                admin,
                isTlsEnabled ? new DriverCredentials(credentialsDirectory.getCaFile(), adminToken) : null,
                false,
                error -> Thread.currentThread()
                        .getUncaughtExceptionHandler()
                        .uncaughtException(Thread.currentThread(), error));
    }

    void restartMember(String name) throws IOException {
        Objects.requireNonNull(members.remove(name)).close();
        for (MemberAddress address : addresses) {
            if (address.name().equals(name)) {
                members.put(name, LedgerProcess.start(createConfig(address)));
            }
        }
    }

    /** Starts a node in a rack of its own. */
    void startNode(String name) throws IOException {
        List<Endpoint> seeds =
                addresses.stream().map(MemberAddress::getRpcEndpoint).toList();
        Path dataDirectory = directory.resolve(name);
        var config = new NodeProcessConfig(
                clusterId,
                name,
                name,
                name,
                dataDirectory,
                seeds,
                HOST,
                HOST,
                0,
                0,
                0,
                1,
                loadCredentials(name, false),
                false);
        nodes.put(name, NodeProcess.start(config, HEAP_SHARE_COUNT));
    }

    void stopNode(String name) {
        Objects.requireNonNull(nodes.remove(name)).close();
    }

    @Override
    public void close() {
        nodes.values().parallelStream().forEach(NodeProcess::close);
        members.values().parallelStream().forEach(LedgerProcess::close);
        credentialsByName.values().forEach(Credentials::close);
        ports.close();
    }

    private @Nullable Credentials loadCredentials(String name, boolean isMember) throws IOException {
        if (isTlsEnabled && !credentialsByName.containsKey(name)) {
            Path machineDirectory = credentialsDirectory.issueCertificate(
                    name, isMember, List.of(name), List.of(HOST), CredentialsDirectory.DEFAULT_VALIDITY);
            credentialsByName.put(name, Credentials.load(machineDirectory, name, isMember));
        }
        return credentialsByName.get(name);
    }

    private LedgerConfig createConfig(MemberAddress address) throws IOException {
        return new LedgerConfig(
                clusterId,
                address,
                HOST,
                directory.resolve(address.name()),
                addresses,
                loadCredentials(address.name(), true),
                adminToken,
                false);
    }
}
