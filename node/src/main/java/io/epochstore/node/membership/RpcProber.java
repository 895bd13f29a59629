package io.epochstore.node.membership;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest.ProbeMajority;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.ProbeAck;
import io.epochstore.core.probe.ProbeMessage.LogProgress;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.ProbedMembers.Member;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Sends probes over the connections to the members, whose answers also have the membership and the keys for datagram probes.
 * Each member has at most one in flight, so a silent member costs nothing. A probe goes to a bare majority, in rotation, and to
 * the other members only if that has not answered within the spacing.
 */
final class RpcProber {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final ProbedMembers members;
    private final ProbeListener listener;
    private final BooleanSupplier isMajorityUnreachable;
    private final SpacedTask sendTask;
    private long requiredSequence;
    private long spacingNanos;
    private int nextMemberIndex;

    RpcProber(
            NodeContext context,
            LedgerDirectory directory,
            ProbedMembers members,
            ProbeListener listener,
            BooleanSupplier isMajorityUnreachable) {
        this.context = context;
        this.directory = directory;
        this.members = members;
        this.listener = listener;
        this.isMajorityUnreachable = isMajorityUnreachable;
        sendTask = new SpacedTask(context.loop(), this::sendProbes);
    }

    /** Sends probes until a majority has answered one with at least {@code sequence}. */
    void requestProbe(long sequence) {
        requiredSequence = Math.max(requiredSequence, sequence);
        sendTask.requestRun();
    }

    /** Whether so many members have left a probe unanswered for a while that the others are no majority. */
    boolean isMajoritySilent() {
        long nowNanos = context.loop().readNanos();
        return !directory.getMembership().voters().isEmpty()
                && !directory.getMembership().isMajority(endpoint -> {
                    Member member = members.getMember(endpoint);
                    return !member.isUnanswered || nowNanos - member.firstUnansweredNanos < SILENCE_NANOS;
                });
    }

    private void sendProbes() {
        if (members.isMajority(member -> member.rpcAckedSequence >= requiredSequence)) {
            return;
        }
        boolean shouldProbeAll = isMajorityUnreachable.getAsBoolean();
        List<Endpoint> endpoints = shouldProbeAll ? directory.listCandidates() : directory.listMembers();
        long sequence = 0;
        nextMemberIndex++;
        for (int offset = 0; offset < endpoints.size(); offset++) {
            Endpoint endpoint = endpoints.get(Math.floorMod(nextMemberIndex + offset, endpoints.size()));
            Member member = members.getMember(endpoint);
            if (member.isBusy || member.rpcSentSequence >= requiredSequence) {
                continue;
            }
            if (sequence == 0) {
                sequence = listener.startProbe();
                sendTask.deferNextRun(spacingNanos);
            } else if (!shouldProbeAll && isSentToMajority(sequence)) {
                // Asks the other members if these have not answered by then.
                context.loop().execute(sendTask::requestRun);
                return;
            }
            sendProbe(endpoint, member, sequence);
        }
    }

    private boolean isSentToMajority(long sequence) {
        return members.isMajority(member -> member.rpcSentSequence == sequence);
    }

    private void sendProbe(Endpoint endpoint, Member member, long sequence) {
        member.isBusy = true;
        member.rpcSentSequence = sequence;
        if (!member.isUnanswered) {
            member.isUnanswered = true;
            member.firstUnansweredNanos = context.loop().readNanos();
        }
        context.transport()
                .sendRequest(
                        endpoint,
                        Lane.INTERACTIVE,
                        new ProbeMajority(context.view().getNodeId()),
                        TIMEOUT_NANOS,
                        response -> handleResponse(endpoint, member, response));
    }

    private void handleResponse(Endpoint endpoint, Member member, Response response) {
        if (!(response instanceof ProbeAck ack)) {
            member.rpcSentSequence = 0;
            if (response instanceof Response.Failure failure && failure.code() == ErrorCode.UNAUTHORIZED) {
                member.setKey(null); // A node whose certificate is revoked must not continue through a relay.
            }
            context.loop().schedule(FAILURE_BACKOFF_NANOS, () -> {
                member.isBusy = false;
                sendTask.requestRun();
            });
            return;
        }
        member.isBusy = false;
        member.isUnanswered = false;
        member.membership = ack.membership();
        // Until it has caught up, a process may have an empty or old disk, and so may not be a voter at all.
        // Nor is the member of a replaced ledger, whose answers would also keep the node from looking for the recovered
        // one.
        boolean isVoter = ack.epoch() > 0
                && ack.memberName().equals(endpoint.name())
                && !context.view().isReplacedEpoch(ack.epoch());
        member.setKey(isVoter ? ack.key() : null);
        if (isVoter) {
            member.rpcAckedSequence = member.rpcSentSequence;
            var progress = new LogProgress(ack.epoch(), ack.appliedIndex(), ack.lastLogIndex());
            members.recordAnswer(endpoint, member.rpcSentSequence, progress, ack.minWriteEpoch());
        }
        spacingNanos = TimeUnit.MICROSECONDS.toNanos(ack.minSpacingMicros());
        if (!ack.membership().equals(directory.getMembership()) && members.updateMembership()) {
            listener.handleMembershipChange();
        }
        listener.handleAnswers();
        sendTask.requestRun();
    }
}
