package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeLabels;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.node.StorageNode;
import io.epochstore.node.gossip.Gossip;
import io.epochstore.node.membership.NodeConfig;
import io.epochstore.store.BlobStore;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedTransport;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A machine with one disk, and the production store, node and gossip of the process that runs on it. */
public final class StorageMachine {
    /** How a process ends. */
    public enum StopKind {
        /** Unsynced writes stay in the page cache, and peers see their connections reset. */
        KILL,
        /** Unsynced writes are lost or torn, and the machine is silent until it starts again. */
        POWER_LOSS
    }

    private record NodeProcess(SimulatedLoop loop, BlobStore store, StorageNode node) {}

    private static final double MIN_DISK_MILLIS = 0.05;
    private static final double MAX_DISK_MILLIS = 3;

    private final Cluster cluster;
    private final Environment environment;
    private final SimulatedDisk disk;
    private final DataDirectory directory;
    private NodeConfig config;
    private @Nullable NodeProcess process;

    private double minDiskMillis = MIN_DISK_MILLIS;
    private double maxDiskMillis = MAX_DISK_MILLIS;
    private long wallClockOffsetMillis;
    private ProcessVersion release = ProcessVersion.CURRENT;
    private long processStartNanos;
    private long stopNanos = -1;
    private long stopEpoch;

    private boolean isDestroyed;

    StorageMachine(Cluster cluster, NodeConfig config) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.config = config;
        this.directory = new DataDirectory(cluster, getName());
        this.disk = directory.getDisk();
    }

    public Endpoint getEndpoint() {
        return config.profile().endpoint();
    }

    public String getName() {
        return getEndpoint().name();
    }

    public String getRack() {
        return config.profile().rack();
    }

    public DataDirectory getDirectory() {
        return directory;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Whether the machine is gone for good. */
    public boolean isDestroyed() {
        return isDestroyed;
    }

    /** Whether a process has run at any time since {@code startNanos}. */
    public boolean hasRunSince(long startNanos) {
        return isRunning() || stopNanos >= startNanos;
    }

    public boolean hasStoppedSince(long startNanos) {
        return stopNanos >= startNanos;
    }

    /** Whether one process has run all the time since {@code startNanos}. */
    public boolean hasRunThroughout(long startNanos) {
        return isRunning() && processStartNanos <= startNanos;
    }

    /** Returns the ledger's epoch when the latest process ended, or 0. */
    public long getStopEpoch() {
        return stopEpoch;
    }

    public SimulatedLoop getLoop() {
        return Objects.requireNonNull(process).loop;
    }

    public BlobStore getStore() {
        return Objects.requireNonNull(process).store;
    }

    public StorageNode getNode() {
        return Objects.requireNonNull(process).node;
    }

    /** Whether the disk has a durable copy. Injected damage does not count as a loss while the store lists the copy. */
    public boolean holdsCopy(Digest digest) {
        return directory.hasCopy(digest);
    }

    public boolean hasUndetectedDamage(Digest digest) {
        return holdsCopy(digest)
                && !directory.hasIntactCopy(digest)
                && getStore().getCopyState(digest) == CopyState.DURABLE;
    }

    /** Recovers the store and starts the node, unless it runs or the machine is destroyed. */
    public void start() {
        if (process != null || isDestroyed) {
            return;
        }
        environment.trace(() -> "start " + this);
        environment.network.reconnect(getEndpoint());
        SimulatedLoop loop = environment.scheduler.createLoop();
        loop.shiftWallClock(wallClockOffsetMillis);
        BlobStore store = openStore(loop);
        if (store == null) {
            environment.countPath(disk.isHalted() ? "disk.crash_during_recovery" : "disk.unreadable_at_start");
            loop.kill();
            disk.losePower();
            return;
        }
        SimulatedTransport transport = environment.network.attach(getEndpoint(), loop);
        var socket = new ProbeSocket(transport);
        Gossip gossip = new Gossip(config.clusterId(), store.getStoreId(), loop, socket);
        StorageNode node = new StorageNode(
                new NodeConfig(
                        config.clusterId(), config.profile(), config.ledgerSeeds(), config.cacheBytes(), release),
                loop,
                transport,
                socket,
                new DeletionInterceptor(cluster, this, store).createProxy(),
                gossip);
        process = new NodeProcess(loop, store, node);
        processStartNanos = environment.readNanos();

        node.addMapListener(gossip::adoptMap);
        node.addMapListener(map -> cluster.notifyListeners(listener -> listener.observeAdoption(this, map)));
        node.setFatalErrorHandler(cause -> handleFatalError(cause.message()));
        transport.setRequestHandler(node);
        gossip.start(node::isDiskHealthy);
        node.start();
    }

    public void stop(StopKind kind) {
        if (process == null) {
            return;
        }
        environment.trace(() -> "stop " + this + " by " + kind);
        directory.closeStore();
        stopNanos = environment.readNanos();
        stopEpoch = cluster.getMap().epoch();
        disk.failNextSyncs(0);
        if (kind == StopKind.POWER_LOSS) {
            environment.network.isolate(getEndpoint());
            disk.losePower();
        } else {
            disk.killProcess();
        }
        process.loop.kill();
        process = null;
    }

    public void restart() {
        stop(StopKind.KILL);
        start();
    }

    /** Edits the configuration, which the next start reads. */
    public void setLabels(NodeLabels labels) {
        config = new NodeConfig(config.clusterId(), config.profile().withLabels(labels), config.ledgerSeeds());
    }

    /** Stops the process. Later starts run {@code newRelease}. */
    public void installRelease(ProcessVersion newRelease) {
        stop(StopKind.KILL);
        release = newRelease;
    }

    /** Stops the process and exchanges the data directory with its backup, so a second call undoes the first. */
    public void restoreBackup() {
        stop(StopKind.KILL);
        directory.restoreBackup();
    }

    /** Stops the process and gives it an empty disk. */
    public void wipeDisk() {
        stop(StopKind.KILL);
        directory.erase();
    }

    public void destroy() {
        stop(StopKind.POWER_LOSS);
        wipeDisk();
        isDestroyed = true;
    }

    /** Sets the range of the time that each disk task takes. */
    public void setDiskLatency(double minMillis, double maxMillis) {
        minDiskMillis = minMillis;
        maxDiskMillis = maxMillis;
    }

    public void resetDiskLatency() {
        setDiskLatency(MIN_DISK_MILLIS, MAX_DISK_MILLIS);
    }

    public void shiftWallClock(long deltaMillis) {
        wallClockOffsetMillis += deltaMillis;
        if (process != null) {
            process.loop.shiftWallClock(deltaMillis);
        }
    }

    @Override
    public String toString() {
        return getEndpoint().host();
    }

    /** Returns null if the disk has halted during the recovery, or cannot be read. */
    private @Nullable BlobStore openStore(SimulatedLoop loop) {
        Executor executor =
                task -> loop.schedule(environment.drawNanos(minDiskMillis, maxDiskMillis), () -> runDiskTask(task));
        try {
            return directory.openStore(loop, executor);
        } catch (IOException e) {
            if (disk.isHalted() || directory.hadReadFailuresSince(environment.readNanos())) {
                return null;
            }
            throw new UncheckedIOException(this + " cannot open its store", e);
        }
    }

    /** A disk that halts inside a task models a crash between two system calls of that task. */
    private void runDiskTask(Runnable task) {
        task.run();
        if (disk.isHalted()) {
            environment.countPath("disk.crash_inside_task");
            stop(environment.drawChance(0.7) ? StopKind.POWER_LOSS : StopKind.KILL);
        }
    }

    /** Only a retired directory, an incompatible release, or one of two processes of a name may end by itself. */
    private void handleFatalError(String message) {
        Invariant.NO_CRASH.require(
                cluster.isRetired(this)
                        || !release.supportsVersion(cluster.getMap().clusterVersion())
                        || cluster.streamAllMachines()
                                .anyMatch(other ->
                                        !other.equals(this) && other.getName().equals(getName())),
                () -> "%s ended: %s".formatted(this, message));
        environment.countPath(cluster.isRetired(this) ? "node.exit_after_retirement" : "node.exit_after_refusal");
        stop(StopKind.KILL);
    }
}
