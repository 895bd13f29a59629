package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.membership.NodeConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines and the ledger of one run. */
public final class Cluster {
    static final UUID CLUSTER_ID = new UUID(1, 1);
    private static final int PORT = 7000;

    /** A disk task or a message that a fault has delayed outlasts the fault by up to this time. */
    private static final long DISTURBANCE_AFTEREFFECT_NANOS = TimeUnit.SECONDS.toNanos(10);

    public final Environment environment;
    public final OrderedLog log;
    public final ReadDisturbances readDisturbances;

    /** The record headers in which a bit was flipped. */
    final Set<ByteBuffer> corruptHeaders = new HashSet<>();

    private final ClusterShape shape;
    private final List<StorageMachine> machines = new ArrayList<>();

    /** Also has the machines that were removed. */
    private final Map<Endpoint, StorageMachine> machinesByEndpoint = new LinkedHashMap<>();

    private final List<ClusterListener> listeners = new ArrayList<>();
    private int nameCount;
    private int disturbanceCount;
    private long disturbanceEndNanos = -1;

    public Cluster(Environment environment, ClusterShape shape) {
        this.environment = environment;
        this.shape = shape;
        this.log = new OrderedLog(environment, shape, listeners);
        readDisturbances = new ReadDisturbances(environment);
    }

    public static Endpoint createEndpoint(String name) {
        return new Endpoint(name, name, PORT);
    }

    public void addListener(ClusterListener listener) {
        listeners.add(listener);
    }

    /** Starts a storage node on a new machine. The names are A, B, C and so on. */
    public StorageMachine addMachine() {
        int index = nameCount++;
        String name = index < 26 ? Character.toString('A' + index) : "N" + index;
        StorageMachine machine = createMachine(createEndpoint(name), "rack" + index % shape.rackCount());
        machine.start();
        return machine;
    }

    /** Starts a second process with the name of {@code original}, on a new machine with a cloned or an empty disk. */
    public StorageMachine duplicateMachine(StorageMachine original, boolean isClone) {
        String name = original.getName();
        StorageMachine duplicate =
                createMachine(new Endpoint(name, name + machinesByEndpoint.size(), PORT), original.getRack());
        notifyDuplication(name);
        if (isClone) {
            duplicate.getDirectory().copyFrom(original.getDirectory());
        }
        duplicate.start();
        return duplicate;
    }

    /** Destroys one of two machines that share a name. */
    public void removeDuplicate(StorageMachine machine) {
        notifyDuplication(machine.getName());
        machine.destroy();
        machines.remove(machine);
    }

    /** Whether another machine has this one's name, in fact or in the map. */
    public boolean isDuplicated(StorageMachine machine) {
        if (machinesByEndpoint.size() == nameCount) {
            return false;
        }
        NodeInfo node = getMap().findNode(machine.getName());
        return (node != null && !node.endpoint().equals(machine.getEndpoint()))
                || machines.stream()
                        .anyMatch(other ->
                                !other.equals(machine) && other.getName().equals(machine.getName()));
    }

    /** Whether the machine's data directory belongs to a retired node. */
    public boolean isRetired(StorageMachine machine) {
        UUID storeId = machine.getDirectory().findStoreId();
        return storeId != null && log.getState().retiredStoreIds().contains(storeId);
    }

    /** Notes that requests to running nodes may be delayed or fail, until the returned action runs. */
    public Runnable beginDisturbance() {
        disturbanceCount++;
        return () -> {
            disturbanceCount--;
            disturbanceEndNanos = environment.readNanos();
        };
    }

    public boolean isUndisturbedSince(long startNanos) {
        return disturbanceCount == 0 && disturbanceEndNanos < Math.max(0, startNanos - DISTURBANCE_AFTEREFFECT_NANOS);
    }

    public List<StorageMachine> listMachines() {
        return List.copyOf(machines);
    }

    public List<StorageMachine> listIntactHolders(Digest digest) {
        return machines.stream()
                .filter(machine -> machine.getDirectory().hasIntactCopy(digest))
                .toList();
    }

    /** Includes the duplicates that were removed. */
    public Stream<StorageMachine> streamAllMachines() {
        return machinesByEndpoint.values().stream();
    }

    public @Nullable StorageMachine findMachine(Endpoint endpoint) {
        return machinesByEndpoint.get(endpoint);
    }

    /** Returns the machine that registered as {@code node}, even if it is a duplicate that was removed. */
    public StorageMachine getRegisteredMachine(NodeInfo node) {
        return Objects.requireNonNull(findMachine(node.endpoint()));
    }

    /** Of two machines with this name, returns the one that registered last. */
    public StorageMachine getMachine(String name) {
        StorageMachine found = null;
        for (StorageMachine machine : machines) {
            if (machine.getName().equals(name)
                    && (found == null || getMap().listEndpoints().contains(machine.getEndpoint()))) {
                found = machine;
            }
        }
        return Objects.requireNonNull(found, name);
    }

    public StorageMachine getMachine(int nodeId) {
        return getMachine(getMap().getNode(nodeId).name());
    }

    /** Returns the time since which a copy must have been intact, for a release or an existence check from {@code startNanos}. */
    public long subtractVerificationAge(long startNanos) {
        return Math.max(0, startNanos - getMap().getVerificationMaxAgeNanos());
    }

    /** Returns the newest committed map. */
    public ClusterMap getMap() {
        return log.getState().map();
    }

    /** Returns the nodes of the newest map that are not retired. */
    public Stream<NodeInfo> streamNodes() {
        return getMap().nodes().stream().filter(node -> node.state() != NodeState.RETIRED);
    }

    public List<Endpoint> listNodeEndpoints() {
        return machines.stream().map(StorageMachine::getEndpoint).toList();
    }

    void notifyListeners(Consumer<ClusterListener> event) {
        listeners.forEach(event);
    }

    private void notifyDuplication(String name) {
        notifyListeners(listener -> listener.observeCopyFault(name, _ -> true, CopyFault.UNDETECTED_LOSS));
    }

    private StorageMachine createMachine(Endpoint endpoint, String rack) {
        NodeProfile profile = new NodeProfile(endpoint, "", rack, endpoint.host(), 1L << 30);
        StorageMachine machine = new StorageMachine(
                this, new NodeConfig(CLUSTER_ID, profile, log.getMembership().voters()));
        machines.add(machine);
        machinesByEndpoint.put(endpoint, machine);
        return machine;
    }
}
