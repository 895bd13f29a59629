package io.epochstore.simulator.check;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.RetentionState;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.DataDirectory;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.NetworkObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks the nodes' side of retention: which claims they acknowledge (R2, R3), and that they drop what has ended (R5, R8). */
final class ClaimChecker implements ClusterListener, NetworkObserver {
    /** The namespaces that a process has acted on since {@code startNanos}. */
    private record Adoption(NamespaceTable table, long startNanos) {}

    private final Cluster cluster;
    private final Map<StorageMachine, Adoption> adoptions = new HashMap<>();

    /** The last namespaces of each ledger that a recovery has replaced. */
    private final List<NamespaceTable> lostTables = new ArrayList<>();

    /** The ledger's fenced epoch, by the time at which it was committed. */
    private final NavigableMap<Long, Long> fencedEpochsByNanos = new TreeMap<>(Map.of(-1L, 0L));

    /** When the ledger found that every node has applied a generation of {@code default}. */
    private long defaultFenceNanos = Long.MAX_VALUE;

    ClaimChecker(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Whether this ledger or a lost one has ended the claim, so that any node may have dropped it. */
    boolean hasEnded(Digest digest, Claim claim) {
        return Stream.concat(Stream.of(cluster.getMap().namespaces()), lostTables.stream())
                .anyMatch(table -> table.hasEnded(digest, claim.namespaceId(), claim.generation()));
    }

    /**
     * Returns the claim that an acknowledgment in {@code epoch} promises.
     *
     * @param wasRemoved whether the node has released or discarded the blob since the request arrived
     */
    Claim checkAcknowledgment(
            StorageMachine machine,
            BlobRequest.InNamespace request,
            Digest digest,
            long epoch,
            long receiveNanos,
            boolean wasRemoved) {
        NamespaceTable table = cluster.log.getMapAt(epoch).namespaces();
        Namespace namespace = table.findOpenById(request.namespaceId());
        Invariant.OPEN_GENERATION.require(
                namespace != null,
                () -> "%s acknowledged %s, whose namespace is not open in epoch=%d".formatted(machine, digest, epoch));
        Invariant.ENDED_CLAIM.require(
                !table.isPurged(digest),
                () -> "%s acknowledged the purged %s in epoch=%d".formatted(machine, digest, epoch));
        Claim claim = Objects.requireNonNull(namespace).getOpenClaim();
        DataDirectory directory = machine.getDirectory();
        Invariant.OPEN_GENERATION.require(
                directory.hasClaim(digest, claim) || wasRemoved || hasEnded(digest, claim),
                () -> "%s acknowledged %s without %s, and has %s"
                        .formatted(machine, digest, claim, directory.listClaims(digest)));
        // In generation 0 of `default` a check needs no majority, so only the nodes' maps fence it.
        boolean isFenceDue = !claim.isDefault()
                || !(request instanceof BlobRequest.CheckDigests)
                || (defaultFenceNanos < receiveNanos && !cluster.isRetired(machine) && !cluster.isDuplicated(machine));
        long fencedEpoch = fencedEpochsByNanos.lowerEntry(receiveNanos).getValue();
        Namespace fenced = fencedEpoch <= epoch
                ? null
                : cluster.log.getMapAt(fencedEpoch).namespaces().findById(claim.namespaceId());
        Invariant.OPEN_GENERATION.require(
                !isFenceDue || fenced == null || fenced.openGeneration() == claim.generation(),
                () -> "%s acknowledged %s of %s after the fence of epoch=%d"
                        .formatted(machine, claim, digest, fencedEpoch));
        return claim;
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        RetentionState retention = transition.state().retention();
        if (retention.fencedEpoch() != oldState.retention().fencedEpoch()) {
            fencedEpochsByNanos.put(cluster.environment.readNanos(), retention.fencedEpoch());
        }
        if (retention.isDefaultSweepable() && !oldState.retention().isDefaultSweepable()) {
            defaultFenceNanos = cluster.environment.readNanos();
        }
    }

    @Override
    public void observeRecovery(LedgerState lost, LedgerState recovered) {
        lostTables.add(lost.map().namespaces());
    }

    @Override
    public void observeAdoption(StorageMachine machine, ClusterMap map) {
        Adoption last = adoptions.get(machine);
        NamespaceTable table = map.namespaces();
        if (last != null && last.table.equals(table) && machine.hasRunThroughout(last.startNanos)) {
            return;
        }
        adoptions.put(machine, new Adoption(table, cluster.environment.readNanos()));
        if (!lostTables.isEmpty() && map.epoch() == cluster.getMap().epoch()) {
            checkOpenGenerations(machine, table);
        }
        for (Digest digest : machine.getDirectory().listIndexedDigests()) {
            List<Claim> claims = machine.getDirectory().listClaims(digest);
            Invariant.ENDED_CLAIM.require(
                    claims.stream().noneMatch(claim -> table.hasEnded(digest, claim.namespaceId(), claim.generation()))
                            && (!claims.isEmpty()
                                    || table.entries().stream()
                                            .anyMatch(namespace ->
                                                    machine.getStore().hasPendingClaim(digest, namespace.id()))),
                    () -> "%s keeps %s with %s at epoch=%d".formatted(machine, digest, claims, map.epoch()));
        }
    }

    /** A claim that has lost its content to a cutoff would count as a damaged copy (R2). */
    @Override
    public void observeRequest(Endpoint client, Endpoint server, Request request) {
        if (request instanceof LedgerRequest.Heartbeat heartbeat) {
            DataDirectory directory =
                    Objects.requireNonNull(cluster.findMachine(client)).getDirectory();
            for (Digest digest : heartbeat.damagedDigests()) {
                Invariant.DURABLE_COPY.require(
                        directory.hasEverBeenDamaged() || directory.hadReadFailuresSince(0),
                        () -> "%s has a damaged copy of %s without any fault".formatted(client.name(), digest));
            }
        }
    }

    @Override
    public void observeResponse(
            Endpoint client, Endpoint server, Request request, long receiveNanos, Response response) {
        StorageMachine machine = cluster.findMachine(server);
        Adoption adoption = adoptions.get(machine);
        if (machine == null
                || adoption == null
                || !(response instanceof Response.Content content)
                || adoption.startNanos >= receiveNanos
                || !machine.hasRunThroughout(adoption.startNanos)
                || request instanceof BlobRequest.Relay) {
            return;
        }
        Digest digest = MessageChecker.getDigest(request);
        // A ledger that has forgotten the purge accepts the blob again, and sync can bring it to a node with the old
        // map.
        boolean isWrittenAgain = !lostTables.isEmpty()
                && machine.getDirectory().listClaims(digest).stream()
                        .anyMatch(claim -> !adoption.table.hasEnded(digest, claim.namespaceId(), claim.generation()));
        Invariant.ENDED_CLAIM.require(
                !adoption.table.isPurged(digest) || isWrittenAgain,
                () -> "%s served the purged %s at epoch=%d".formatted(machine, digest, content.epoch()));
    }

    /** R9: the store keeps the cutoffs of a lost ledger, and would drop or refuse every new claim below them. */
    private void checkOpenGenerations(StorageMachine machine, NamespaceTable table) {
        for (Namespace namespace : table.listNamespaces()) {
            for (Digest digest : cluster.environment.contents.keySet()) {
                Invariant.OPEN_GENERATION.require(
                        namespace.isClosed()
                                || table.isPurged(digest)
                                || !machine.getStore().hasEnded(digest, namespace.getOpenClaim()),
                        () -> "a cutoff of %s ends the open %s of %s"
                                .formatted(machine, namespace.getOpenClaim(), digest));
            }
        }
    }
}
