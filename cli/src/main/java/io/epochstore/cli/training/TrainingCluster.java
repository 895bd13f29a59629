package io.epochstore.cli.training;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.launcher.PortAllocator;
import io.epochstore.ledger.process.LedgerConfig;
import io.epochstore.ledger.process.LedgerProcess;
import io.epochstore.ledger.raft.rpc.MemberAddress;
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

/** A whole cluster inside this JVM, on loopback ports, so that one training run sees the code of every server. */
final class TrainingCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final int MEMBER_COUNT = 3;
    private static final int PARTITION_COUNT = 256;

    private final Path directory;
    private final UUID clusterId = UUID.randomUUID();
    private final String adminToken = UUID.randomUUID().toString();
    private final PortAllocator ports = new PortAllocator(0);
    private final List<MemberAddress> addresses;
    private final Map<String, LedgerProcess> members = new HashMap<>();
    private final Map<String, NodeProcess> nodes = new HashMap<>();

    TrainingCluster(Path directory) {
        this.directory = directory;
        addresses = IntStream.rangeClosed(1, MEMBER_COUNT)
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
                .map(address -> URI.create(address.formatAdminUrl(false)))
                .toList();
        return new AdminClient(urls, adminToken, null);
    }

    void restartMember(String name) throws IOException {
        Objects.requireNonNull(members.remove(name)).close();
        for (MemberAddress address : addresses) {
            if (address.name().equals(name)) {
                members.put(name, LedgerProcess.start(createConfig(address)));
            }
        }
    }

    /** Starts a node in a rack of its own, and returns its endpoint. */
    Endpoint startNode(String name) throws IOException {
        List<Endpoint> seeds =
                addresses.stream().map(MemberAddress::getRpcEndpoint).toList();
        Path dataDirectory = directory.resolve(name);
        var config = new NodeProcessConfig(
                clusterId, name, name, name, dataDirectory, seeds, HOST, HOST, 0, 0, 0, 1, null, false);
        NodeProcess node = NodeProcess.start(config, nodes.size() + 1);
        nodes.put(name, node);
        return node.getProfile().endpoint();
    }

    String getHttpUrl(String name) {
        return Objects.requireNonNull(nodes.get(name)).getProfile().httpUrl();
    }

    void stopNode(String name) {
        Objects.requireNonNull(nodes.remove(name)).close();
    }

    @Override
    public void close() {
        nodes.values().parallelStream().forEach(NodeProcess::close);
        members.values().parallelStream().forEach(LedgerProcess::close);
        ports.close();
    }

    private LedgerConfig createConfig(MemberAddress address) {
        return new LedgerConfig(
                clusterId,
                address,
                HOST,
                directory.resolve(address.name()),
                addresses,
                null,
                Map.of(Role.ADMIN, adminToken),
                false);
    }
}
