package io.epochstore.ledger.coordinator;

import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.state.MassFailure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this member's view of the storage nodes with those of the other members. Only the leader's heartbeats lead to
 * decisions, so a leader that is in contact with fewer nodes than a follower steps down.
 */
final class MemberViews {
    static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Logger LOG = LoggerFactory.getLogger(MemberViews.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MIN_CONTACT_PERCENT = 75;
    private static final long ISOLATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Long, since an overloaded leader misses more heartbeats than its followers, and so would its successor. */
    private static final long DEFICIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final Transport transport;
    private final LocalLedger ledger;
    private final AbsenceTimers absences;
    private final Map<Endpoint, Integer> contactCountsByMember = new HashMap<>();
    private final Set<Endpoint> pendingMembers = new HashSet<>();
    private final ConditionTimer isolation = new ConditionTimer();
    private final ConditionTimer deficit = new ConditionTimer();
    private int contactCount;

    MemberViews(EventLoop loop, Transport transport, LocalLedger ledger, AbsenceTimers absences) {
        this.loop = loop;
        this.transport = transport;
        this.ledger = ledger;
        this.absences = absences;
    }

    void pollMembers() {
        LogStatus status = ledger.getStatus();
        List<Endpoint> members = status.membership().listMembers();
        contactCountsByMember.keySet().retainAll(members);
        for (Endpoint member : members) {
            if (!member.name().equals(status.memberName()) && pendingMembers.add(member)) {
                transport.sendRequest(
                        member,
                        Lane.INTERACTIVE,
                        new LedgerRequest.GetMemberView(),
                        TIMEOUT_NANOS,
                        response -> recordResponse(member, response));
            }
        }
    }

    private void recordResponse(Endpoint member, Response response) {
        pendingMembers.remove(member);
        if (response instanceof Response.MemberView view) {
            contactCountsByMember.put(member, view.contactCount());
            absences.mergeAbsences(view.absences(), view.epoch());
        } else {
            contactCountsByMember.remove(member);
        }
    }

    Response.MemberView createView() {
        LogStatus status = ledger.getStatus();
        boolean canLead = status.isCaughtUp() && status.leaderName() != null;
        return new Response.MemberView(
                ledger.getReportedEpoch(status), canLead ? contactCount : 0, absences.listAbsences());
    }

    /** Counts the nodes in contact with this member, and ends its leadership if they have been too few for too long. */
    void checkContact(PeerEvidence peers) {
        contactCount = (int) ledger.getMap().nodes().stream()
                .filter(node -> MassFailure.isInService(node)
                        && peers.getObservation(node.id()).isServing())
                .count();
        long nowNanos = loop.readNanos();
        boolean hasDeficit = ledger.isLeader() && contactCount < getMaxContactCount();
        boolean isIsolationOverdue =
                isolation.hasHeldFor(hasDeficit && isIsolated(), ISOLATION_TIMEOUT_NANOS, nowNanos);
        if (deficit.hasHeldFor(hasDeficit, DEFICIT_TIMEOUT_NANOS, nowNanos) || isIsolationOverdue) {
            LOG.warn(
                    "stepping down: this member is in contact with {} storage nodes, and another member with {}",
                    contactCount,
                    getMaxContactCount());
            isolation.resetTimer();
            deficit.resetTimer();
            ledger.yieldLeadership();
        }
    }

    /** Whether another member is in contact with far more nodes, so that their silence is probably this member's fault. */
    boolean isIsolated() {
        return 100L * contactCount < (long) MIN_CONTACT_PERCENT * getMaxContactCount();
    }

    private int getMaxContactCount() {
        return contactCountsByMember.values().stream().max(Integer::compare).orElse(0);
    }
}
