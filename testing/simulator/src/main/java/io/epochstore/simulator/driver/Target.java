package io.epochstore.simulator.driver;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.Comparator;
import java.util.List;

/**
 * The partition and the blob at which a run aims most of its writes, faults and operator requests. A wrong answer takes
 * several faults on the same replicas, which uniform draws rarely give.
 */
public final class Target {
    private static final int PARTITION = 0;
    private static final double AIM_PROBABILITY = 0.75;

    private final Cluster cluster;
    private final Environment environment;
    private Digest digest;

    public Target(Cluster cluster) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        digest = environment.createBlob(16, this::contains);
    }

    /** Returns the blob whose copies are damaged, and which clients read and upload again and again. */
    public Digest getDigest() {
        return digest;
    }

    /** Returns that blob, or another of the partition, whose damage reads are less likely to reveal. */
    Digest pickDigest() {
        return environment.drawChance(0.6) ? digest : environment.pickElement(listDigests());
    }

    void setDigest(Digest newDigest) {
        digest = newDigest;
    }

    public Assignment getAssignment() {
        return cluster.getMap().getAssignment(PARTITION);
    }

    Digest createBlob(int size) {
        boolean isAimed = size <= Limits.MAX_INLINE_BYTES && environment.drawChance(0.5);
        return environment.createBlob(size, candidate -> !isAimed || contains(candidate));
    }

    List<StorageMachine> listCurrentMembers() {
        return getAssignment().current().listNodeIds().stream()
                .map(cluster::getMachine)
                .toList();
    }

    /** Returns the holders of the partition's newest blob among those with the fewest intact copies, but at least two. */
    List<StorageMachine> listHoldersOfRarestBlob() {
        return listDigests().reversed().stream()
                .map(cluster::listIntactHolders)
                .filter(holders -> holders.size() >= ReplicaSet.WRITE_QUORUM)
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    /** Returns mostly a node that the partition names, and otherwise any. */
    public StorageMachine pickMachine() {
        return environment.drawChance(AIM_PROBABILITY)
                ? cluster.getMachine(environment.pickElement(getAssignment().listAssignedNodeIds()))
                : environment.pickElement(cluster.listMachines());
    }

    private List<Digest> listDigests() {
        return environment.contents.keySet().stream().filter(this::contains).toList();
    }

    private boolean contains(Digest candidate) {
        return cluster.getMap().getPartition(candidate) == PARTITION;
    }
}
