package io.epochstore.node.cache;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.epochstore.client.GetResult;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.cache.OutputReferences.Blob;
import io.epochstore.node.cache.OutputReferences.Listing;
import io.epochstore.node.service.BlobService;
import io.epochstore.reapi.BoundedParser;
import io.epochstore.reapi.proto.ActionResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Decides whether every blob to which an action result refers is saved, also those inside its output directories. */
final class OutputCheck {
    /** A larger result or listing is parsed on a bulk loop, if the caller can move. */
    static final int MAX_SMALL_MESSAGE_BYTES = 256 << 10;

    private static final int MAX_CONCURRENT_READ_COUNT = 16;

    /** Bounds the memory of one listing, beyond what the budget allows. */
    private static final long MAX_LISTING_BYTES = 64 << 20;

    private final EventLoop loop;
    private final BlobService blobs;
    private final OutputVerifier verifier;
    private final OutputVerifier.Scope scope;
    private final long deadlineNanos;
    private final ActionCache.Caller caller;
    private final MemoryAccount account;
    private final Consumer<Boolean> callback;
    private final List<Blob> outputs = new ArrayList<>();
    private final Set<Listing> knownListings = new HashSet<>();
    private final Deque<Listing> unreadListings = new ArrayDeque<>();
    private int pendingReadCount;
    private boolean hasFailed;
    private BooleanSupplier isVerificationExpired = () -> true;

    /** Creates a check that reserves its memory in {@code account}, which the caller closes after {@code callback}. */
    OutputCheck(
            EventLoop loop,
            BlobService blobs,
            OutputVerifier verifier,
            OutputVerifier.Scope scope,
            ActionCache.Caller caller,
            MemoryAccount account,
            Consumer<Boolean> callback) {
        this.loop = loop;
        this.blobs = blobs;
        this.verifier = verifier;
        this.scope = scope;
        this.caller = caller;
        deadlineNanos = loop.readNanos() + ActionCache.CHECK_TIMEOUT_NANOS;
        this.account = account;
        this.callback = callback;
    }

    /** Returns the memory of a parsed message, and of the digests that a check collects from it, which take about half as much. */
    static long estimateMemoryBytes(Message prototype, byte[] encoded) throws InvalidProtocolBufferException {
        return BoundedParser.estimateMemoryBytes(prototype, encoded) * 3 / 2;
    }

    void start(ActionResult result) {
        addReferences(OutputReferences.fromResult(result));
    }

    /** Whether the check may continue beyond {@link ActionCache#CHECK_TIMEOUT_NANOS}. */
    boolean isDeadlineExtended() {
        return !isVerificationExpired.getAsBoolean();
    }

    private void addReferences(Optional<OutputReferences> references) {
        hasFailed |= references.isEmpty();
        references.ifPresent(found -> {
            outputs.addAll(found.blobs());
            found.listings().stream().filter(knownListings::add).forEach(unreadListings::add);
        });
        while (!hasFailed && pendingReadCount < MAX_CONCURRENT_READ_COUNT && !unreadListings.isEmpty()) {
            readListing(unreadListings.removeFirst());
        }
        if (pendingReadCount > 0) {
            return;
        }
        if (hasFailed) {
            callback.accept(false);
        } else {
            isVerificationExpired =
                    verifier.verifyOutputs(scope, outputs, deadlineNanos, caller::getRemainingNanos, callback);
        }
    }

    private void readListing(Listing listing) {
        if (listing.size() > MAX_LISTING_BYTES
                || (listing.size() > MAX_SMALL_MESSAGE_BYTES && caller.moveToBulkLoop())
                || !tryReserveListing(listing.size())) {
            hasFailed = true;
            return;
        }
        pendingReadCount++;
        blobs.readBytes(listing.digest(), listing.size(), result -> {
            if (result instanceof GetResult.Found found && found.size() == listing.size()) {
                byte[] content = found.content();
                loop.offload(() -> OutputReferences.fromListing(listing, content), references -> {
                    // The children of a Directory take the memory of its content, as entries of knownListings.
                    account.release(listing.isTree() ? listing.size() : 0);
                    finishRead(references);
                });
            } else {
                loop.execute(() -> finishRead(Optional.empty()));
            }
        });
    }

    /**
     * Reserves {@code size} for a listing's content, and as much for its references: a digest takes about 75 bytes in either form. Only the
     * content must be within the account's share, which is half of the free memory, so both fit the budget.
     */
    private boolean tryReserveListing(long size) {
        if (!account.tryReserve(size)) {
            return false;
        }
        account.charge(size);
        if (blobs.getBudget().isOvercommitted()) {
            account.release(2 * size);
            return false;
        }
        return true;
    }

    private void finishRead(Optional<OutputReferences> references) {
        pendingReadCount--;
        addReferences(references);
    }
}
