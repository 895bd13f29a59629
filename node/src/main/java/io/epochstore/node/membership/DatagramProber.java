package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.probe.ProbeMessage;
import io.epochstore.core.probe.ProbeMessage.Batch;
import io.epochstore.core.probe.ProbeMessage.BatchAnswer;
import io.epochstore.core.probe.ProbeMessage.MajorityAnswer;
import io.epochstore.core.probe.ProbeMessage.MemberAnswer;
import io.epochstore.core.probe.ProbeMessage.Probe;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.membership.ProbedMembers.Member;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's probes as datagrams, several at a time, through a {@link ProbeRelay}: its own, or that of a peer. After a
 * timeout it uses another relay, which is also how a node that reaches only its peers continues to write.
 *
 * <p>A probe costs several datagrams and wake-ups, so probes are as far apart as delays no one much. See {@link #deferProbes}.
 */
final class DatagramProber implements ProbeRelay.Link {
    private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Leaves the relay time for its spacing and its own timeout. */
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final long FAILOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After as many relays have failed in a row, a firewall may be dropping the datagrams. */
    private static final int MAX_FAILURE_COUNT = 4;

    private static final long FAILED_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Bounds the effect of a stalled disk on the checks that wait for no disk. */
    private static final long MAX_DISK_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final int DISK_WAIT_SAMPLE_COUNT = 16;
    private static final int NO_RELAY = -1;

    private record SentProbe(Probe probe, long sequence, int relayId) {}

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final ProbedMembers members;
    private final ProbeSocket socket;
    private final ProbeListener listener;
    private final ProbeRelay relay;
    private final SpacedTask writeTask;
    private final SpacedTask readTask;
    private final PendingProbes<UUID, SentProbe> probes;
    private @Nullable RelayPlan plan;
    private long requiredSequence;
    private long readSequence;
    private long sentSequence;
    private long meanDiskWaitNanos;

    /** When the probes so far are within this node's share of {@code majority_probe_rate}. */
    private long budgetEndNanos;

    /** The timeout of a probe up to this one tells nothing about the present relay. */
    private long resolvedSequence;

    private int failureCount;

    /** Stays after the failover has ended, so that the next one begins with a relay that has worked. */
    private int failoverRelayId = NO_RELAY;

    private long failoverEndNanos;

    DatagramProber(
            NodeContext context,
            LedgerDirectory directory,
            ProbedMembers members,
            ProbeSocket socket,
            ProbeListener listener) {
        this.context = context;
        this.directory = directory;
        this.members = members;
        this.socket = socket;
        this.listener = listener;
        relay = new ProbeRelay(context, directory, this);
        writeTask = new SpacedTask(context.loop(), this::sendProbe);
        readTask = new SpacedTask(context.loop(), this::sendProbe);
        budgetEndNanos = context.loop().readNanos();
        probes = new PendingProbes<>(context.loop(), MIN_TIMEOUT_NANOS, this::handleTimeout);
        failoverEndNanos = context.loop().readNanos();
        context.view().addListener(_ -> discardPlan());
        socket.setProbeReceiver(this::handleMessage);
    }

    /** Whether a probe can be expected to get the answers of a majority. */
    boolean isWorking() {
        return failureCount < MAX_FAILURE_COUNT && canProbe();
    }

    /** Sends a probe soon, unless one with at least {@code sequence} is on its way. */
    void requestProbe(long sequence, boolean isForRead) {
        requiredSequence = Math.max(requiredSequence, sequence);
        readSequence = isForRead ? requiredSequence : readSequence;
        (isForRead ? readTask : writeTask).requestRun();
    }

    long getSentSequence() {
        return sentSequence;
    }

    void recordDiskWait(long waitNanos) {
        meanDiskWaitNanos += (Math.min(waitNanos, MAX_DISK_WAIT_NANOS) - meanDiskWaitNanos) / DISK_WAIT_SAMPLE_COUNT;
    }

    void discardPlan() {
        plan = null;
    }

    @Override
    public RelayPlan getPlan() {
        if (plan == null) {
            plan = RelayPlan.computePlan(
                    context.view().getMap(),
                    context.view().getNodeId(),
                    directory.listMembers().size());
        }
        return plan;
    }

    @Override
    public void sendToMember(Endpoint member, Batch batch) {
        socket.sendMessage(member, batch, context.view().getMap().clusterVersion());
    }

    @Override
    public void sendToNode(int nodeId, ProbeMessage message) {
        if (nodeId == context.view().getNodeId()) {
            handleMessage(message);
            return;
        }
        ClusterMap map = context.view().getMap();
        NodeInfo node = map.findNode(nodeId);
        if (node != null) {
            socket.sendMessage(node.endpoint(), message, map.clusterVersion());
        }
    }

    private boolean canProbe() {
        return context.view().isRegistered() && members.isMajority(member -> member.signer != null);
    }

    private void sendProbe() {
        if (sentSequence >= requiredSequence || !canProbe()) {
            return;
        }
        boolean isForRead = readSequence > sentSequence;
        sentSequence = listener.startProbe();
        RandomGenerator random = context.loop().getSecureRandom();
        var probe = new Probe(context.view().getNodeId(), new UUID(random.nextLong(), random.nextLong()));
        int relayId = selectRelayId();
        probes.addRequest(probe.nonce(), new SentProbe(probe, sentSequence, relayId));
        deferProbes();
        if (relayId == probe.nodeId()) {
            relay.handleProbe(probe, isForRead);
        } else {
            sendToNode(relayId, probe);
        }
    }

    /**
     * The spacing grows with the round trip, so that queues at the members or in this node lower the rate. A write's probe need not return
     * before the fsync, which takes about two thirds of a write's mean wait for the disk. A read waits for nothing else, and so may be one probe
     * ahead of the budget.
     */
    private void deferProbes() {
        long nowNanos = context.loop().readNanos();
        long minNanos = failureCount < MAX_FAILURE_COUNT ? SPACING_NANOS : FAILED_SPACING_NANOS;
        long roundTripNanos = probes.getMeanRoundTripNanos();
        long debtNanos = Math.max(0, budgetEndNanos - nowNanos);
        long budgetNanos = debtNanos + getPlan().probeSpacingNanos();
        budgetEndNanos = nowNanos + budgetNanos;
        long freeNanos = Math.max(roundTripNanos / 2, meanDiskWaitNanos * 2 / 3 - roundTripNanos);
        writeTask.deferNextRun(Math.max(minNanos, Math.max(budgetNanos, freeNanos)));
        readTask.deferNextRun(Math.max(minNanos, Math.max(debtNanos, roundTripNanos / 4)));
    }

    private int selectRelayId() {
        return context.loop().readNanos() - failoverEndNanos < 0
                ? failoverRelayId
                : getPlan().ownRelayId();
    }

    private void handleMessage(ProbeMessage message) {
        if (context.view().findMap() == null) {
            return;
        }
        switch (message) {
            case Probe probe -> relay.handleProbe(probe, true);
            case BatchAnswer answer -> relay.handleAnswer(answer);
            case MajorityAnswer(List<MemberAnswer> answers) -> {
                answers.forEach(this::verifyAnswer);
                listener.handleAnswers();
            }
            case Batch _ -> {}
        }
    }

    private void verifyAnswer(MemberAnswer answer) {
        SentProbe sent = probes.findRequest(answer.proof().nonce());
        Endpoint endpoint = directory.findMember(answer.memberIndex());
        if (sent == null || endpoint == null) {
            return;
        }
        Member member = members.getMember(endpoint);
        if (member.signer == null || !member.signer.isAuthentic(sent.probe, answer.progress(), answer.proof())) {
            return;
        }
        members.recordAnswer(
                endpoint, sent.sequence, answer.progress(), answer.proof().minWriteEpoch());
        member.datagramSequence = Math.max(member.datagramSequence, sent.sequence);
        if (members.isMajority(probed -> probed.datagramSequence >= sent.sequence)) {
            completeProbe(sent);
        }
    }

    private void completeProbe(SentProbe sent) {
        probes.completeRequest(sent.probe.nonce());
        resolvedSequence = Math.max(resolvedSequence, sent.sequence);
        failureCount = 0;
        if (sent.relayId == getPlan().ownRelayId()) {
            failoverEndNanos = context.loop().readNanos();
        }
    }

    private void handleTimeout(SentProbe sent) {
        if (sent.sequence <= resolvedSequence) {
            return;
        }
        resolvedSequence = sentSequence;
        failureCount = Math.min(failureCount + 1, MAX_FAILURE_COUNT);
        if (failoverRelayId == NO_RELAY || failoverRelayId == sent.relayId || !isCandidate(failoverRelayId)) {
            failoverRelayId = drawFailoverRelayId(sent.relayId);
        }
        failoverEndNanos = context.loop().readNanos() + FAILOVER_NANOS;
        listener.handleDatagramTimeout();
    }

    /** Prefers the planned relays, which keeps the members' rate. They may all be cut off too, so a repeated failure tries any node. */
    private int drawFailoverRelayId(int failedRelayId) {
        Stream<Integer> nodeIds = failureCount == 1
                ? getPlan().relayIds().stream()
                : context.view().getMap().nodes().stream().map(NodeInfo::id);
        List<Integer> candidateIds = nodeIds.filter(nodeId -> nodeId != failedRelayId && isCandidate(nodeId))
                .toList();
        return candidateIds.isEmpty()
                ? failedRelayId
                : candidateIds.get(context.loop().getRandom().nextInt(candidateIds.size()));
    }

    private boolean isCandidate(int nodeId) {
        NodeInfo node = context.view().getMap().findNode(nodeId);
        return node != null && RelayPlan.canRelay(node) && !context.suspicion().isSuspected(nodeId);
    }
}
