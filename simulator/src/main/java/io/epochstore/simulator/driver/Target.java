package io.epochstore.simulator.driver;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.Assignment;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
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

    /** Returns mostly a node that the partition names, and otherwise any. */
    public StorageMachine pickMachine() {
        return environment.drawChance(AIM_PROBABILITY)
                ? cluster.getMachine(environment.pickElement(getAssignment().listNamedNodeIds()))
                : environment.pickElement(cluster.listMachines());
    }

    private boolean contains(Digest candidate) {
        return cluster.getMap().getPartition(candidate) == PARTITION;
    }
}
