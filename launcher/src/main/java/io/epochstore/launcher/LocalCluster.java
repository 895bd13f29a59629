package io.epochstore.launcher;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.PrivateFiles;
import io.epochstore.common.ToolException;
import io.epochstore.common.TrustedCertificates;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.net.security.Role;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes on loopback, described by {@code cluster.json} in its directory. The processes run this
 * JVM's class path, which must hold the {@code cli} module, and outlive this object unless {@link #stopAll} or {@link
 * #killAll} is called. Thread-safe. Failures are reported as {@link ToolException} or {@code WaitTimeoutException}.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(15);

    private final Path directory;
    private final ClusterDirectory files;
    private final ProcessControl processes;
    private final PortAllocator ports;
    private final AdminClient adminClient;

    private LocalCluster(ClusterDirectory files, PortAllocator ports) {
        this.directory = files.getPath();
        this.files = files;
        this.processes = new ProcessControl(directory);
        this.ports = ports;
        this.adminClient = new AdminClient(
                () -> getManifest().listAdminUrls(),
                () -> getManifest().adminToken(),
                findAdminSslContext(),
                AdminClient.DEFAULT_RETRY_TIMEOUT);
    }

    /**
     * Creates a cluster in {@code directory} and returns once it takes writes. If the directory has one already, its
     * stopped processes are started, and of {@code options} only the settings apply.
     */
    public static LocalCluster startCluster(Path directory, ClusterOptions options) {
        ClusterDirectory files = new ClusterDirectory(directory);
        PortAllocator ports = new PortAllocator(options.basePort);
        boolean isNew = files.createIfAbsent(options, ports);
        LocalCluster cluster = isNew ? new LocalCluster(files, ports) : openCluster(directory);
        try {
            cluster.startAll();
            if (!isNew && !options.settings.isEmpty()) {
                cluster.adminClient.updateSettings(options.settings);
            }
            return cluster;
        } catch (RuntimeException e) {
            if (isNew) {
                cluster.killAll();
            }
            cluster.close();
            throw e;
        }
    }

    /** Attaches to the cluster in {@code directory}, without starting anything. */
    public static LocalCluster openCluster(Path directory) {
        int firstPort = ClusterManifest.readFrom(directory)
                .ledger()
                .getFirst()
                .adminUrl()
                .getPort();
        return new LocalCluster(new ClusterDirectory(directory), new PortAllocator(firstPort));
    }

    public Path getDirectory() {
        return directory;
    }

    /** Reads the manifest, which has the present PIDs and addresses. */
    public ClusterManifest getManifest() {
        return ClusterManifest.readFrom(directory);
    }

    /** Returns the admin client of the whole ledger, which this object owns. */
    public AdminClient getAdminClient() {
        return adminClient;
    }

    /** Returns a new admin client that sends each request once, to one ledger member. The caller closes it. */
    public AdminClient createMemberClient(String name) {
        ClusterManifest manifest = getManifest();
        if (!(manifest.getProcess(name) instanceof ProcessEntry.Ledger member)) {
            throw new ToolException(name + " is not a ledger member");
        }
        return new AdminClient(
                () -> List.of(member.adminUrl()), manifest::adminToken, findAdminSslContext(), Duration.ZERO);
    }

    /** Returns a context that trusts the cluster's CA, or null if the cluster does not use TLS. */
    public @Nullable SSLContext findSslContext() {
        return getManifest().caFile() == null
                ? null
                : TrustedCertificates.createSslContext(getCredentials().getCaFile());
    }

    /** Returns the cluster's tokens and, with TLS, its certificates. */
    public CredentialsDirectory getCredentials() {
        return files.getCredentials();
    }

    /** If {@code credentials} belong to a local cluster, copies their newest admin token to its manifest. */
    public static void refreshAdminToken(CredentialsDirectory credentials) {
        findClusterDirectory(credentials)
                .map(ClusterDirectory::new)
                .ifPresent(files -> files.updateManifest(manifest ->
                        manifest.withAdminToken(files.getCredentials().readToken(Role.ADMIN))));
    }

    /** Returns the directory of the local cluster that {@code credentials} belong to. */
    public static Optional<Path> findClusterDirectory(CredentialsDirectory credentials) {
        return Optional.ofNullable(
                        credentials.getPath().toAbsolutePath().normalize().getParent())
                .filter(directory -> Files.exists(directory.resolve(ClusterManifest.FILE_NAME)));
    }

    public Path getLogFile(String name) {
        return processes.getLogFile(getManifest().getProcess(name));
    }

    /** Returns the process, also if it is paused, for its PID and CPU time. */
    public Optional<ProcessHandle> findProcess(String name) {
        return processes.findProcess(getManifest().getProcess(name));
    }

    /** Returns the names of the ledger members and nodes whose processes run. */
    public List<String> listRunningNames() {
        return getManifest().listProcesses().stream()
                .filter(entry -> processes.findProcess(entry).isPresent())
                .map(ProcessEntry::name)
                .toList();
    }

    /** Waits until the ledger has a leader that is running, and returns its name. */
    public String waitForLeader() {
        AtomicReference<@Nullable String> leader = new AtomicReference<>();
        adminClient.waitUntil("a ledger leader", START_TIMEOUT, () -> {
            List<ProcessEntry.Ledger> members = getManifest().ledger();
            if (members.stream()
                    .allMatch(member -> processes.findProcess(member).isEmpty())) {
                processes.checkRunning(members.getFirst());
            }
            ClusterStatus status = adminClient.getStatus();
            String name = status.ledger().leader();
            leader.set(name);
            return !status.stale() && name != null && findProcess(name).isPresent();
        });
        return Objects.requireNonNull(leader.get());
    }

    /** Starts {@code count} more nodes, spread over the racks, and returns their names once they are {@code PENDING}. */
    public List<String> spawnNodes(int count) {
        List<String> names = files.addNodes(count, ports);
        startProcesses(names);
        waitUntilReady(names);
        return names;
    }

    /** Starts one more ledger process and returns its name. It votes once it is added through the admin API. */
    public String spawnLedgerMember() {
        String name = files.addLedgerMember(ports);
        startProcesses(List.of(name));
        return name;
    }

    /** Sends SIGKILL and waits for the exit. Has no effect on a process that is not running. */
    public void killProcess(String name) {
        processes.killProcesses(List.of(getManifest().getProcess(name)));
    }

    /** Sends SIGTERM and waits for the exit, with SIGKILL after 15 s. */
    public void stopProcess(String name) {
        processes.stopProcesses(List.of(getManifest().getProcess(name)), GRACE_PERIOD);
    }

    /** Sends SIGSTOP. */
    public void pauseProcess(String name) {
        processes.sendSignal(getManifest().getProcess(name), "STOP");
    }

    /** Sends SIGCONT. */
    public void resumeProcess(String name) {
        processes.sendSignal(getManifest().getProcess(name), "CONT");
    }

    /** Kills the process and erases its data directory. */
    public void wipeProcess(String name) {
        killProcess(name);
        PrivateFiles.deleteTree(Path.of(getManifest().getProcess(name).dataDir()));
    }

    /**
     * Stops the processes that run, and starts them with the same data directories and ports. An unknown name stops none.
     * Returns once they listen, which needs no other process; {@link #waitUntilReady} waits for their registration.
     */
    public void restartProcesses(String... names) {
        List<String> nameList = List.of(names);
        nameList.forEach(getManifest()::getProcess);
        nameList.forEach(this::stopProcess);
        startProcesses(nameList);
    }

    /** Starts those of the named processes that are not running, and returns once they all listen. */
    public void startProcesses(Collection<String> names) {
        launchProcesses(names);
        ClusterManifest manifest = getManifest();
        names.forEach(name -> processes.waitUntilListening(manifest.getProcess(name), START_TIMEOUT));
    }

    /** Waits until the named nodes have registered, and the named ledger members have caught up. */
    public void waitUntilReady(Collection<String> names) {
        waitUntilReady(names, START_TIMEOUT);
    }

    public void waitUntilReady(Collection<String> names, Duration timeout) {
        try (var probe = new ReadinessProbe(this, processes)) {
            probe.waitUntilReady(names, timeout);
        }
    }

    /** Starts every process that is neither running nor retired, and returns once the cluster takes writes. */
    public void startAll() {
        ClusterManifest manifest = getManifest();
        List<String> nodeNames = new ArrayList<>(listNames(manifest.nodes()));
        if (manifest.nodes().stream().allMatch(node -> node.pid() == 0)) {
            startProcesses(listNames(manifest.listProcesses()));
        } else {
            // The ledger needs the nodes' marks to elect a leader. A removed member exits again, as does a retired
            // node once it has found that it has nothing left to hand over.
            manifest.nodes().stream()
                    .filter(ProcessEntry.Node::hasRetired)
                    .forEach(node -> nodeNames.remove(node.name()));
            launchProcesses(listNames(manifest.ledger()));
            launchProcesses(nodeNames);
            waitForLeader();
            adminClient.listNodes().stream()
                    .filter(node -> node.state() == NodeState.RETIRED)
                    .forEach(node -> nodeNames.remove(node.name()));
            startProcesses(nodeNames);
        }
        waitUntilReady(nodeNames);
        waitUntilReady(adminClient.listMemberNames());
        if (adminClient.listNodes().stream().allMatch(node -> node.state() == NodeState.PENDING)) {
            adminClient.runOperation(
                    OperationType.ADD, nodeNames.subList(0, manifest.initialNodeCount()), START_TIMEOUT);
        }
        try (var probe = new ReadinessProbe(this, processes)) {
            probe.waitUntilWritable(nodeNames, START_TIMEOUT);
        }
    }

    /** Stops the storage nodes and then the ledger, with SIGTERM. */
    public void stopAll() {
        ClusterManifest manifest = getManifest();
        processes.stopProcesses(manifest.nodes(), GRACE_PERIOD);
        processes.stopProcesses(manifest.ledger(), GRACE_PERIOD);
    }

    /** Sends SIGKILL to all processes at once. */
    public void killAll() {
        processes.killProcesses(getManifest().listProcesses());
    }

    /**
     * Cuts the named processes off from the others until the result is closed.
     *
     * @param clientAddresses the source addresses of the native clients on the side of {@code names}, from {@link
     *     NetworkPartition#getClientAddress}; all other native clients are on the other side
     */
    public NetworkPartition partitionNetwork(
            Collection<String> names, Collection<InetAddress> clientAddresses, NetworkPartition.Direction direction) {
        return NetworkPartition.separateGroup(getManifest(), names, clientAddresses, direction);
    }

    /** Cuts only the links of {@code names} to {@code otherNames} and to the native clients at {@code clientAddresses}. */
    public NetworkPartition cutLinks(
            Collection<String> names, Collection<String> otherNames, Collection<InetAddress> clientAddresses) {
        return NetworkPartition.cutLinks(getManifest(), names, otherNames, clientAddresses);
    }

    /** Kills all processes, deletes the cluster's directory and closes this object. */
    public void destroyCluster() {
        killAll();
        PrivateFiles.deleteTree(directory);
        close();
    }

    private @Nullable SSLContext findAdminSslContext() {
        return getManifest().caFile() == null
                ? null
                : TrustedCertificates.createAdminSslContext(getCredentials().getCaFile());
    }

    private void launchProcesses(Collection<String> names) {
        for (String name : names) {
            files.updateManifest(manifest -> {
                ProcessEntry entry = manifest.getProcess(name);
                if (processes.findProcess(entry).isPresent()) {
                    return manifest;
                }
                List<String> arguments = files.prepareArguments(manifest, entry);
                return manifest.withPid(
                        entry.processName(),
                        processes
                                .startProcess(entry, manifest.processOptions(), arguments)
                                .pid());
            });
        }
    }

    private static List<String> listNames(List<? extends ProcessEntry> entries) {
        return entries.stream().map(ProcessEntry::name).toList();
    }

    /** Releases this object's connections and port reservations. The processes keep running. */
    @Override
    public void close() {
        adminClient.close();
        ports.close();
    }
}
