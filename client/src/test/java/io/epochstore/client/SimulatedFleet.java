package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.testkit.NetworkConditions;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Many separate clients and {@link QueueingReplica}s on simulated time. Each client uses each node as rarely as one of {@code fleet.json}
 * does, so it learns little by itself. Fewer clients are matched by longer service times.
 */
final class SimulatedFleet {
    /** The operations a second that a client starts for each node: 45 with 240 nodes. */
    private static final double CLIENT_RATE_PER_NODE = 45.0 / 240;

    private static final int FULL_CLIENT_COUNT = 10_000;
    private static final int PRELOAD_BLOB_COUNT = 100_000;
    private static final int CHECK_BATCH_SIZE = 20;
    private static final double ABSENT_FRACTION = 0.03;

    /** The operations of each kind, as fractions of the rate of {@code fleet.json}. */
    record Mix(double getShare, double putShare, double checkShare) {
        static final Mix FLEET = new Mix(0.884, 0.111, 0.005);

        /** Gives the nodes about the same CPU load. */
        static final Mix WRITES = new Mix(0, 0.3, 0);
    }

    /** What has finished during one {@link #runFor}. */
    static final class Results {
        final List<Long> getNanos = new ArrayList<>();
        final List<Long> putNanos = new ArrayList<>();
        final List<Long> checkNanos = new ArrayList<>();
        int failureCount;

        static long computeP99Millis(List<Long> latencyNanos) {
            Collections.sort(latencyNanos);
            return latencyNanos.isEmpty() ? 0 : latencyNanos.get(latencyNanos.size() * 99 / 100) / 1_000_000;
        }
    }

    final List<QueueingReplica> replicas = new ArrayList<>();

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Mix mix;
    private final ClusterMap map;
    private final List<ProtocolClient> clients = new ArrayList<>();
    private final List<Digest> preloadedDigests = IntStream.range(0, PRELOAD_BLOB_COUNT)
            .mapToObj(index -> Digest.compute(QueueingReplica.createContent(index)))
            .toList();
    private long nextBlobIndex = PRELOAD_BLOB_COUNT;
    private Results results = new Results();

    SimulatedFleet(long seed, int nodeCount, int clientCount, Mix mix) {
        this.mix = mix;
        scheduler = new Scheduler(seed);
        random = scheduler.splitRandom();
        var network = new SimulatedNetwork(scheduler);
        network.setConditions(NetworkConditions.RELIABLE
                .withLatency(Duration.ofMillis(2), Duration.ofMillis(8))
                .withDelays(0.02, Duration.ofMillis(40)));
        List<Endpoint> endpoints = IntStream.rangeClosed(1, nodeCount)
                .mapToObj(id -> new Endpoint("node-" + id, "host", id))
                .toList();
        map = createMap(endpoints);
        Map<Digest, byte[]> preload = new HashMap<>();
        IntStream.range(0, PRELOAD_BLOB_COUNT)
                .forEach(index -> preload.put(preloadedDigests.get(index), QueueingReplica.createContent(index)));
        for (Endpoint endpoint : endpoints) {
            replicas.add(new QueueingReplica(
                    network,
                    endpoint,
                    scheduler.createLoop(),
                    map,
                    preload,
                    replicas,
                    FULL_CLIENT_COUNT / clientCount));
        }
        for (int index = 0; index < clientCount; index++) {
            SimulatedLoop loop = scheduler.createLoop();
            var transport = network.attach(new Endpoint("client-" + index, "client-" + index, 1), loop);
            clients.add(new ProtocolClient(loop, transport, new ClientConfig(endpoints), _ -> false));
            clients.getLast().adoptMap(map);
        }
        startOperation();
    }

    /** Arguments: the counts of nodes and clients, {@code fleet} or {@code writes}, the slowdown or {@code pause}, and a seed. */
    static void main(String[] arguments) {
        int nodeCount = Integer.parseInt(arguments[0]);
        var fleet = new SimulatedFleet(
                Long.parseLong(arguments[4]),
                nodeCount,
                Integer.parseInt(arguments[1]),
                arguments[2].equals("fleet") ? Mix.FLEET : Mix.WRITES);
        List<QueueingReplica> slowReplicas = fleet.replicas.subList(0, nodeCount / 10);
        fleet.runFor(Duration.ofSeconds(5));
        fleet.printWindow("healthy", slowReplicas);
        if (arguments[3].equals("pause")) {
            slowReplicas.forEach(replica -> replica.pauseFor(Duration.ofSeconds(3)));
        } else {
            slowReplicas.forEach(replica -> replica.slowdown = Double.parseDouble(arguments[3]));
        }
        IntStream.range(0, 4).forEach(index -> fleet.printWindow("fault+" + 10 * index, slowReplicas));
        slowReplicas.forEach(replica -> replica.slowdown = 1);
        IntStream.range(0, 2).forEach(index -> fleet.printWindow("end+" + 10 * index, slowReplicas));
    }

    Results runFor(Duration duration) {
        results = new Results();
        replicas.forEach(replica -> replica.requestCounts.clear());
        scheduler.runFor(duration);
        return results;
    }

    private void printWindow(String label, List<QueueingReplica> slowReplicas) {
        Results window = runFor(Duration.ofSeconds(10));
        Map<String, Integer> counts = new TreeMap<>();
        slowReplicas.forEach(
                replica -> replica.requestCounts.forEach((type, count) -> counts.merge(type, count, Integer::sum)));
        counts.replaceAll((_, count) -> count * (FULL_CLIENT_COUNT / clients.size()) / (10 * slowReplicas.size()));
        System.out.printf(
                "%-9s failed=%-4d p99 ms: get=%-4d put=%-4d check=%-4d unsynced=%-5d a second at a slow node: %s%n",
                label,
                window.failureCount,
                Results.computeP99Millis(window.getNanos),
                Results.computeP99Millis(window.putNanos),
                Results.computeP99Millis(window.checkNanos),
                slowReplicas.stream()
                        .mapToInt(QueueingReplica::getSyncBacklogCount)
                        .max()
                        .orElse(0),
                counts);
    }

    private ClusterMap createMap(List<Endpoint> endpoints) {
        int partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(16 * endpoints.size());
        List<Integer> nodeIds = new ArrayList<>();
        List<Assignment> assignments = new ArrayList<>();
        while (assignments.size() < 1 << partitionBits) {
            // Each permutation gives every node one partition, so that the nodes' loads are even.
            if (nodeIds.size() < ReplicaSet.SIZE) {
                nodeIds = new ArrayList<>(
                        IntStream.rangeClosed(1, endpoints.size()).boxed().toList());
                Collections.shuffle(nodeIds, random);
            }
            var set = new ReplicaSet(nodeIds.removeLast(), nodeIds.removeLast(), nodeIds.removeLast(), 1, 0, 0);
            List<SyncedEpoch> synced = set.listNodeIds().stream()
                    .sorted()
                    .map(id -> new SyncedEpoch(id, 1))
                    .toList();
            assignments.add(new Assignment(set, List.of(), synced, List.of(), 1));
        }
        ClusterMap template = ScriptedReplica.createMap(1, endpoints, assignments.getFirst());
        return new ClusterMap(
                template.clusterId(), 1, partitionBits, template.settings(), template.nodes(), assignments, List.of());
    }

    /** Starts an operation at a random client, and schedules the next one. */
    private void startOperation() {
        // Smaller batches are more frequent, so that a node gets as many requests.
        double checkShare = mix.checkShare * CHECK_BATCH_SIZE / getBatchSize();
        double totalShare = mix.getShare + mix.putShare + checkShare;
        double rate = totalShare * CLIENT_RATE_PER_NODE * replicas.size() * clients.size();
        scheduler.schedule((long) (random.nextExponential() * 1e9 / rate), this::startOperation);
        ProtocolClient client = clients.get(random.nextInt(clients.size()));
        long startNanos = scheduler.readNanos();
        double choice = random.nextDouble(totalShare);
        if (choice < mix.getShare) {
            client.getInline(
                    drawDigest(), result -> recordResult(results.getNanos, startNanos, result instanceof Failed));
        } else if (choice < mix.getShare + mix.putShare) {
            client.put(
                    QueueingReplica.createContent(nextBlobIndex++),
                    result -> recordResult(results.putNanos, startNanos, result instanceof Failed));
        } else {
            client.findMissing(
                    Stream.generate(this::drawDigest).limit(getBatchSize()).toList(),
                    Evidence.INDEX,
                    result -> recordResult(
                            results.checkNanos,
                            startNanos,
                            !(result instanceof ExistenceResult.Checked checked)
                                    || !checked.undecided().isEmpty()));
        }
    }

    /** A batch reaches the same share of the nodes as at 240. */
    private int getBatchSize() {
        return Math.max(1, CHECK_BATCH_SIZE * replicas.size() / 240);
    }

    private Digest drawDigest() {
        return random.nextDouble() < ABSENT_FRACTION
                ? Digest.compute(QueueingReplica.createContent(-1 - random.nextLong(Long.MAX_VALUE)))
                : preloadedDigests.get(random.nextInt(PRELOAD_BLOB_COUNT));
    }

    private void recordResult(List<Long> latencyNanos, long startNanos, boolean hasFailed) {
        latencyNanos.add(scheduler.readNanos() - startNanos);
        results.failureCount += hasFailed ? 1 : 0;
    }
}
