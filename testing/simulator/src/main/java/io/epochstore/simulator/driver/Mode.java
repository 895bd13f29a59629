package io.epochstore.simulator.driver;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.simulator.cluster.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The faults that a seed always has. Most modes add a random subset of the faults that are not destructive. */
public enum Mode {
    /** One storage node is down at a time, so every read of a saved blob must succeed. */
    SINGLE_CRASH(1, Fault.KILL_NODE, Fault.POWER_LOSS, Fault.PAUSE_NODE, Fault.CRASH_INSIDE_DISK_TASK),
    /** The steps of {@code RoutineWork}, and no other faults. */
    ROUTINE(1),
    NO_DISK_LOSS(3),
    DISK_LOSS(3, Fault.OLD_DISK, Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.EMPTY_DISK, Fault.DESTROY_MACHINE),
    /** Blobs have only the two copies that were acknowledged, while nodes stop and get old disks. */
    TWO_COPIES(2, Fault.OLD_DISK, Fault.KILL_NODE, Fault.ISOLATE_NODE),
    /** One of a blob's two holders gets an old disk, and the other stops for long enough to become {@code FAILED}. */
    OLD_DISK_AND_OUTAGE(1, Fault.KILL_NODE),
    CORRUPTION(
            3,
            Fault.CORRUPT_COPIES,
            Fault.CORRUPT_COPIES,
            Fault.CORRUPT_ALL_COPIES,
            Fault.CORRUPT_ALL_COPIES,
            Fault.DROP_RECORDS,
            Fault.CORRUPT_SUMMARY),
    /** Replicas keep running apart from the ledger while they are replaced. */
    SPLIT_BRAIN(2, Fault.DUPLICATE_PROCESS, Fault.ISOLATE_NODE, Fault.ELECTION),
    /** A node is drained, and then its copies are the last ones that are live or intact. */
    FORMER_HOLDER(2, Fault.CORRUPT_COPIES, Fault.KILL_REPLICA_SET),
    /** Homes stay full, so that new blobs are only on substitutes, while nodes stop and lose their disks. */
    FULL_HOMES(2, Fault.KILL_NODE, Fault.DESTROY_MACHINE, Fault.EMPTY_DISK, Fault.CORRUPT_COPIES),
    ALL_DESTRUCTIVE(
            1, Arrays.stream(Fault.values()).filter(Fault::isDestructive).toArray(Fault[]::new));

    private final int weight;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<Fault> faults;

    Mode(int weight, Fault... faults) {
        this.weight = weight;
        this.faults = List.of(faults);
    }

    public static Mode drawMode(Environment environment) {
        return environment.pickElement(Arrays.stream(values())
                .flatMap(mode -> Collections.nCopies(mode.weight, mode).stream())
                .toList());
    }

    /** Returns more than 3 if the mode needs nodes to replace members with. */
    public int getMinNodeCount() {
        return ReplicaSet.SIZE
                + switch (this) {
                    case FULL_HOMES -> 2;
                    case SPLIT_BRAIN, FORMER_HOLDER -> 1;
                    default -> 0;
                };
    }

    /** Enables only some kinds of fault (swarm testing), since a mix of all of them rarely lets any one develop. */
    List<Fault> drawFaults(Environment environment) {
        List<Fault> enabled = new ArrayList<>(faults);
        if (this != SINGLE_CRASH) {
            boolean isSpecific = faults.stream().anyMatch(fault -> !fault.isDestructive());
            enabled.addAll(environment.pickElements(
                    Arrays.stream(Fault.values())
                            .filter(fault -> !fault.isDestructive())
                            .toList(),
                    isSpecific ? environment.random.nextInt(3) : environment.random.nextInt(2, 12)));
        }
        return enabled;
    }
}
