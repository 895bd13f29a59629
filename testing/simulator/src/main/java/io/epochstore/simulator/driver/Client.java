package io.epochstore.simulator.driver;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.ListResult;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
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
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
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
        putBlob(Namespace.DEFAULT_NAME, digest, callback);
    }

    public void putBlob(String namespaceName, Digest digest, Consumer<PutResult> callback) {
        long startNanos = environment.readNanos();
        long ledgerEpoch = cluster.getMap().epoch();
        savedBlobs.recordWriteAttempt(digest, namespaceName);
        String subject = describeSubject(namespaceName, digest);
        startOperation(
                "put",
                subject,
                () -> client.withNamespace(namespaceName).put(digest, environment.getContent(digest), result -> {
                    finishOperation("put", subject, result);
                    if (result instanceof PutResult.Saved saved) {
                        Invariant.SAVED_ON_QUORUM.require(
                                savedBlobs.isSavedInEpoch(digest, namespaceName, saved.epoch()),
                                () -> "%s lacks two acknowledgments in its epoch".formatted(saved));
                        checkIntactCopies(digest, startNanos, startNanos, saved.epoch(), false);
                    }
                    checkRefusal(
                            result,
                            ErrorCode.UNKNOWN_NAMESPACE,
                            ledgerEpoch,
                            table -> table.findOpenByName(namespaceName) == null);
                    checkRefusal(result, ErrorCode.PURGED, ledgerEpoch, table -> table.isPurged(digest));
                    callback.accept(result);
                }));
    }

    public void getBlob(Digest digest, Consumer<GetResult> callback) {
        String subject = Traces.abbreviate(digest);
        startOperation("get", subject, () -> {
            List<SavedBlob> savedAtStart = savedBlobs.listSaved(digest);
            List<Runnable> failureChecks =
                    savedAtStart.stream().map(this::prepareFailureCheck).toList();
            client.get(digest, result -> {
                finishOperation("get", subject, result);
                if (result instanceof GetResult.Found found) {
                    Invariant.CORRECT_CONTENT.require(
                            Arrays.equals(found.content(), environment.contents.get(digest)),
                            () -> "a read of %s returned other bytes".formatted(digest));
                } else if (result instanceof GetResult.NotFound) {
                    savedAtStart.forEach(this::checkNotFound);
                } else {
                    failureChecks.forEach(Runnable::run);
                }
                callback.accept(result);
            });
        });
    }

    public void findMissing(String namespaceName, List<Digest> digests, Evidence evidence) {
        findMissing(namespaceName, digests, evidence, _ -> {});
    }

    public void findMissing(
            String namespaceName, List<Digest> digests, Evidence evidence, Consumer<ExistenceResult> callback) {
        long startNanos = environment.readNanos();
        long startEpoch = Math.max(1, client.getEpoch());
        long ledgerEpoch = cluster.getMap().epoch();
        String subject = describeSubject(namespaceName, digests.getFirst());
        startOperation("check", subject, () -> {
            List<SavedBlob> savedAtStart = listKnown(namespaceName);
            client.withNamespace(namespaceName).findMissing(digests, evidence, result -> {
                finishOperation("check", subject, result);
                callback.accept(result);
                checkRefusal(
                        result,
                        ErrorCode.UNKNOWN_NAMESPACE,
                        ledgerEpoch,
                        table -> table.findOpenByName(namespaceName) == null);
                if (!(result instanceof ExistenceResult.Checked checked)) {
                    return;
                }
                omitForgotten(savedAtStart, ledgerEpoch).stream()
                        .filter(blob -> checked.missing().contains(blob.getDigest())
                                && !checked.undecided().contains(blob.getDigest()))
                        .forEach(this::checkNotFound);
                digests.stream()
                        .filter(digest -> !checked.missing().contains(digest))
                        .forEach(digest -> checkFoundSaved(namespaceName, digest, evidence, startNanos, startEpoch));
            });
        });
    }

    /** Lists the whole namespace, and passes the result of the last call to {@code callback}. */
    public void listBlobs(String namespaceName, int pageSize, Consumer<ListResult> callback) {
        listPage(namespaceName, null, pageSize, callback);
    }

    private void listPage(
            String namespaceName, @Nullable Digest afterDigest, int pageSize, Consumer<ListResult> callback) {
        long ledgerEpoch = cluster.getMap().epoch();
        startOperation("list", namespaceName, () -> {
            List<SavedBlob> savedAtStart = listKnown(namespaceName);
            client.withNamespace(namespaceName).listBlobs(afterDigest, pageSize, result -> {
                finishOperation("list", namespaceName, result);
                checkRefusal(
                        result,
                        ErrorCode.UNKNOWN_NAMESPACE,
                        ledgerEpoch,
                        table -> table.findByName(namespaceName) == null);
                if (result instanceof ListResult.Page page) {
                    checkPage(page, afterDigest, omitForgotten(savedAtStart, ledgerEpoch));
                    if (page.nextAfterDigest() != null) {
                        listPage(namespaceName, page.nextAfterDigest(), pageSize, callback);
                        return;
                    }
                }
                callback.accept(result);
            });
        });
    }

    private void checkPage(ListResult.Page page, @Nullable Digest afterDigest, List<SavedBlob> savedAtStart) {
        Digest lastDigest = page.nextAfterDigest();
        Predicate<Digest> isInRange = digest -> (afterDigest == null || digest.compareTo(afterDigest) > 0)
                && (lastDigest == null || digest.compareTo(lastDigest) <= 0);
        List<Digest> digests = page.blobs().stream().map(ListedBlob::digest).toList();
        Set<Digest> sortedDigests = new TreeSet<>(digests);
        Invariant.COMPLETE_LISTING.require(
                digests.equals(List.copyOf(sortedDigests))
                        && page.blobs().stream()
                                .allMatch(blob -> isInRange.test(blob.digest())
                                        && blob.size() == environment.getContent(blob.digest()).length),
                () -> "%s after %s is malformed".formatted(page, afterDigest));
        for (SavedBlob blob : savedAtStart) {
            Invariant.COMPLETE_LISTING.require(
                    sortedDigests.contains(blob.getDigest())
                            || !isInRange.test(blob.getDigest())
                            || blob.mayBeNotFound(),
                    () -> "%s at epoch=%d did not list %s".formatted(endpoint.name(), client.getEpoch(), blob));
        }
    }

    /** Once a recovery has forgotten a namespace, its name may refer to a new one. */
    private List<SavedBlob> omitForgotten(List<SavedBlob> blobs, long startEpoch) {
        return blobs.stream()
                .filter(blob -> streamEpochsSince(startEpoch)
                        .mapToObj(epoch -> cluster.log.getMapAt(epoch).namespaces())
                        .allMatch(table -> table.findById(blob.getClaim().namespaceId()) != null))
                .toList();
    }

    private List<SavedBlob> listKnown(String namespaceName) {
        Namespace namespace = cluster.getMap().namespaces().findByName(namespaceName);
        return savedBlobs.listKnown().stream()
                .filter(blob -> namespace != null && blob.getClaim().namespaceId() == namespace.id())
                .toList();
    }

    private void checkFoundSaved(
            String namespaceName, Digest digest, Evidence evidence, long startNanos, long startEpoch) {
        Invariant.CHECK_ONLY_RENEWS.require(
                savedBlobs.hasWriteAttempt(digest, namespaceName),
                () -> "an existence check found %s in '%s', to which no client has written it"
                        .formatted(digest, namespaceName));
        if (evidence == Evidence.CLAIM) {
            // Such a check shows only the blob's namespace, and does not call it saved.
            return;
        }
        Invariant.SAVED_ON_QUORUM.require(
                streamEpochsSince(startEpoch)
                        .anyMatch(epoch -> savedBlobs.isSavedInEpoch(digest, namespaceName, epoch)),
                () -> "an existence check called %s saved without two acknowledgments".formatted(digest));
        if (evidence == Evidence.CONTENT || evidence == Evidence.CONTENT_ALWAYS) {
            boolean hadRetention = streamEpochsSince(startEpoch)
                    .mapToObj(epoch -> cluster.log.getMapAt(epoch).namespaces().findByName(namespaceName))
                    .anyMatch(namespace -> namespace != null && namespace.hasRetention());
            checkIntactCopies(
                    digest,
                    startNanos,
                    evidence == Evidence.CONTENT ? cluster.subtractVerificationAge(startNanos) : startNanos,
                    startEpoch,
                    hadRetention && evidence == Evidence.CONTENT);
        }
    }

    /**
     * A declaration of loss after {@code epoch} excuses only the copies that it has discarded.
     *
     * @param intactNanos the time since which a copy must have been intact
     * @param mayTrustIndexes whether three copies suffice even if they have undetected damage (R10)
     */
    private void checkIntactCopies(
            Digest digest, long startNanos, long intactNanos, long epoch, boolean mayTrustIndexes) {
        boolean isDeclaredLater = epoch < savedBlobs.getDeclarationEpoch(digest);
        Predicate<StorageMachine> hadIntactCopy =
                machine -> machine.getDirectory().hadIntactCopySince(digest, intactNanos)
                        || knownHolders.hasReleasedSince(machine, digest, startNanos)
                        || (isDeclaredLater && knownHolders.hasDiscardedSince(machine, digest, startNanos));
        long copyCount = cluster.streamAllMachines().filter(hadIntactCopy).count();
        long indexedCount = cluster.streamAllMachines()
                .filter(hadIntactCopy.or(machine -> machine.getDirectory().wasDamaged(digest)))
                .count();
        Invariant.SAVED_ON_QUORUM.require(
                copyCount >= ReplicaSet.WRITE_QUORUM
                        || (mayTrustIndexes && indexedCount >= ReplicaSet.SIZE)
                        || savedBlobs.hasEndedSince(digest, startNanos),
                () -> "%s calls %s saved with %d intact copies".formatted(endpoint.name(), digest, copyCount));
    }

    /** A failure with {@code code} needs a map that {@code isRefused} accepts, from {@code startEpoch} on. */
    private void checkRefusal(Object result, ErrorCode code, long startEpoch, Predicate<NamespaceTable> isRefused) {
        if (result instanceof Failed failed && failed.code() == code) {
            environment.countPath("client.refusal." + code);
            Invariant.TRUE_REFUSAL.require(
                    streamEpochsSince(startEpoch)
                            .anyMatch(epoch ->
                                    isRefused.test(cluster.log.getMapAt(epoch).namespaces())),
                    () -> "%s got %s, which no map since epoch=%d justifies"
                            .formatted(endpoint.name(), failed, startEpoch));
        }
    }

    private LongStream streamEpochsSince(long startEpoch) {
        return LongStream.rangeClosed(startEpoch, cluster.getMap().epoch());
    }

    private static String describeSubject(String namespaceName, Digest digest) {
        return namespaceName + "/" + Traces.abbreviate(digest);
    }

    /** A read whose map is at least as new as the write must find a holder that is reachable throughout, named or not. */
    private Runnable prepareFailureCheck(SavedBlob saved) {
        long startNanos = environment.readNanos();
        if (client.getEpoch() < saved.getEpoch()) {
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
                                || saved.hasEnded()
                                || !knownHolders.isKnownHolder(machine, saved)
                                || machine.getDirectory().wasDamaged(saved.getDigest()),
                        () -> "%s could not read %s, which %s holds".formatted(endpoint.name(), saved, machine));
            }
        };
    }

    private void checkNotFound(SavedBlob savedAtStart) {
        Invariant.NO_FALSE_NOT_FOUND.require(
                savedAtStart.mayBeNotFound(),
                () -> "%s at epoch=%d did not find %s".formatted(endpoint.name(), client.getEpoch(), savedAtStart));
    }

    private void startOperation(String name, String subject, Runnable operation) {
        pendingCount++;
        loop.execute(() -> {
            environment.trace(() -> "  %s %s %s".formatted(endpoint.name(), name, subject));
            operation.run();
        });
    }

    private void finishOperation(String name, String subject, Object result) {
        pendingCount--;
        environment.countPath("client." + name + "." + result.getClass().getSimpleName());
        environment.trace(
                () -> "  %s %s %s => %s".formatted(endpoint.name(), name, subject, Traces.formatMessage(result)));
    }
}
