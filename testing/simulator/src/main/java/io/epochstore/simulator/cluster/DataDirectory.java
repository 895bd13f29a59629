package io.epochstore.simulator.cluster;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.LogPosition;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.BlobStore;
import io.epochstore.store.ReclaimPolicy;
import io.epochstore.store.SegmentStore;
import io.epochstore.store.StoreExecutors;
import io.epochstore.store.StoreOptions;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.MirroredFile;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The disk of one machine: the copies that it really holds, and the faults that destroy them. */
public final class DataDirectory {
    private static final int SEGMENT_BYTES = 2048;

    /** What a second copy may use beyond the store's free bytes: a quarter of its reserve of two segments. */
    public static final int SECOND_COPY_RESERVE_BYTES = 2 * SEGMENT_BYTES / 4;

    private record Backup(
            SimulatedDisk.Snapshot files,
            @Nullable UUID storeId,
            Map<Digest, List<Claim>> claims,
            Map<Digest, Long> damagedSequences) {}

    private final Cluster cluster;
    private final Environment environment;
    private final String nodeName;
    private final SimulatedDisk disk;
    private final RecordInspector records;
    private final Backup emptyBackup;

    /** The lock ID changes with each power loss and each replacement of the files. */
    private final String firstLockId;

    /** When a fault last destroyed an intact copy of each blob. */
    private final Map<Digest, Long> destructionNanos = new HashMap<>();

    /** The sequence of the last record of each blob that a fault has damaged. */
    private Map<Digest, Long> damagedSequences = new HashMap<>();

    /** While no store is open, the copies that the next one must recover. */
    private Set<Digest> closedDigests = Set.of();

    /** The copies whose loss a start has reported, until a store is activated, and so has registered that loss. */
    private final Set<Digest> reportedLosses = new HashSet<>();

    /** The copies whose loss is registered, until an activated store has them again. A start may find one, and lose it again. */
    private final Set<Digest> registeredLosses = new HashSet<>();
    /** The claims of {@link #closedDigests}. */
    private Map<Digest, List<Claim>> closedClaims = Map.of();

    /** The sequence of the last claim record of each blob that a fault has deleted. */
    private final Map<Digest, Long> lostClaimSequences = new HashMap<>();

    private @Nullable BlobStore store;
    private @Nullable UUID storeId;

    private Backup backup;
    private boolean hasEverBeenDamaged;

    /** When the last failures of opens and reads ended, or {@link Long#MAX_VALUE} while they last. */
    private long readFailureEndNanos = -1;

    DataDirectory(Cluster cluster, String nodeName) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.nodeName = nodeName;
        disk = new SimulatedDisk(environment.scheduler.splitRandom());
        records = new RecordInspector(environment, disk, cluster.corruptHeaders);
        firstLockId = disk.getLockId();
        emptyBackup = new Backup(disk.takeSnapshot(), null, Map.of(), Map.of());
        backup = emptyBackup;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns null while the directory is empty. */
    public @Nullable UUID findStoreId() {
        return storeId;
    }

    /** Whether the device has the blob's bytes, and the store has not given them up. */
    public boolean hasIntactCopy(Digest digest) {
        return isIndexed(digest) && records.findIntactRecord(digest) != null;
    }

    /** Returns the live claims that the store lists, or that the next one must recover. */
    public List<Claim> listClaims(Digest digest) {
        return store == null ? closedClaims.getOrDefault(digest, List.of()) : store.listClaims(digest);
    }

    /** Whether the directory has {@code claim}, or a later generation of it. */
    public boolean hasClaim(Digest digest, Claim claim) {
        return listClaims(digest).stream().anyMatch(held -> held.covers(claim));
    }

    /** Whether there is an intact copy, or was one until a fault at or after {@code startNanos}. */
    public boolean hadIntactCopySince(Digest digest, long startNanos) {
        return hasIntactCopy(digest) || wasDestroyedSince(digest, startNanos);
    }

    public boolean wasDestroyedSince(Digest digest, long startNanos) {
        return destructionNanos.getOrDefault(digest, -1L) >= startNanos;
    }

    /** Whether the store has a copy that is intact, or that only an injected fault has damaged. */
    public boolean hasCopy(Digest digest) {
        return isIndexed(digest) && (wasDamaged(digest) || records.findIntactRecord(digest) != null);
    }

    /** Whether a fault has ever damaged a record of the blob. It may have been repaired since. */
    public boolean wasDamaged(Digest digest) {
        return damagedSequences.containsKey(digest);
    }

    /** Whether a fault has ever damaged or deleted a record of this directory or of one that it has replaced. */
    public boolean hasEverBeenDamaged() {
        return hasEverBeenDamaged;
    }

    public List<Digest> listIndexedDigests() {
        return environment.contents.keySet().stream().filter(this::isIndexed).toList();
    }

    public boolean hadReadFailuresSince(long startNanos) {
        return readFailureEndNanos >= startNanos;
    }

    /** Runs {@code injection}, which makes opens or reads fail, and returns the action that ends all such failures. */
    public Runnable failReads(Consumer<SimulatedDisk> injection) {
        injection.accept(disk);
        readFailureEndNanos = Long.MAX_VALUE;
        return () -> {
            disk.clearReadFaults();
            readFailureEndNanos = environment.readNanos();
        };
    }

    /** Flips a bit of the blob's record, which the store does not notice until it reads it. */
    public void corruptCopy(Digest digest) {
        applyDamage(List.of(digest), () -> records.corruptRecords(digest));
    }

    /** Deletes the file that holds the blob's record, and the summary that lists it. No store may be open. */
    public void deleteFileOf(Digest digest) {
        RecordInspector.Location location = records.findNewestRecord(digest);
        if (location != null) {
            applyDamage(environment.contents.keySet(), () -> deleteWithSummary(location.fileName()));
        }
    }

    /** Copies the directory, for a later {@link #restoreBackup}. */
    public void takeBackup() {
        backup = createBackup();
    }

    /** Exchanges the directory with its backup, so a second call undoes the first. */
    void restoreBackup() {
        Backup old = backup;
        takeBackup();
        replaceFiles(old, CopyFault.UNDETECTED_LOSS);
    }

    void erase() {
        backup = emptyBackup;
        replaceFiles(emptyBackup, CopyFault.DETECTED_LOSS);
    }

    void copyFrom(DataDirectory source) {
        hasEverBeenDamaged |= source.hasEverBeenDamaged;
        lostClaimSequences.putAll(source.lostClaimSequences);
        replaceFiles(source.createBackup(), CopyFault.UNDETECTED_LOSS);
    }

    /** Recovers the store, and checks that it has every copy or reports its loss. */
    BlobStore openStore(SimulatedLoop loop, Executor executor) throws IOException {
        List<Digest> damagedDigests = closedDigests.stream()
                .filter(digest -> wasDamaged(digest) && !hasIntactCopy(digest))
                .toList();
        // After a power loss, a damaged record that no checkpoint lists looks like a torn write.
        long sequenceLimit = (damagedDigests.isEmpty() && lostClaimSequences.isEmpty())
                        || disk.getLockId().equals(firstLockId)
                ? Long.MAX_VALUE
                : readSequenceLimit();
        BlobStore opened = SegmentStore.open(disk, loop, StoreExecutors.of(executor), createStoreOptions(nodeName));
        store = opened;

        storeId = opened.getStoreId();
        for (Digest digest : closedDigests) {
            // Even then the store may list the blob, by an older record that the torn one had replaced.
            boolean mayLookTorn =
                    damagedDigests.contains(digest) && damagedSequences.getOrDefault(digest, 0L) >= sequenceLimit;
            boolean hasAllClaims = Objects.requireNonNull(closedClaims.get(digest)).stream()
                    .allMatch(claim -> hasClaim(digest, claim));
            if (hasCopy(digest)
                    && hasAllClaims
                    && !(mayLookTorn
                            && findIndexedSequence(opened, digest) < damagedSequences.getOrDefault(digest, 0L))) {
                continue;
            }
            boolean hasLostClaimRecord = !hasAllClaims && lostClaimSequences.containsKey(digest);
            mayLookTorn |= hasLostClaimRecord && lostClaimSequences.getOrDefault(digest, 0L) >= sequenceLimit;
            Invariant.DURABLE_COPY.require(
                    damagedDigests.contains(digest)
                            || hasLostClaimRecord
                            || hadReadFailuresSince(environment.readNanos()),
                    () -> "%s did not recover its durable copy of %s with %s"
                            .formatted(nodeName, digest, closedClaims.get(digest)));
            boolean isReported = registeredLosses.contains(digest)
                    || opened.listLostPartitions().contains(cluster.getMap().getPartition(digest));
            Invariant.DAMAGE_IS_NOT_ABSENCE.require(
                    isReported || mayLookTorn,
                    () -> "%s dropped its record of %s, and reports no loss".formatted(nodeName, digest));
            if (isReported) {
                reportedLosses.add(digest);
            }
            if (!damagedDigests.contains(digest)) {
                destructionNanos.put(digest, environment.readNanos());
            }
            environment.countPath(isReported ? "disk.reported_record_loss" : "disk.record_loss_before_checkpoint");
            reportFault(digest::equals, isReported ? CopyFault.DETECTED_LOSS : CopyFault.UNDETECTED_LOSS);
        }

        List<Integer> lostPartitions = opened.listLostPartitions();
        if (!lostPartitions.isEmpty()) {
            Invariant.UNATTENDED.require(
                    !damagedSequences.isEmpty() || hadReadFailuresSince(0),
                    () -> "%s reports lostPartitions=%s without any damage".formatted(nodeName, lostPartitions));
            reportFault(
                    digest -> lostPartitions.contains(cluster.getMap().getPartition(digest)), CopyFault.DETECTED_LOSS);
        }
        return opened;
    }

    void closeStore() {
        closedClaims = collectClaims();
        closedDigests = closedClaims.keySet();

        if (store != null && store.listLostPartitions().isEmpty()) {
            registeredLosses.addAll(reportedLosses);
            registeredLosses.removeAll(closedDigests);
            reportedLosses.clear();
        }
        store = null;
    }

    private Map<Digest, List<Claim>> collectClaims() {
        Map<Digest, List<Claim>> claims = new LinkedHashMap<>();
        listIndexedDigests().forEach(digest -> claims.put(digest, listClaims(digest)));
        return claims;
    }

    /** Returns the sequence of the record that {@code opened} lists for the blob, or {@link Long#MAX_VALUE}. */
    private long findIndexedSequence(BlobStore opened, Digest digest) {
        int partition = cluster.getMap().getPartition(digest);
        for (LogPage page = opened.readLog(partition, LogPosition.START, 1);
                !page.entries().isEmpty();
                page = opened.readLog(partition, page.lastPosition(), 1)) {
            if (page.entries().getFirst().digest().equals(digest)) {
                return page.lastPosition().sequence();
            }
        }
        return Long.MAX_VALUE;
    }

    private boolean isIndexed(Digest digest) {
        return store == null ? closedDigests.contains(digest) : store.getBlobSize(digest) >= 0;
    }

    private Backup createBackup() {
        return new Backup(disk.takeSnapshot(), storeId, collectClaims(), new HashMap<>(damagedSequences));
    }

    private void replaceFiles(Backup replacement, CopyFault fault) {
        environment.trace(() -> "the disk of %s is replaced: %s".formatted(nodeName, fault));
        listIndexedDigests().stream()
                .filter(this::hasIntactCopy)
                .forEach(digest -> destructionNanos.put(digest, environment.readNanos()));
        disk.restoreSnapshot(replacement.files);
        disk.setCapacityBytes(Long.MAX_VALUE);
        storeId = replacement.storeId;
        closedClaims = replacement.claims;
        closedDigests = closedClaims.keySet();

        reportedLosses.clear();
        registeredLosses.clear();
        damagedSequences = new HashMap<>(replacement.damagedSequences);
        reportFault(_ -> true, fault);
    }

    /** Runs {@code damage}, and records which of {@code candidates} it has hit. */
    private void applyDamage(Collection<Digest> candidates, Runnable damage) {
        Map<Digest, Long> sequences = new LinkedHashMap<>();
        for (Digest digest : candidates) {
            RecordInspector.Location location = records.findNewestRecord(digest);
            if (location != null) {
                sequences.put(digest, records.readSequence(location));
            }
        }
        hasEverBeenDamaged = true;
        damage.run();
        sequences.forEach((digest, sequence) -> {
            if (records.findIntactRecord(digest) == null) {
                environment.trace(() -> "the record of %s on %s is damaged".formatted(digest, nodeName));
                damagedSequences.put(digest, sequence);
                if (isIndexed(digest)) {
                    destructionNanos.put(digest, environment.readNanos());
                }
            }
        });
    }

    /** Also corrupts the other records of the file's blobs, since an intact released one would pass for the lost copy. */
    private void deleteWithSummary(String fileName) {
        for (Digest digest : environment.contents.keySet()) {
            long sequence = records.findClaimSequence(fileName, digest);
            if (sequence >= 0) {
                lostClaimSequences.put(digest, sequence);
            }
        }
        environment.contents.keySet().stream()
                .filter(digest -> records.searchFile(fileName, digest) != null)
                .forEach(records::corruptRecords);
        try {
            disk.deleteFile(fileName);
            disk.deleteFile(fileName.replace(".segment", ".summary"));
            disk.syncDirectory();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a bound on the sequences that the durable checkpoint lists. Reads a copy, which has no faults. */
    private long readSequenceLimit() throws IOException {
        SimulatedDisk clone = new SimulatedDisk(environment.scheduler.splitRandom());
        for (String name : disk.listFiles()) {
            if (name.startsWith(FileNames.CHECKPOINT)) {
                ByteBuffer durable = Objects.requireNonNull(disk.viewDurableBytes(name));
                try (DiskFile file = clone.openOrCreateFile(name)) {
                    file.write(
                            0, ByteBuffer.allocate(durable.limit()).put(durable).array());
                }
            }
        }
        byte[] bytes = new MirroredFile(clone, FileNames.CHECKPOINT).load();
        return bytes == null ? 0 : Checkpoint.decode(bytes).sequenceLimit();
    }

    private void reportFault(Predicate<Digest> isAffected, CopyFault fault) {
        cluster.notifyListeners(listener -> listener.observeCopyFault(nodeName, isAffected, fault));
    }

    /** Returns sizes at which a few small blobs exercise sealing, hole punching and compaction. */
    private static StoreOptions createStoreOptions(String nodeName) {
        return new StoreOptions(
                Cluster.CLUSTER_ID,
                nodeName,
                Long.MAX_VALUE,
                SEGMENT_BYTES,
                64 << 20,
                4,
                new ReclaimPolicy(64, 0.3, 64 << 20));
    }
}
