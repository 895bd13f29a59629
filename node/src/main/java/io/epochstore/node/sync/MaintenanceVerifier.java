package io.epochstore.node.sync;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.settings.Unit;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.VerificationScan;
import io.epochstore.store.index.CopyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads and verifies this node's copies of each partition that it shares with a node in maintenance, or that a drained
 * node holds while it lacks a third copy (P8). A copy that fails is known as damaged from then on, which keeps this node from counting
 * until it is repaired. An earlier verification counts within {@code verification_max_age}.
 */
final class MaintenanceVerifier {
    private static final int MAX_ACTIVE_BATCHES = 16;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /**
     * The demand or the evidence that each copy was verified or written no earlier than {@code maxAgeNanos} before a moment in which
     * this process had adopted {@code epoch}.
     */
    private record Freshness(long epoch, long maxAgeNanos) {
        boolean implies(Freshness other) {
            return epoch >= other.epoch && maxAgeNanos <= other.maxAgeNanos;
        }
    }

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private final CopyVerifier verifier;
    private final Runnable completionListener;
    private final VerificationScan scan;
    private final Set<Integer> unverifiedPartitions = new TreeSet<>();

    /** What each partition's pass in the scan will prove. */
    private final Map<Integer, Freshness> activePasses = new TreeMap<>();

    /** What is proven of each partition. No element implies another. */
    private final Map<Integer, List<Freshness>> evidence = new HashMap<>();

    private int activeBatchCount;
    private boolean hasReferenceTime;

    MaintenanceVerifier(
            NodeContext context,
            AssignedPartitions assignedPartitions,
            CopyVerifier verifier,
            Runnable completionListener) {
        this.context = context;
        this.assignedPartitions = assignedPartitions;
        this.verifier = verifier;
        this.completionListener = completionListener;
        scan = context.store().createVerificationScan(this::completePass);
        context.view().addListener(this::followMap);
    }

    List<Integer> listUnverifiedPartitions() {
        return List.copyOf(unverifiedPartitions);
    }

    /** Called once the store has the ledger's time, without which it accepts no earlier verification. */
    void handleReferenceTime() {
        if (!hasReferenceTime) {
            hasReferenceTime = true;
            if (!unverifiedPartitions.isEmpty()) {
                followMap(context.view().getMap());
                completionListener.run();
            }
        }
    }

    private void followMap(ClusterMap map) {
        unverifiedPartitions.clear();
        if (map.nodes().stream().anyMatch(node -> map.awaitsVerification(node) || map.needsIntactCopies(node))) {
            assignedPartitions.forEach(partition -> updatePartition(map, partition));
        }
        for (int partition : List.copyOf(activePasses.keySet())) {
            if (!unverifiedPartitions.contains(partition) || !isLive()) {
                activePasses.remove(partition);
                scan.removePartition(partition);
            }
        }
        startBatches();
    }

    /** Decides whether {@code partition} is verified, and starts a pass if it needs one. */
    private void updatePartition(ClusterMap map, int partition) {
        long minAgeNanos = Unit.UNLIMITED;
        for (Freshness demand : listOpenDemands(map, partition)) {
            if (context.store().isVerifiedWithin(partition, demand.maxAgeNanos)) {
                addEvidence(partition, new Freshness(map.epoch(), demand.maxAgeNanos));
            } else {
                minAgeNanos = Math.min(minAgeNanos, demand.maxAgeNanos);
            }
        }
        if (minAgeNanos == Unit.UNLIMITED) {
            unverifiedPartitions.remove(partition);
            return;
        }
        unverifiedPartitions.add(partition);
        if (isLive() && (minAgeNanos == 0 || hasReferenceTime) && !activePasses.containsKey(partition)) {
            activePasses.put(partition, new Freshness(map.epoch(), minAgeNanos));
            scan.addPartition(partition, minAgeNanos);
        }
    }

    private List<Freshness> listOpenDemands(ClusterMap map, int partition) {
        Assignment assignment = map.getAssignment(partition);
        // A false map may name a later epoch, which no pass could reach.
        List<Freshness> demands = Stream.concat(
                        assignment.listAssignedNodeIds().stream(), assignment.formerHolderIds().stream())
                .map(map::getNode)
                .filter(map::awaitsVerification)
                .map(node -> new Freshness(
                        Math.min(node.stopRequestEpoch(), map.epoch()), map.getVerificationMaxAgeNanos(node)))
                .collect(Collectors.toCollection(ArrayList::new));
        if (map.isVerifiedForFormerHolder(assignment)) {
            // A pass must follow the requests, and the last settle, which may have added blobs.
            long minEpoch = assignment.formerHolderIds().stream()
                    .map(map::getNode)
                    .filter(map::needsIntactCopies)
                    .mapToLong(NodeInfo::stopRequestEpoch)
                    .reduce(assignment.settledEpoch(), Math::max);
            demands.add(new Freshness(Math.min(minEpoch, map.epoch()), map.getVerificationMaxAgeNanos()));
        }
        List<Freshness> proven = evidence.getOrDefault(partition, List.of());
        demands.removeIf(demand -> proven.stream().anyMatch(freshness -> freshness.implies(demand)));
        return demands;
    }

    private void addEvidence(int partition, Freshness freshness) {
        List<Freshness> proven = evidence.computeIfAbsent(partition, _ -> new ArrayList<>(1));
        if (proven.stream().noneMatch(other -> other.implies(freshness))) {
            proven.removeIf(freshness::implies);
            proven.add(freshness);
        }
    }

    /** A node that is not live counts for no other, and so reads nothing. */
    private boolean isLive() {
        return context.view().isRegistered() && context.view().getSelf().isLive();
    }

    private void startBatches() {
        while (activeBatchCount < MAX_ACTIVE_BATCHES) {
            VerificationScan.Batch batch = scan.takeBatch(CopyVerifier.MAX_BATCH_BYTES);
            if (batch == null) {
                return;
            }
            activeBatchCount++;
            context.loop().execute(() -> verifyEntries(batch, batch.listEntries()));
        }
    }

    private void verifyEntries(VerificationScan.Batch batch, List<LogPage.Entry> entries) {
        verifier.verifyCopies(entries, batch::isCancelled, unverified -> {
            // The store was too busy to read these.
            List<LogPage.Entry> unread = unverified.stream()
                    .filter(entry -> {
                        CopyState state = context.store().getCopyState(entry.digest());
                        return state == CopyState.DURABLE || state == CopyState.PENDING;
                    })
                    .toList();
            if (!unread.isEmpty() && !batch.isCancelled()) {
                context.loop().schedule(RETRY_NANOS, () -> verifyEntries(batch, unread));
            } else {
                activeBatchCount--;
                scan.completeBatch(batch);
                startBatches();
            }
        });
    }

    private void completePass(int partition) {
        addEvidence(partition, Objects.requireNonNull(activePasses.remove(partition)));
        updatePartition(context.view().getMap(), partition);
        if (unverifiedPartitions.isEmpty()) {
            completionListener.run();
        }
    }
}
