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
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.Tree;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Decides whether every blob to which an action result refers is saved, also those inside its output directories. */
final class OutputCheck {
    private static final int MAX_CONCURRENT_READ_COUNT = 16;

    /** Bounds the memory of one listing, beyond what the budget allows. */
    private static final long MAX_LISTING_BYTES = 64 << 20;

    private final EventLoop loop;
    private final BlobService blobs;
    private final OutputVerifier verifier;
    private final long deadlineNanos;
    private final MemoryAccount account;
    private final Consumer<Boolean> callback;
    private final Set<Blob> outputs = new LinkedHashSet<>();
    private final Set<Listing> knownListings = new HashSet<>();
    private final Deque<Listing> unreadListings = new ArrayDeque<>();
    private int pendingReadCount;
    private boolean hasFailed;

    /** Creates a check that reserves its memory in {@code account}, which the caller closes after {@code callback}. */
    OutputCheck(
            EventLoop loop,
            BlobService blobs,
            OutputVerifier verifier,
            MemoryAccount account,
            Consumer<Boolean> callback) {
        this.loop = loop;
        this.blobs = blobs;
        this.verifier = verifier;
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
            verifier.verifyOutputs(outputs, deadlineNanos, callback);
        }
    }

    private void readListing(Listing listing) {
        if (listing.size() > MAX_LISTING_BYTES || !account.tryReserve(listing.size())) {
            hasFailed = true;
            return;
        }
        pendingReadCount++;
        blobs.readBytes(listing.digest(), listing.size(), result -> {
            if (result instanceof GetResult.Found found && found.size() == listing.size()) {
                byte[] content = found.content();
                loop.offload(() -> estimateListingBytes(listing, content), byteCount -> {
                    if (account.tryReserve(byteCount)) {
                        loop.offload(() -> OutputReferences.fromListing(listing, content), this::finishRead);
                    } else {
                        finishRead(Optional.empty());
                    }
                });
            } else {
                loop.execute(() -> finishRead(Optional.empty()));
            }
        });
    }

    private static long estimateListingBytes(Listing listing, byte[] content) {
        try {
            return estimateMemoryBytes(
                    listing.isTree() ? Tree.getDefaultInstance() : Directory.getDefaultInstance(), content);
        } catch (InvalidProtocolBufferException e) {
            return 0; // The parse fails likewise, before it allocates anything.
        }
    }

    private void finishRead(Optional<OutputReferences> references) {
        pendingReadCount--;
        addReferences(references);
    }
}
