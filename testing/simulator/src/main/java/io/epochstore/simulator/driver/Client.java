package io.epochstore.simulator.driver;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.GetResult;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.check.KnownHolders;
import io.epochstore.simulator.check.SavedBlob;
import io.epochstore.simulator.check.SavedBlobs;
import io.epochstore.simulator.check.Traces;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.SimulatedLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A long-lived production client, whose every result is checked against the acknowledgments that nodes have sent. */
public final class Client {
    private final Environment environment;
    private final SavedBlobs savedBlobs;
    private final Cluster cluster;
    private final KnownHolders knownHolders;
    private final Endpoint endpoint;
    private final SimulatedLoop loop;
    private final ProtocolClient client;
    private int pendingCount;

    public Client(Cluster cluster, Checkers checkers, String name) {
        this(cluster, checkers, name, cluster.listNodeEndpoints());
    }

    Client(Cluster cluster, Checkers checkers, String name, List<Endpoint> seeds) {
        this.cluster = cluster;
        environment = cluster.environment;
        savedBlobs = checkers.savedBlobs();
        knownHolders = checkers.knownHolders();
        endpoint = Cluster.createEndpoint(name);
        loop = environment.scheduler.createLoop();
        ClientConfig config =
                new ClientConfig(seeds).withWriteForwarding(loop.getRandom().nextInt(4) == 0);
        client = new ProtocolClient(loop, environment.network.attach(endpoint, loop), config, _ -> false);
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    public SimulatedLoop getLoop() {
        return loop;
    }

    public boolean isIdle() {
        return pendingCount == 0 && client.getOperationCount() == 0;
    }

    public void adoptMap(ClusterMap map) {
        client.adoptMap(map);
    }

    public void putBlob(Digest digest, Consumer<PutResult> callback) {
        long startNanos = environment.readNanos();
        startOperation(
                "put",
                digest,
                () -> client.put(digest, environment.getContent(digest), result -> {
                    finishOperation("put", digest, result);
                    if (result instanceof PutResult.Saved saved) {
                        Invariant.SAVED_ON_QUORUM.require(
                                savedBlobs.isSavedInEpoch(digest, saved.epoch()),
                                () -> "%s lacks two acknowledgments in its epoch".formatted(saved));
                        checkIntactCopies(digest, startNanos, saved.epoch());
                    }
                    callback.accept(result);
                }));
    }

    public void getBlob(Digest digest, Consumer<GetResult> callback) {
        startOperation("get", digest, () -> {
            SavedBlob saved = savedBlobs.findSaved(digest);
            Runnable failureCheck = prepareFailureCheck(saved);
            client.get(digest, result -> {
                finishOperation("get", digest, result);
                if (result instanceof GetResult.Found found) {
                    Invariant.CORRECT_CONTENT.require(
                            Arrays.equals(found.content(), environment.contents.get(digest)),
                            () -> "a read of %s returned other bytes".formatted(digest));
                } else if (result instanceof GetResult.NotFound) {
                    checkNotFound(saved);
                } else {
                    failureCheck.run();
                }
                callback.accept(result);
            });
        });
    }

    public void findMissing(List<Digest> digests, Evidence evidence) {
        long startNanos = environment.readNanos();
        long startEpoch = client.getEpoch();
        startOperation("check", digests.getFirst(), () -> {
            Map<Digest, SavedBlob> savedAtStart = new HashMap<>();
            digests.forEach(digest -> savedAtStart.computeIfAbsent(digest, savedBlobs::findSaved));
            client.findMissing(digests, evidence, result -> {
                finishOperation("check", digests.getFirst(), result);
                if (result instanceof ExistenceResult.Checked checked) {
                    digests.forEach(digest -> checkExistence(digest, savedAtStart.get(digest), checked));
                    digests.stream()
                            .filter(digest -> evidence == Evidence.CONTENT
                                    && !checked.missing().contains(digest))
                            .forEach(digest -> checkIntactCopies(digest, startNanos, startEpoch));
                }
            });
        });
    }

    /** A declaration of loss after {@code epoch} excuses only the copies that it has discarded. */
    private void checkIntactCopies(Digest digest, long startNanos, long epoch) {
        boolean isDeclaredLater = epoch < savedBlobs.getDeclarationEpoch(digest);
        long copyCount = cluster.streamAllMachines()
                .filter(machine -> machine.getDirectory().hadIntactCopySince(digest, startNanos)
                        || knownHolders.hasReleasedSince(machine, digest, startNanos)
                        || (isDeclaredLater && knownHolders.hasDiscardedSince(machine, digest, startNanos)))
                .count();
        Invariant.SAVED_ON_QUORUM.require(
                copyCount >= ReplicaSet.WRITE_QUORUM,
                () -> "%s calls %s saved with %d intact copies".formatted(endpoint.name(), digest, copyCount));
    }

    private void checkExistence(Digest digest, @Nullable SavedBlob savedAtStart, ExistenceResult.Checked result) {
        if (!result.missing().contains(digest)) {
            Invariant.SAVED_ON_QUORUM.require(
                    savedBlobs.findSaved(digest) != null,
                    () -> "an existence check called %s saved without two acknowledgments".formatted(digest));
        } else if (!result.undecided().contains(digest)) {
            checkNotFound(savedAtStart);
        }
    }

    /** A read whose map is at least as new as the write must find a holder that is reachable throughout, named or not. */
    private Runnable prepareFailureCheck(@Nullable SavedBlob saved) {
        long startNanos = environment.readNanos();
        if (saved == null || client.getEpoch() < saved.getEpoch()) {
            return () -> {};
        }
        ClusterMap map = cluster.log.getMapAt(client.getEpoch());
        return () -> {
            for (StorageMachine machine : cluster.listMachines()) {
                NodeInfo node = map.findNode(machine.getName());
                boolean isReachable = node != null
                        && node.health() == NodeHealth.UP
                        && node.state() != NodeState.RETIRED
                        && machine.hasRunThroughout(startNanos)
                        && !cluster.readDisturbances.isPathDisturbedSince(endpoint, machine.getEndpoint(), startNanos);
                Invariant.READABLE.require(
                        !isReachable
                                || !knownHolders.isKnownHolder(machine, saved)
                                || machine.getDirectory().wasDamaged(saved.getDigest()),
                        () -> "%s could not read %s, which %s holds".formatted(endpoint.name(), saved, machine));
            }
        };
    }

    private void checkNotFound(@Nullable SavedBlob savedAtStart) {
        Invariant.NO_FALSE_NOT_FOUND.require(
                savedAtStart == null || savedAtStart.mayBeNotFound(),
                () -> "%s at epoch=%d did not find %s".formatted(endpoint.name(), client.getEpoch(), savedAtStart));
    }

    private void startOperation(String name, Digest digest, Runnable operation) {
        pendingCount++;
        loop.execute(() -> {
            environment.trace(() -> "  %s %s %s".formatted(endpoint.name(), name, Traces.abbreviate(digest)));
            operation.run();
        });
    }

    private void finishOperation(String name, Digest digest, Object result) {
        pendingCount--;
        environment.countPath("client." + name + "." + result.getClass().getSimpleName());
        environment.trace(() -> "  %s %s %s => %s"
                .formatted(endpoint.name(), name, Traces.abbreviate(digest), Traces.formatMessage(result)));
    }
}
