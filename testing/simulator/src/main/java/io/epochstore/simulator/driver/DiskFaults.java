package io.epochstore.simulator.driver;

import io.epochstore.core.Digest;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Faults of disks. A method begins one and, if the fault lasts, returns the action that ends it. */
final class DiskFaults {
    static final int MAX_LATENCY_MILLIS = 10_000;

    private final Cluster cluster;
    private final Environment environment;

    DiskFaults(Cluster cluster) {
        this.cluster = cluster;
        this.environment = cluster.environment;
    }

    Runnable haltDisk(StorageMachine victim) {
        victim.getDisk().haltAfter(environment.random.nextInt(8));
        return victim::restart;
    }

    Runnable haltRecovery(StorageMachine victim) {
        victim.stop(StorageMachine.StopKind.KILL);
        Runnable endAction = haltDisk(victim);
        victim.start();
        return endAction;
    }

    static Runnable failFsync(StorageMachine victim) {
        victim.getDisk().failNextSyncs(1);
        return victim::restart;
    }

    Runnable slowDisk(StorageMachine victim) {
        victim.setDiskLatency(1, environment.pickElement(List.of(300, 3000, MAX_LATENCY_MILLIS)));
        return victim::resetDiskLatency;
    }

    static Runnable fillDisk(StorageMachine victim) {
        SimulatedDisk disk = victim.getDisk();
        disk.setCapacityBytes(disk.getAllocatedBytes());
        return () -> disk.setCapacityBytes(Long.MAX_VALUE);
    }

    /** Fails a few reads, all reads of some files, or those of the sector with {@code digest}. */
    Runnable failReads(StorageMachine victim, Digest digest) {
        List<Consumer<SimulatedDisk>> injections = List.of(
                disk -> disk.failNextReads(environment.random.nextInt(1, 5)),
                disk -> disk.failReads(pickFiles()),
                disk -> disk.failReadsOfBlob(digest, environment.getContent(digest)));
        return victim.getDirectory().failReads(environment.pickElement(injections));
    }

    /** A store that cannot open a file for writing stops writing until it is restarted, as after a failed fsync. */
    Runnable failOpens(StorageMachine victim) {
        Runnable endAction = victim.getDirectory().failReads(disk -> disk.failOpens(pickFiles()));
        return () -> {
            endAction.run();
            if (victim.isRunning() && victim.getStore().getStatus().hasFailed()) {
                victim.restart();
            }
        };
    }

    /** Selects the names of one kind of file, or all. */
    private Predicate<String> pickFiles() {
        String suffix = environment.pickElement(List.of(".segment", ".segment", ".summary", ""));
        environment.trace(() -> "suffix=" + suffix);
        return name -> name.endsWith(suffix);
    }

    /** Silently corrupts copies of {@code digest}. */
    void corruptCopies(Digest digest) {
        pickHolders(digest).forEach(holder -> holder.getDirectory().corruptCopy(digest));
    }

    /** Damages copies of {@code digest} while their nodes are stopped, so that recovery may not find the records. */
    Runnable dropRecords(Digest digest) {
        List<StorageMachine> holders = pickHolders(digest);
        for (StorageMachine holder : holders) {
            holder.stop(StorageMachine.StopKind.KILL);
            if (environment.drawChance(0.5)) {
                holder.getDirectory().corruptCopy(digest);
            } else {
                holder.getDirectory().deleteFileOf(digest);
            }
        }
        return () -> holders.forEach(StorageMachine::start);
    }

    /** Returns one, all but one, or all of the machines with an intact copy. */
    private List<StorageMachine> pickHolders(Digest digest) {
        List<StorageMachine> holders = cluster.listIntactHolders(digest);
        return environment.pickElements(
                holders, environment.pickElement(List.of(1, Math.max(0, holders.size() - 1), holders.size())));
    }
}
