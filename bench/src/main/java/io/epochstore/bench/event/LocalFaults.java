package io.epochstore.bench.event;

import io.epochstore.bench.check.MapTimeline;
import io.epochstore.bench.workload.Event;
import io.epochstore.bench.workload.Selector;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.NetworkPartition;
import io.epochstore.launcher.ProcessEntry;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects among the present processes of a local cluster, and injects faults with signals and packet filters. */
public final class LocalFaults implements FaultInjector {
    private final long seed;
    private final LocalCluster cluster;
    private final MapTimeline maps;
    private final int instanceCount;

    public LocalFaults(long seed, LocalCluster cluster, MapTimeline maps, int instanceCount) {
        this.seed = seed;
        this.cluster = cluster;
        this.maps = maps;
        this.instanceCount = instanceCount;
    }

    /** Returns the source address of a client instance. */
    public static InetAddress getInstanceAddress(int instanceIndex) {
        return NetworkPartition.getClientAddress(instanceIndex + 1);
    }

    /** Returns a source address that is on the far side of every partition, from which to observe that side. */
    public static InetAddress getObserverAddress() {
        return NetworkPartition.getClientAddress(0);
    }

    @Override
    public boolean hasFixedSchedule() {
        return false;
    }

    @Override
    public List<String> selectProcesses(Event event, Set<String> busyNames) {
        if (event.selector() == Selector.LEDGER_LEADER) {
            return NodeSelection.addLedgerMembers(
                    seed, event, List.of(cluster.waitForLeader()), listRunningMembers(), event.count());
        }
        ClusterMap map = maps.getLatestMap();
        NodeState requiredState = event.selector() == Selector.SPARE ? NodeState.PENDING : NodeState.ACTIVE;
        List<NodeInfo> candidates = map.nodes().stream()
                .filter(node -> node.state() == requiredState && !busyNames.contains(node.name()))
                .toList();
        return NodeSelection.selectNodes(seed, event, candidates, map);
    }

    @Override
    public List<String> listLedgerNames() {
        return cluster.getManifest().ledger().stream().map(ProcessEntry::name).toList();
    }

    @Override
    public Cut selectCut(Event event, List<String> names) {
        int cutCount = NodeSelection.countCutClients(names, maps.getLatestMap(), instanceCount);
        return new Cut(
                NodeSelection.addLedgerMembers(seed, event, names, listRunningMembers(), event.ledgerCount()),
                IntStream.range(0, cutCount).boxed().collect(Collectors.toSet()));
    }

    @Override
    public void killProcess(String name) {
        cluster.killProcess(name);
    }

    @Override
    public void wipeProcess(String name) {
        cluster.wipeProcess(name);
    }

    @Override
    public void startProcesses(List<String> names) {
        cluster.startProcesses(names);
        cluster.waitUntilReady(names);
    }

    @Override
    public Runnable pauseProcesses(List<String> names) {
        names.forEach(cluster::pauseProcess);
        return () -> names.stream().filter(this::isRunning).forEach(cluster::resumeProcess);
    }

    @Override
    public Runnable partitionNetwork(Cut cut) {
        List<InetAddress> addresses = Stream.concat(
                        Stream.of(getObserverAddress()),
                        cut.instanceIndexes().stream().map(LocalFaults::getInstanceAddress))
                .toList();
        return cluster.partitionNetwork(cut.processNames(), addresses, NetworkPartition.Direction.BOTH)::close;
    }

    private List<String> listRunningMembers() {
        return listLedgerNames().stream().filter(this::isRunning).toList();
    }

    private boolean isRunning(String name) {
        return cluster.findProcess(name).isPresent();
    }
}
