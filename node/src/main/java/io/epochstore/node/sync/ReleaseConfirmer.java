package io.epochstore.node.sync;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.ConfirmHeld;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A current member's side of P10. It confirms a claim only if it holds it and has read an intact copy from its disk, since the holder
 * then deletes what may be the only other one, or if its cutoffs end the claim (R6). It fetches the copies that it lacks or that fail.
 * A verification or write within {@code verification_max_age} replaces the read.
 */
final class ReleaseConfirmer {
    /** After this time the answer is {@link Response.InProgress}. Paced work on large blobs outlasts any timeout. */
    static final long MAX_RESPONSE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** Work stops if the holder does not repeat its request within this time. */
    private static final long REPEAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int MAX_ACTIVE_CONFIRMATIONS = 128;

    /** The second round verifies what was fetched because it failed the first. */
    private static final int MAX_ROUNDS = 2;

    private final NodeContext context;
    private final LocalView view;
    private final BlobFetcher fetcher;
    private final CopyVerifier urgentVerifier;
    private final CopyVerifier backgroundVerifier;
    private final Map<ConfirmHeld, Confirmation> confirmations = new HashMap<>();

    ReleaseConfirmer(
            NodeContext context, BlobFetcher fetcher, CopyVerifier urgentVerifier, CopyVerifier backgroundVerifier) {
        this.context = context;
        this.view = context.view();
        this.fetcher = fetcher;
        this.urgentVerifier = urgentVerifier;
        this.backgroundVerifier = backgroundVerifier;
    }

    void handleConfirm(ConfirmHeld request, Consumer<Response> responder) {
        view.awaitEpoch(request.epoch(), () -> {
            Confirmation active = confirmations.get(request);
            if (active != null) {
                active.attachResponder(responder);
            } else if (!mayConfirm(request)) {
                responder.accept(view.createFailure(
                        ErrorCode.NOT_REPLICA, "not a current member of partition=" + request.partition()));
            } else if (!isPageOfPartition(request)) {
                responder.accept(view.createFailure(
                        ErrorCode.INVALID_REQUEST,
                        "expected at most %d entries, all of partition=%d and of a valid size"
                                .formatted(ConfirmHeld.MAX_ENTRIES, request.partition())));
            } else if (confirmations.size() >= MAX_ACTIVE_CONFIRMATIONS) {
                responder.accept(view.createFailure(
                        ErrorCode.OVERLOADED, MAX_ACTIVE_CONFIRMATIONS + " confirmations are in progress"));
            } else {
                var confirmation = new Confirmation(request);
                confirmations.put(request, confirmation);
                confirmation.attachResponder(responder);
                confirmation.startRound(request.entries());
            }
        });
    }

    private boolean isPageOfPartition(ConfirmHeld request) {
        return request.entries().size() <= ConfirmHeld.MAX_ENTRIES
                && request.entries().stream().allMatch(entry -> fetcher.isValidEntry(request.partition(), entry));
    }

    private boolean mayConfirm(ConfirmHeld request) {
        return view.isAtLeast(request.epoch())
                && request.partition() >= 0
                && request.partition() < view.getMap().getPartitionCount()
                && view.isCurrentMember(request.partition());
    }

    /** The work for one request, which its repetitions share. */
    private final class Confirmation {
        private final ConfirmHeld request;
        private final List<Consumer<Response>> responders = new ArrayList<>(1);
        private EventLoop.@Nullable Timer responseTimer;
        private long lastResponseNanos;
        private int roundCount;

        Confirmation(ConfirmHeld request) {
            this.request = request;
        }

        void attachResponder(Consumer<Response> responder) {
            responders.add(responder);
            if (responseTimer == null) {
                responseTimer = context.loop()
                        .schedule(MAX_RESPONSE_DELAY_NANOS, () -> sendResponse(new Response.InProgress()));
            }
        }

        void startRound(List<LogPage.Entry> entries) {
            List<LogPage.Entry> unverified = entries.stream()
                    .filter(entry -> !context.store().hasEnded(entry.digest(), entry.claim()))
                    .toList();
            if (unverified.isEmpty() || roundCount++ == MAX_ROUNDS || isCancelled()) {
                finish(unverified.isEmpty());
                return;
            }
            ClusterMap map = view.getMap();
            Endpoint retiredEndpoint = request.retiredEndpoint();
            BlobSource holder = retiredEndpoint == null
                    ? BlobSource.findNode(map, request.holderId())
                    : new BlobSource(BlobSource.RETIRED_NODE_ID, retiredEndpoint);
            boolean isRepair = !map.getAssignment(request.partition())
                    .isFullHolder(view.getSelf().id());
            fetcher.fetchBlobs(
                    request.partition(),
                    fetcher.listLacking(unverified),
                    holder,
                    isRepair ? TransferKind.BACKFILL : TransferKind.TAIL,
                    () -> verifyCopies(unverified));
        }

        private void verifyCopies(List<LogPage.Entry> entries) {
            if (fetcher.listLacking(entries).isEmpty()) {
                long maxAgeNanos = view.getMap().getVerificationMaxAgeNanos();
                List<LogPage.Entry> unverified = entries.stream()
                        .filter(entry -> !context.store().isVerifiedWithin(entry.digest(), maxAgeNanos))
                        .toList();
                CopyVerifier verifier = request.isUrgent() ? urgentVerifier : backgroundVerifier;
                verifier.verifyCopies(unverified, this::isCancelled, this::startRound);
            } else {
                finish(false);
            }
        }

        private boolean isCancelled() {
            return !mayConfirm(request)
                    || (responders.isEmpty() && context.loop().readNanos() - lastResponseNanos > REPEAT_TIMEOUT_NANOS);
        }

        private void finish(boolean isVerified) {
            confirmations.remove(request);
            // A read may have found damage in a copy since its verification.
            boolean isHeld =
                    isVerified && fetcher.listLacking(request.entries()).isEmpty();
            sendResponse(
                    isHeld && mayConfirm(request)
                            ? Response.DONE
                            : view.createFailure(
                                    ErrorCode.UNAVAILABLE,
                                    "could not fetch and verify every blob of partition=" + request.partition()));
        }

        private void sendResponse(Response response) {
            if (responseTimer != null) {
                responseTimer.cancel();
                responseTimer = null;
            }
            lastResponseNanos = context.loop().readNanos();
            responders.forEach(responder -> responder.accept(response));
            responders.clear();
        }
    }
}
