package io.epochstore.simulator.cluster;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.NodeConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The machines and the ledger of one run. */
public final class Cluster {
    static final UUID CLUSTER_ID = new UUID(1, 1);
    private static final int PORT = 7000;

    public final Environment environment;
    public final OrderedLog log;
    private final ClusterShape shape;
    private final Map<String, StorageMachine> machines = new LinkedHashMap<>();
    private final List<ClusterListener> listeners = new ArrayList<>();

    public Cluster(Environment environment, ClusterShape shape) {
        this.environment = environment;
        this.shape = shape;
        this.log = new OrderedLog(environment, shape, listeners);
    }

    public static Endpoint createEndpoint(String name) {
        return new Endpoint(name, name, PORT);
    }

    public void addListener(ClusterListener listener) {
        listeners.add(listener);
    }

    /** Starts a storage node on a new machine. The names are A, B, C and so on. */
    public StorageMachine addMachine() {
        int index = machines.size();
        String name = Character.toString('A' + index);
        NodeProfile profile =
                new NodeProfile(createEndpoint(name), "", "rack" + index % shape.rackCount(), name, 1L << 30);
        StorageMachine machine = new StorageMachine(
                this, new NodeConfig(CLUSTER_ID, profile, log.getMembership().voters()));
        machines.put(name, machine);
        machine.start();
        return machine;
    }

    public List<StorageMachine> listMachines() {
        return List.copyOf(machines.values());
    }

    public @Nullable StorageMachine findMachine(String name) {
        return machines.get(name);
    }

    public StorageMachine getMachine(String name) {
        return Objects.requireNonNull(machines.get(name), name);
    }

    public StorageMachine getMachine(int nodeId) {
        return getMachine(getMap().getNode(nodeId).name());
    }

    /** Returns the newest committed map. */
    public ClusterMap getMap() {
        return log.getState().map();
    }

    public List<Endpoint> listNodeEndpoints() {
        return machines.values().stream().map(StorageMachine::getEndpoint).toList();
    }

    void notifyListeners(Consumer<ClusterListener> event) {
        listeners.forEach(event);
    }
}
