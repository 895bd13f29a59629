package io.epochstore.simulator.driver;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.GetResult;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.check.LedgerChecker;
import io.epochstore.simulator.check.SavedBlob;
import io.epochstore.simulator.check.SavedBlobs;
import io.epochstore.simulator.check.Traces;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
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
    private final LedgerChecker ledgerChecker;
    private final Endpoint endpoint;
    private final SimulatedLoop loop;
    private final ProtocolClient client;
    private int pendingCount;

    public Client(Cluster cluster, Checkers checkers, String name) {
        environment = cluster.environment;
        savedBlobs = checkers.savedBlobs();
        ledgerChecker = checkers.ledger();
        endpoint = Cluster.createEndpoint(name);
        loop = environment.scheduler.createLoop();
        ClientConfig config = new ClientConfig(cluster.listNodeEndpoints())
                .withWriteForwarding(loop.getRandom().nextInt(4) == 0);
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
        startOperation(
                "put",
                digest,
                () -> client.put(digest, environment.getContent(digest), result -> {
                    finishOperation("put", digest, result);
                    if (result instanceof PutResult.Saved saved) {
                        Invariant.SAVED_ON_QUORUM.require(
                                savedBlobs.isSavedInEpoch(digest, saved.epoch()),
                                () -> "%s lacks two acknowledgments in its epoch".formatted(saved));
                    }
                    callback.accept(result);
                }));
    }

    public void getBlob(Digest digest, Consumer<GetResult> callback) {
        startOperation("get", digest, () -> {
            SavedBlob saved = findExpectedBlob(digest);
            client.get(digest, result -> {
                finishOperation("get", digest, result);
                if (result instanceof GetResult.Found found) {
                    Invariant.CORRECT_CONTENT.require(
                            Arrays.equals(found.content(), environment.contents.get(digest)),
                            () -> "a read of %s returned other bytes".formatted(digest));
                } else if (result instanceof GetResult.NotFound) {
                    checkNotFound(saved);
                }
                callback.accept(result);
            });
        });
    }

    public void findMissing(List<Digest> digests) {
        startOperation("check", digests.getFirst(), () -> {
            Map<Digest, SavedBlob> savedAtStart = new HashMap<>();
            digests.forEach(digest -> savedAtStart.computeIfAbsent(digest, this::findExpectedBlob));
            client.findMissing(digests, result -> {
                finishOperation("check", digests.getFirst(), result);
                if (result instanceof ExistenceResult.Checked checked) {
                    digests.forEach(digest -> checkExistence(digest, savedAtStart.get(digest), checked));
                }
            });
        });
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

    /** Returns the saved blob that a lookup which starts now must find, or null. */
    private @Nullable SavedBlob findExpectedBlob(Digest digest) {
        SavedBlob saved = savedBlobs.findSaved(digest);
        return saved != null && ledgerChecker.precedesFalselyOpenedGate(saved, client.getEpoch()) ? null : saved;
    }

    private void checkNotFound(@Nullable SavedBlob savedAtStart) {
        Invariant.NO_FALSE_NOT_FOUND.require(
                savedAtStart == null || savedBlobs.mayBeNotFound(savedAtStart),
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
