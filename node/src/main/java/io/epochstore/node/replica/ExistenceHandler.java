package io.epochstore.node.replica;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Holdings;
import io.epochstore.node.membership.LeaseKeeper;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.MajorityCheck;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.index.CopyState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The replica's side of an existence check (P3, P6, R2, R3). */
public final class ExistenceHandler {
    private final NodeContext context;
    private final LeaseKeeper lease;
    private final MajorityCheck majorityCheck;
    private final ConfirmedCopies confirmedCopies;

    public ExistenceHandler(
            NodeContext context, LeaseKeeper lease, MajorityCheck majorityCheck, ConfirmedCopies confirmedCopies) {
        this.context = context;
        this.lease = lease;
        this.majorityCheck = majorityCheck;
        this.confirmedCopies = confirmedCopies;
    }

    public void start() {
        confirmedCopies.start();
    }

    public void handleCheckDigests(CheckDigests request, Consumer<Response> responder) {
        admitRequest(request.epoch(), request.digests(), responder, () -> {
            Namespace namespace = context.view().getNamespaces().findOpenById(request.namespaceId());
            if (request.isLookup()) {
                responder.accept(lookUpClaims(request));
            } else if (namespace == null) {
                responder.accept(context.view().createNamespaceFailure(request.epoch(), request.namespaceId()));
            } else if (namespace.hasFencedChecks() || request.shouldVerify()) {
                startCheck(request, namespace, responder);
            } else {
                responder.accept(createHoldings(request, _ -> true, false));
            }
        });
    }

    public void handleLocateBlobs(BlobRequest.LocateBlobs request, Consumer<Response> responder) {
        admitRequest(request.epoch(), request.digests(), responder, () -> {
            Holding miss = context.view().mayAnswerAbsent(request.epoch()) ? Holding.ABSENT : Holding.UNKNOWN;
            List<Holding> holdings = request.digests().stream()
                    .map(digest -> switch (context.store().getCopyState(digest)) {
                        case ABSENT -> miss;
                        case DURABLE -> Holding.HELD;
                        case PENDING, DAMAGED -> Holding.UNKNOWN;
                    })
                    .toList();
            List<Long> sizes = request.digests().stream()
                    .map(digest -> Math.max(0, context.store().getBlobSize(digest)))
                    .toList();
            responder.accept(new Response.CopyStates(holdings, sizes));
        });
    }

    private Response lookUpClaims(CheckDigests request) {
        LocalView view = context.view();
        Namespace namespace = view.getNamespaces().findById(request.namespaceId());
        if (namespace == null || namespace.isDeleted()) {
            return view.createNamespaceFailure(request.epoch(), request.namespaceId());
        }
        Holding miss = view.mayAnswerAbsent(request.epoch()) ? Holding.ABSENT : Holding.UNKNOWN;
        return new Holdings(
                view.getReportedEpoch(),
                request.digests().stream()
                        .map(digest -> describeOlderClaim(digest, namespace.id(), miss))
                        .toList());
    }

    private void admitRequest(long epoch, List<Digest> digests, Consumer<Response> responder, Runnable task) {
        if (digests.size() > Limits.MAX_MESSAGE_DIGESTS) {
            String message =
                    "digestCount=%d exceeds the limit of %d".formatted(digests.size(), Limits.MAX_MESSAGE_DIGESTS);
            responder.accept(context.view().createFailure(ErrorCode.TOO_LARGE, message));
        } else {
            context.view().awaitEpoch(epoch, task);
        }
    }

    /** Renews in the step that has checked the epoch, and so before any verification (R2). */
    private void startCheck(CheckDigests request, Namespace namespace, Consumer<Response> responder) {
        Claim openClaim = namespace.getOpenClaim();
        // The client discards an answer from before the request's epoch, or from another generation.
        boolean mayRenew = context.view().isAtLeast(request.epoch())
                && namespace.openGeneration() <= request.epoch()
                && !majorityCheck.isMajorityUnreachable();
        List<Digest> claimedDigests = new ArrayList<>();
        boolean hasRenewal = false;
        for (Digest digest : request.digests()) {
            Claim claim = context.store().findClaim(digest, namespace.id());
            if (claim == null) {
                continue;
            }
            claimedDigests.add(digest);
            if (!claim.covers(openClaim) && mayRenew && isLiveAssignedNode(digest)) {
                hasRenewal = true;
                context.store().appendClaim(digest, openClaim, _ -> {});
            }
        }
        Runnable collectEvidence = () -> verifyCopies(request, namespace.hasFencedChecks(), claimedDigests, responder);
        if (hasRenewal) {
            context.store().awaitWrites(collectEvidence);
        } else {
            collectEvidence.run();
        }
    }

    /**
     * A member of a previous set renews too, although it acknowledges nothing. The current members may lack both the blob and the space
     * for it, and the blob must not expire meanwhile.
     */
    private boolean isLiveAssignedNode(Digest digest) {
        LocalView view = context.view();
        ClusterMap map = view.getMap();
        return map.hasPlacement()
                && view.getSelf().isLive()
                && map.getAssignment(map.getPartition(digest))
                        .isAssignedTo(view.getSelf().id());
    }

    private void verifyCopies(
            CheckDigests request, boolean isFenced, List<Digest> claimedDigests, Consumer<Response> responder) {
        if (!request.shouldVerify()) {
            answerCheck(request, _ -> true, !claimedDigests.isEmpty(), responder);
            return;
        }
        boolean isLeaseOptional = request.isLeaseOptional() && !isFenced;
        ClusterMap map = context.view().findMap();
        BatchVerification.verifyCopies(
                context,
                claimedDigests,
                isLeaseOptional && !lease.hasLease()
                        ? BatchVerification.Scope.ALL_COPIES
                        : BatchVerification.Scope.SMALL_COPIES,
                map != null && request.acceptsEarlierVerification() ? map.getVerificationMaxAgeNanos() : 0,
                // A check that replaces an upload passes the majority check of a write (P9), since a lease outlasts a
                // freeze of the clocks.
                intactDigests -> answerCheck(
                        request,
                        intactDigests::contains,
                        !intactDigests.isEmpty() && !isLeaseOptional && lease.hasLease(),
                        responder));
    }

    private void answerCheck(
            CheckDigests request,
            Predicate<Digest> isEligible,
            boolean shouldCheckMajority,
            Consumer<Response> responder) {
        if (shouldCheckMajority) {
            majorityCheck.awaitMajority(
                    context.loop().readNanos(),
                    hasMajority -> responder.accept(createHoldings(request, isEligible, hasMajority)));
        } else {
            responder.accept(createHoldings(request, isEligible, false));
        }
    }

    /** Reads the epoch, the generation, the lease and all states in one step, whatever changed since the request arrived. */
    private Response createHoldings(CheckDigests request, Predicate<Digest> isEligible, boolean hasMajority) {
        LocalView view = context.view();
        Namespace namespace = view.getNamespaces().findOpenById(request.namespaceId());
        if (namespace == null) {
            return view.createNamespaceFailure(request.epoch(), request.namespaceId());
        }
        // A verified check replaces an upload. Without a lease, the node's loss may have been declared.
        boolean replacesUpload = request.shouldVerify() && !request.isLeaseOptional();
        boolean isInService = view.isAtLeast(request.epoch())
                && majorityCheck.getFence().findRefusal(view.getReportedEpoch()) == null
                && (hasMajority || !(replacesUpload || namespace.hasFencedChecks()))
                && (lease.hasLease() || !replacesUpload);
        Holding miss = view.mayAnswerAbsent(request.epoch()) ? Holding.ABSENT : Holding.UNKNOWN;
        Claim openClaim = namespace.getOpenClaim();
        List<Holding> holdings = new ArrayList<>(request.digests().size());
        for (Digest digest : request.digests()) {
            holdings.add(
                    switch (context.store().getClaimState(digest, openClaim)) {
                        case DURABLE ->
                            isInService && isEligible.test(digest) && mayAcknowledge(digest, openClaim)
                                    ? Holding.ACKNOWLEDGED
                                    : Holding.HELD;
                        case ABSENT -> openClaim.isDefault() ? miss : describeOlderClaim(digest, namespace.id(), miss);
                        case PENDING, DAMAGED -> Holding.UNKNOWN;
                    });
        }
        return new Holdings(view.getReportedEpoch(), holdings);
    }

    /** A claim of an older generation is no acknowledgment, but the blob is in the namespace. */
    private Holding describeOlderClaim(Digest digest, long namespaceId, Holding miss) {
        if (context.store().findClaim(digest, namespaceId) != null) {
            return context.store().getCopyState(digest) == CopyState.DURABLE ? Holding.HELD : Holding.UNKNOWN;
        }
        return context.store().hasPendingClaim(digest, namespaceId) ? Holding.UNKNOWN : miss;
    }

    private boolean mayAcknowledge(Digest digest, Claim claim) {
        return WriteHandler.isWritableReplica(context.view(), digest)
                // A copy that is declared lost may be discarded, unless a verification exempts it.
                && (context.view().getMap().lostDigests().isEmpty()
                        || !context.store().isDeclaredLost(digest))
                && (!claim.isDefault() || confirmedCopies.containsCopy(digest));
    }
}
