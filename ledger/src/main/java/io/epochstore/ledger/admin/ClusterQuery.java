package io.epochstore.ledger.admin;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.Freshness;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.core.runtime.Lane;
import io.epochstore.http.Json;
import io.epochstore.ledger.coordinator.LedgerAdmin;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Answers {@code GET /v1/cluster}. Its counts come from heartbeats, so a member that lacks some answers with the view of a member
 * that has more. Thread-safe; its methods block.
 */
final class ClusterQuery {
    record Answer(ClusterStatus status, Freshness freshness) {}

    /** One member's status, and {@link LedgerAdmin#countUnheardNodes}. */
    record View(ClusterStatus status, int unheardNodeCount) {
        private boolean lacksBlobCount() {
            return status.blobCount() == null;
        }
    }

    private static final Comparator<View> MOST_COMPLETE_FIRST =
            Comparator.comparingInt(View::unheardNodeCount).thenComparing(View::lacksBlobCount);

    private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(1);

    private final AdminContext context;

    ClusterQuery(AdminContext context) {
        this.context = context;
    }

    /** {@code freshness} is that of this member's replicated state. */
    Answer describeCluster(Freshness freshness) throws IOException, InterruptedException {
        boolean isStale = freshness.stale() || !context.awaitReports();
        List<MemberStatus> members = context.member().collectStatuses();
        List<HealthCheck> memberChecks = LedgerReport.collectChecks(
                context, members, CredentialReport.collectReport(context, members), freshness.stale());
        View view = createOwnView();
        if (!freshness.stale() && (view.unheardNodeCount > 0 || view.lacksBlobCount())) {
            View otherView = collectOtherViews(members).min(MOST_COMPLETE_FIRST).orElse(view);
            if (MOST_COMPLETE_FIRST.compare(otherView, view) < 0 && awaitEpoch(otherView)) {
                view = new View(addSilenceCheck(otherView.status, view.status), otherView.unheardNodeCount);
                isStale = false;
            }
        }
        return new Answer(view.status.withAddedChecks(memberChecks), new Freshness(isStale));
    }

    /** Returns a view that includes every change committed before this call, or throws {@link IOException}. */
    byte[] encodeOwnView() throws IOException {
        try {
            if (!context.member().awaitFreshState(VIEW_TIMEOUT) || !context.awaitReports()) {
                throw new IOException("this member lacks the newest state or the nodes' first reports");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the member is stopping");
        }
        return Json.MAPPER.writeValueAsBytes(AdminJson.createDocument(createOwnView()));
    }

    private View createOwnView() throws IOException {
        return context.askCoordinator((ledger, callback) -> {
            int unheardNodeCount = ledger.countUnheardNodes();
            ledger.describeCluster(status -> callback.accept(new View(status, unheardNodeCount)));
        });
    }

    /** Omits a member that fails. */
    private Stream<View> collectOtherViews(List<MemberStatus> members) {
        var self = context.member().getStatus().voter();
        List<CompletableFuture<Stream<View>>> calls = members.stream()
                .filter(member -> member.isCaughtUp() && !member.voter().equals(self))
                .map(member -> context.client()
                        .startCall(
                                member.voter().address(),
                                Lane.INTERACTIVE,
                                new MemberRequest.DescribeCluster(),
                                MemberReply.Payload.class,
                                VIEW_TIMEOUT)
                        .thenApply(reply ->
                                Stream.of(AdminJson.parseDocument(Json.MAPPER.readTree(reply.bytes()), View.class)))
                        .exceptionally(_ -> Stream.empty()))
                .toList();
        return calls.stream().flatMap(CompletableFuture::join);
    }

    /** Returns whether this member has applied the epoch of {@code view}. Otherwise its next answer could show a lower one. */
    private boolean awaitEpoch(View view) throws IOException, InterruptedException {
        return context.readState().getEpoch() >= Objects.requireNonNullElse(view.status.epoch(), 0L)
                || context.member().awaitFreshState(VIEW_TIMEOUT);
    }

    /** Only {@code ownStatus} shows the broken links between this member and the nodes. */
    private static ClusterStatus addSilenceCheck(ClusterStatus status, ClusterStatus ownStatus) {
        return status.withAddedChecks(ownStatus.checks().stream()
                .filter(check ->
                        check.code().equals("NODE_SILENT") && !status.checks().contains(check))
                .toList());
    }
}
