package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.NetworkObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Checks what storage nodes say, whether or not the message arrives: acknowledgments, reads and reported epochs. */
final class MessageChecker implements NetworkObserver, ClusterListener {
    private record Link(String nodeName, String memberName) {}

    private record Release(StorageMachine machine, int partition) {}

    private final Cluster cluster;
    private final SavedBlobs savedBlobs;
    private final Map<StorageMachine, Long> reportedEpochs = new HashMap<>();
    private final Map<Link, Long> probeNanos = new HashMap<>();
    private final Map<Release, Long> releaseNanos = new HashMap<>();

    /** For each machine, when it adopted each epoch as a registered node. */
    private final Map<StorageMachine, NavigableMap<Long, Long>> adoptionNanos = new HashMap<>();

    MessageChecker(Cluster cluster, SavedBlobs savedBlobs) {
        this.cluster = cluster;
        this.savedBlobs = savedBlobs;
    }

    @Override
    public void observeAdoption(StorageMachine machine, ClusterMap map) {
        long epoch = machine.getNode().getReportedEpoch();
        checkReportedEpoch(machine, epoch);
        adoptionNanos
                .computeIfAbsent(machine, _ -> new TreeMap<>())
                .putIfAbsent(epoch, cluster.environment.readNanos());
    }

    @Override
    public void observeRelease(StorageMachine machine, int partition, List<Digest> digests) {
        releaseNanos.put(new Release(machine, partition), cluster.environment.readNanos());
    }

    @Override
    public void observeResponse(
            Endpoint client, Endpoint server, Request request, long receiveNanos, Response response) {
        StorageMachine machine = cluster.findMachine(server.name());
        if (machine == null) {
            if (response instanceof Response.ProbeAck) {
                probeNanos.put(new Link(client.name(), server.name()), receiveNanos);
            }
            return;
        }
        switch (response) {
            case Response.Stored stored -> checkWrite(machine, getDigest(request), stored.epoch(), receiveNanos);
            case Response.Holdings holdings -> checkHoldings(machine, (BlobRequest.CheckDigests) request, holdings);
            case Response.Content content -> checkReportedEpoch(machine, content.epoch());
            case Response.Pong pong -> checkReportedEpoch(machine, pong.epoch());
            case Response.Absent absent -> {
                checkReportedEpoch(machine, absent.epoch());
                checkUnservedRead(machine, request, response);
            }
            case Response.Failure failure -> {
                cluster.environment.countPath("node.refusal." + failure.code());
                checkUnservedRead(machine, request, response);
            }
            case Response.FreshEpoch fresh -> checkFreshEpoch(machine, fresh.epoch(), receiveNanos);
            default -> {}
        }
    }

    private void checkWrite(StorageMachine machine, Digest digest, long epoch, long receiveNanos) {
        Map.Entry<Long, Long> nextAdoption =
                adoptionNanos.getOrDefault(machine, new TreeMap<>()).higherEntry(epoch);
        Invariant.FENCE.require(
                nextAdoption == null || nextAdoption.getValue() >= receiveNanos,
                () -> "%s accepted a write of epoch=%d after it had left that epoch".formatted(machine, epoch));
        Predicate<Endpoint> hasAnswered =
                member -> probeNanos.getOrDefault(new Link(machine.getName(), member.name()), -1L) >= receiveNanos;
        Invariant.MAJORITY_CHECK.require(
                cluster.log.listMembershipsSince(receiveNanos).stream()
                        .anyMatch(membership -> membership.isMajority(hasAnswered)),
                () -> "%s acknowledged a write with answers only from %s"
                        .formatted(
                                machine,
                                cluster.log.listEndpoints().stream()
                                        .filter(hasAnswered)
                                        .toList()));
        checkAcknowledgment(machine, digest, epoch, receiveNanos);
    }

    private void checkHoldings(StorageMachine machine, BlobRequest.CheckDigests request, Response.Holdings response) {
        checkReportedEpoch(machine, response.epoch());
        for (int index = 0; index < request.digests().size(); index++) {
            if (response.holdings().get(index) == Holding.ACKNOWLEDGED) {
                checkAcknowledgment(machine, request.digests().get(index), response.epoch(), Long.MAX_VALUE);
            }
        }
    }

    private void checkAcknowledgment(StorageMachine machine, Digest digest, long epoch, long receiveNanos) {
        ClusterMap map = cluster.log.getMapAt(epoch);
        int partition = map.getPartition(digest);
        NodeInfo node = map.findNode(machine.getName());
        Invariant.SAVED_ON_QUORUM.require(
                node != null
                        && node.isLive()
                        && map.getAssignment(partition).current().contains(node.id()),
                () -> "%s acknowledged %s, and is no live member in epoch=%d".formatted(machine, digest, epoch));
        Invariant.SAVED_ON_QUORUM.require(
                machine.holdsCopy(digest)
                        || releaseNanos.getOrDefault(new Release(machine, partition), -1L) >= receiveNanos,
                () -> "%s acknowledged %s without a durable copy".formatted(machine, digest));
        savedBlobs.recordAcknowledgment(machine, digest, epoch);
    }

    /** A node serves the copies that it holds in any state, also when it is cut off or not registered. */
    private void checkUnservedRead(StorageMachine machine, Request request, Response response) {
        if (request instanceof BlobRequest.ReadInline || request instanceof BlobRequest.Read) {
            Invariant.READABLE.require(
                    machine.hasFlippedBits() || !machine.holdsCopy(getDigest(request)),
                    () -> "%s holds %s, and answered %s".formatted(machine, getDigest(request), response));
        }
    }

    private void checkFreshEpoch(StorageMachine machine, long epoch, long receiveNanos) {
        cluster.environment.countPath("node.fresh_epoch_read");
        Invariant.ORDERED_HISTORY.require(
                epoch == cluster.getMap().epoch() || cluster.log.getCommitNanos(epoch + 1) >= receiveNanos,
                () -> "%s called epoch=%d fresh, after the next one was committed".formatted(machine, epoch));
    }

    private void checkReportedEpoch(StorageMachine machine, long epoch) {
        long highestEpoch = reportedEpochs.merge(machine, epoch, Math::max);
        Invariant.ORDERED_HISTORY.require(
                epoch == 0 || epoch == highestEpoch,
                () -> "%s reported epoch=%d after epoch=%d".formatted(machine, epoch, highestEpoch));
    }

    private static Digest getDigest(Request request) {
        return switch (request) {
            case BlobRequest.Put put -> put.digest();
            case BlobRequest.Commit commit -> commit.digest();
            case BlobRequest.Read read -> read.digest();
            case BlobRequest.ReadInline read -> read.digest();
            default -> throw new IllegalArgumentException("request=%s has no digest".formatted(request));
        };
    }
}
