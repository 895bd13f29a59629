package io.epochstore.node.membership;

import io.epochstore.core.probe.ProbeMessage;
import io.epochstore.core.probe.ProbeMessage.Batch;
import io.epochstore.core.probe.ProbeMessage.BatchAnswer;
import io.epochstore.core.probe.ProbeMessage.MajorityAnswer;
import io.epochstore.core.probe.ProbeMessage.MemberAnswer;
import io.epochstore.core.probe.ProbeMessage.Probe;
import io.epochstore.core.probe.ProbeMessage.Proof;
import io.epochstore.core.runtime.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Sends the datagram probes of this node and its peers to the ledger's members in batches, and returns to each node the answers
 * of a majority. Nothing here is trusted: each node verifies its answers.
 *
 * <p>A batch goes to a bare majority, in rotation, and after a timeout to the other members. For some seconds after a timeout,
 * batches go to one member more, so that a lost or late datagram costs no time. This node's writes wait for their disk too, and so
 * get that spare member only after a loss: on busy CPUs answers are often late, and more datagrams would make them later.
 */
final class ProbeRelay {
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long SPARE_MEMBER_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** How a relay reaches the other processes, and this node. */
    interface Link {
        RelayPlan getPlan();

        void sendToMember(Endpoint member, Batch batch);

        void sendToNode(int nodeId, ProbeMessage message);
    }

    private record PendingProbe(int nodeId, Map<Endpoint, MemberAnswer> answers) {}

    private record PendingBatch(
            Batch batch, Set<Endpoint> targets, Set<Endpoint> responders, Map<UUID, PendingProbe> probesByNonce) {}

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final Link link;
    private final SpacedTask sendTask;
    private final PendingProbes<Long, PendingBatch> batches;
    private final List<Probe> queuedProbes = new ArrayList<>();

    /** The members that have not answered since a timeout, with the batch that they missed. They get batches, but are not counted on. */
    private final Map<Endpoint, Long> silentMembers = new HashMap<>();

    private long lastBatchId;
    private long timeoutSpareEndNanos;
    private long lossSpareEndNanos;
    private boolean hasUrgentProbe;

    ProbeRelay(NodeContext context, LedgerDirectory directory, Link link) {
        this.context = context;
        this.directory = directory;
        this.link = link;
        sendTask = new SpacedTask(context.loop(), this::sendBatch);
        batches = new PendingProbes<>(context.loop(), MIN_TIMEOUT_NANOS, this::handleTimeout);
        timeoutSpareEndNanos = context.loop().readNanos();
        lossSpareEndNanos = timeoutSpareEndNanos;
    }

    /** Only a probe of this node that no read waits for is not urgent. */
    void handleProbe(Probe probe, boolean isUrgent) {
        hasUrgentProbe |= isUrgent;
        queuedProbes.add(probe);
        if (queuedProbes.size() == ProbeMessage.MAX_BATCH_PROBE_COUNT) {
            sendBatch();
        } else {
            sendTask.requestRun();
        }
    }

    void handleAnswer(BatchAnswer answer) {
        Endpoint member = directory.findMember(answer.memberIndex());
        if (member == null) {
            return;
        }
        Long missedBatchId = silentMembers.remove(member);
        if (missedBatchId != null && answer.batchId() > missedBatchId) {
            lossSpareEndNanos = context.loop().readNanos() + SPARE_MEMBER_NANOS;
        }
        PendingBatch pending = batches.findRequest(answer.batchId());
        if (pending == null) {
            return;
        }
        pending.responders.add(member);
        for (Proof proof : answer.proofs()) {
            PendingProbe probe = pending.probesByNonce.get(proof.nonce());
            if (probe != null) {
                var memberAnswer = new MemberAnswer(answer.memberIndex(), answer.progress(), proof);
                probe.answers.put(member, memberAnswer);
                boolean isComplete = directory.getMembership().isMajority(probe.answers::containsKey);
                if (isComplete) {
                    pending.probesByNonce.remove(proof.nonce());
                }
                if (probe.nodeId == context.view().getNodeId()) {
                    // It may complete a majority with the answers to this node's earlier probes.
                    link.sendToNode(probe.nodeId, new MajorityAnswer(List.of(memberAnswer)));
                } else if (isComplete) {
                    link.sendToNode(probe.nodeId, new MajorityAnswer(List.copyOf(probe.answers.values())));
                }
            }
        }
        if (pending.probesByNonce.isEmpty()) {
            batches.completeRequest(answer.batchId());
        }
    }

    private void sendBatch() {
        if (queuedProbes.isEmpty()) {
            return;
        }
        var batch = new Batch(context.view().getNodeId(), ++lastBatchId, List.copyOf(queuedProbes));
        queuedProbes.clear();
        var pending = new PendingBatch(batch, selectTargets(), new HashSet<>(), new HashMap<>());
        hasUrgentProbe = false;
        for (Probe probe : batch.probes()) {
            pending.probesByNonce.put(probe.nonce(), new PendingProbe(probe.nodeId(), new LinkedHashMap<>()));
        }
        batches.addRequest(batch.batchId(), pending);
        sendTask.deferNextRun(link.getPlan().spacingNanos());
        pending.targets.forEach(member -> link.sendToMember(member, batch));
    }

    private Set<Endpoint> selectTargets() {
        List<Endpoint> members = directory.listMembers();
        Set<Endpoint> targets = new LinkedHashSet<>();
        long nowNanos = context.loop().readNanos();
        int spareCount =
                nowNanos - lossSpareEndNanos < 0 || (hasUrgentProbe && nowNanos - timeoutSpareEndNanos < 0) ? 1 : 0;
        for (int offset = 0; offset < members.size(); offset++) {
            boolean hasMajority = directory
                    .getMembership()
                    .isMajority(member -> targets.contains(member) && !silentMembers.containsKey(member));
            if (hasMajority && spareCount-- == 0) {
                break;
            }
            targets.add(members.get(Math.floorMod(lastBatchId + offset, members.size())));
        }
        return targets;
    }

    private void handleTimeout(PendingBatch pending) {
        timeoutSpareEndNanos = context.loop().readNanos() + SPARE_MEMBER_NANOS;
        silentMembers.keySet().retainAll(directory.listMembers());
        for (Endpoint member : directory.listMembers()) {
            if (!pending.targets.contains(member)) {
                link.sendToMember(member, pending.batch);
            } else if (!pending.responders.contains(member)) {
                silentMembers.putIfAbsent(member, pending.batch.batchId());
            }
        }
    }
}
