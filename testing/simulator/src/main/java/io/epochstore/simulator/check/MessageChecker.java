package io.epochstore.simulator.check;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.probe.ProbeMessage;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.NetworkObserver;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Checks what storage nodes say, whether or not the message arrives: acknowledgments, reads and reported epochs. */
final class MessageChecker implements NetworkObserver, ClusterListener {
    private record Link(Endpoint node, Endpoint member) {}

    private record Nonce(Endpoint node, long sendNanos) {}

    static final long MAX_LEASE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Cluster cluster;
    private final SavedBlobs savedBlobs;
    private final KnownHolders knownHolders;
    private final ClaimChecker claims;
    private final Map<StorageMachine, Long> reportedEpochs = new HashMap<>();
    private final Map<Link, Long> probeNanos = new HashMap<>();
    private final Map<UUID, Nonce> nonces = new HashMap<>();

    /** For each machine, when it adopted each epoch as a registered node. */
    private final Map<StorageMachine, NavigableMap<Long, Long>> adoptionNanos = new HashMap<>();

    MessageChecker(Cluster cluster, SavedBlobs savedBlobs, KnownHolders knownHolders, ClaimChecker claims) {
        this.claims = claims;
        this.cluster = cluster;
        this.savedBlobs = savedBlobs;
        this.knownHolders = knownHolders;
    }

    @Override
    public void observeAdoption(StorageMachine machine, ClusterMap map) {
        long epoch = machine.getNode().getReportedEpoch();
        checkReportedEpoch(machine, epoch);
        adoptionNanos
                .computeIfAbsent(machine, _ -> new TreeMap<>())
                .putIfAbsent(epoch, cluster.environment.readNanos());
    }

    /** A datagram answer counts for the process that first sent its nonce, as of that time. */
    @Override
    public void observeDatagram(Endpoint source, Endpoint target, byte[] payload) {
        switch (ProbeSocket.decodeMessage(payload)) {
            case ProbeMessage.Probe probe -> recordNonce(source, probe);
            case ProbeMessage.Batch batch -> batch.probes().forEach(probe -> recordNonce(source, probe));
            case ProbeMessage.BatchAnswer answer -> {
                for (ProbeMessage.Proof proof : answer.proofs()) {
                    Nonce nonce = Objects.requireNonNull(nonces.get(proof.nonce()));
                    probeNanos.merge(new Link(nonce.node, source), nonce.sendNanos, Math::max);
                }
            }
            case ProbeMessage.MajorityAnswer _ -> cluster.environment.countPath("node.relayed_probe");
            case null -> {}
        }
    }

    private void recordNonce(Endpoint source, ProbeMessage.Probe probe) {
        nonces.putIfAbsent(probe.nonce(), new Nonce(source, cluster.environment.readNanos()));
    }

    @Override
    public void observeResponse(
            Endpoint client, Endpoint server, Request request, long receiveNanos, Response response) {
        StorageMachine machine = cluster.findMachine(server);
        if (machine == null) {
            if (response instanceof Response.ProbeAck) {
                probeNanos.put(new Link(client, server), receiveNanos);
            }
            return;
        }
        if (request instanceof BlobRequest.Relay) {
            // The response is that of the target, where it has been checked.
            cluster.environment.countPath("node.relayed_request");
            return;
        }
        switch (response) {
            case Response.Stored stored -> checkWrite(machine, request, stored.epoch(), receiveNanos);
            case Response.Holdings holdings ->
                checkHoldings(machine, (BlobRequest.CheckDigests) request, holdings, receiveNanos);
            case Response.Content content -> checkReportedEpoch(machine, content.epoch());
            case Response.Pong pong -> checkReportedEpoch(machine, pong.epoch());
            case Response.Absent absent -> {
                checkReportedEpoch(machine, absent.epoch());
                checkLease(machine, absent.hasLease());
                checkUnservedRead(machine, request, response, receiveNanos);
            }
            case Response.Failure failure -> {
                cluster.environment.countPath("node.refusal." + failure.code());
                checkUnservedRead(machine, request, response, receiveNanos);
            }
            case Response.FreshEpoch fresh -> checkFreshEpoch(machine, fresh.epoch(), receiveNanos);
            default -> {}
        }
    }

    private void checkWrite(StorageMachine machine, Request request, long epoch, long receiveNanos) {
        Map.Entry<Long, Long> nextAdoption =
                adoptionNanos.getOrDefault(machine, new TreeMap<>()).higherEntry(epoch);
        Invariant.FENCE.require(
                nextAdoption == null || nextAdoption.getValue() >= receiveNanos,
                () -> "%s accepted a write of epoch=%d after it had left that epoch".formatted(machine, epoch));
        switch (request) {
            case BlobRequest.Put put ->
                checkRequestEpoch(machine, put, put.namespaceId(), put.epoch(), put.partitionEpoch(), epoch);
            case BlobRequest.Commit commit ->
                checkRequestEpoch(
                        machine, commit, commit.namespaceId(), commit.epoch(), commit.partitionEpoch(), epoch);
            default -> throw new IllegalArgumentException("request=%s is no write".formatted(request));
        }
        Predicate<Endpoint> hasAnswered =
                member -> probeNanos.getOrDefault(new Link(machine.getEndpoint(), member), -1L) >= receiveNanos;
        Invariant.MAJORITY_CHECK.require(
                cluster.log.listMembershipsSince(receiveNanos).stream()
                        .anyMatch(membership -> membership.isMajority(hasAnswered)),
                () -> "%s acknowledged a write with answers only from %s"
                        .formatted(
                                machine,
                                cluster.log.listEndpoints().stream()
                                        .filter(hasAnswered)
                                        .toList()));
        Digest digest = getDigest(request);
        // A copy is verified once per client operation. The client's result is checked against the time of its start.
        boolean isRepeat = request instanceof BlobRequest.Commit commit && commit.verifiedEpoch() > 0;
        boolean wasRemoved = knownHolders.hasReleasedSince(machine, digest, receiveNanos)
                || (epoch < savedBlobs.getDeclarationEpoch(digest)
                        && knownHolders.hasDiscardedSince(machine, digest, receiveNanos));
        Claim claim = claims.checkAcknowledgment(
                machine, (BlobRequest.InNamespace) request, digest, epoch, receiveNanos, wasRemoved);
        checkAcknowledgment(
                machine, digest, claim, epoch, receiveNanos, wasRemoved || (isRepeat && machine.holdsCopy(digest)));
    }

    private void checkRequestEpoch(
            StorageMachine machine,
            BlobRequest.Write request,
            long namespaceId,
            long requestEpoch,
            long partitionEpoch,
            long acceptEpoch) {
        if (requestEpoch != acceptEpoch) {
            cluster.environment.countPath(
                    requestEpoch < acceptEpoch ? "node.write_of_older_epoch" : "node.write_of_newer_epoch");
            Invariant.FENCE.require(
                    partitionEpoch != 0
                            && Objects.equals(
                                    savedBlobs.findWrite(request.digest(), namespaceId, requestEpoch),
                                    savedBlobs.findWrite(request.digest(), namespaceId, acceptEpoch)),
                    () -> "%s accepted %s in epoch=%d".formatted(machine, request, acceptEpoch));
        }
    }

    private void checkHoldings(
            StorageMachine machine, BlobRequest.CheckDigests request, Response.Holdings response, long receiveNanos) {
        checkReportedEpoch(machine, response.epoch());
        checkLease(machine, response.hasLease());
        for (int index = 0; index < request.digests().size(); index++) {
            if (response.holdings().get(index) == Holding.ACKNOWLEDGED) {
                Digest digest = request.digests().get(index);
                Claim claim =
                        claims.checkAcknowledgment(machine, request, digest, response.epoch(), receiveNanos, false);
                boolean isDamageRecent = request.acceptsEarlierVerification()
                        && machine.getDirectory()
                                .wasDestroyedSince(digest, cluster.subtractVerificationAge(receiveNanos));
                checkAcknowledgment(
                        machine,
                        digest,
                        claim,
                        response.epoch(),
                        receiveNanos,
                        isDamageRecent || (!request.shouldVerify() && machine.hasUndetectedDamage(digest)));
            }
        }
    }

    private void checkAcknowledgment(
            StorageMachine machine,
            Digest digest,
            Claim claim,
            long epoch,
            long receiveNanos,
            boolean mayLackIntactCopy) {
        ClusterMap map = cluster.log.getMapAt(epoch);
        int partition = map.getPartition(digest);
        NodeInfo node = map.findNode(machine.getName());
        Invariant.SAVED_ON_QUORUM.require(
                node != null
                        && node.isLive()
                        && map.getAssignment(partition).current().contains(node.id()),
                () -> "%s acknowledged %s, and is no live member in epoch=%d".formatted(machine, digest, epoch));
        Invariant.SAVED_ON_QUORUM.require(
                mayLackIntactCopy
                        || claims.hasEnded(digest, claim)
                        || machine.getDirectory().hadIntactCopySince(digest, receiveNanos),
                () -> "%s acknowledged %s without an intact, durable copy".formatted(machine, digest));
        savedBlobs.recordAcknowledgment(machine, digest, claim, epoch, receiveNanos);
    }

    /** Unless a fault of its own has made its queue long, a node serves the copies that it holds in any state, also when it is cut off or not registered. */
    private void checkUnservedRead(StorageMachine machine, Request request, Response response, long receiveNanos) {
        if (response instanceof Response.Failure failure
                && failure.code() == ErrorCode.OVERLOADED
                && cluster.readDisturbances.isNodeDisturbedSince(machine.getEndpoint(), receiveNanos)) {
            return;
        }
        if (request instanceof BlobRequest.ReadInline || request instanceof BlobRequest.Read) {
            Invariant.READABLE.require(
                    !machine.holdsCopy(getDigest(request))
                            || machine.getDirectory().wasDamaged(getDigest(request))
                            || machine.getDirectory().hadReadFailuresSince(receiveNanos),
                    () -> "%s holds %s, and answered %s".formatted(machine, getDigest(request), response));
        }
    }

    private void checkFreshEpoch(StorageMachine machine, long epoch, long receiveNanos) {
        cluster.environment.countPath("node.fresh_epoch_read");
        Invariant.ORDERED_HISTORY.require(
                wasNewestSince(epoch, receiveNanos),
                () -> "%s called epoch=%d fresh, after the next one was committed".formatted(machine, epoch));
    }

    /** An answer to a reader must not claim the lease, which the node's inventory states instead. */
    private void checkLease(StorageMachine machine, boolean isClaimed) {
        Invariant.EPOCH_LEASE.require(
                !isClaimed,
                () -> "%s set hasLease, so a client of release 0.2.0 would skip its ledger read".formatted(machine));
        machine.getNode().handleRequest(new Request.GetInventory(), response -> {
            var inventory = (Response.Inventory) response;
            Invariant.EPOCH_LEASE.require(
                    !inventory.hasEpochLease()
                            || wasNewestSince(inventory.epoch(), cluster.environment.readNanos() - MAX_LEASE_NANOS),
                    () -> "%s claims a lease on epoch=%d, which ended over 2 s ago"
                            .formatted(machine, inventory.epoch()));
        });
    }

    private boolean wasNewestSince(long epoch, long startNanos) {
        return epoch == cluster.getMap().epoch() || cluster.log.getCommitNanos(epoch + 1) >= startNanos;
    }

    private void checkReportedEpoch(StorageMachine machine, long epoch) {
        long highestEpoch = reportedEpochs.merge(machine, epoch, Math::max);
        Invariant.ORDERED_HISTORY.require(
                epoch == 0 || epoch == highestEpoch,
                () -> "%s reported epoch=%d after epoch=%d".formatted(machine, epoch, highestEpoch));
    }

    static Digest getDigest(Request request) {
        return switch (request) {
            case BlobRequest.Put put -> put.digest();
            case BlobRequest.Commit commit -> commit.digest();
            case BlobRequest.Read read -> read.digest();
            case BlobRequest.ReadInline read -> read.digest();
            default -> throw new IllegalArgumentException("request=%s has no digest".formatted(request));
        };
    }
}
