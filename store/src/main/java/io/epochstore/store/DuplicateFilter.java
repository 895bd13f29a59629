package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.TagKey;
import io.epochstore.store.index.CopyState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes appends to the {@link CommitQueue}, except that of a blob which a verification finds intact only the claim is stored.
 */
final class DuplicateFilter {
    /** A callback of {@link #awaitWrites}, which waits for the reads up to {@code lastReadId}. */
    private record Fence(long lastReadId, Runnable callback) {}

    private final StoreContext context;
    private final BlobVerifier verifier;
    private final CommitQueue commits;
    private final LossDeclarations declarations;
    private final SequencedSet<Long> runningReadIds = new LinkedHashSet<>();
    private final Deque<Fence> fences = new ArrayDeque<>();
    private final List<Duplicate> unverifiedDuplicates = new ArrayList<>();
    private long lastReadId;
    private long queuedBytes;

    DuplicateFilter(StoreContext context, BlobVerifier verifier, CommitQueue commits, LossDeclarations declarations) {
        this.context = context;
        this.verifier = verifier;
        this.commits = commits;
        this.declarations = declarations;
    }

    void appendBlob(Digest digest, Claim claim, Payload content, Consumer<WriteResult> callback) {
        context.tasks().getUploadScheduler().recordAppend(content.getLength());
        Copy copy = context.index().findCopy(digest);
        if (copy == null || context.index().isDamaged(copy) || context.tasks().checkWritable() != WriteResult.OK) {
            storeCopy(digest, claim, content, callback);
            return;
        }
        if (queuedBytes >= context.options().maxQueuedBytes()) {
            callback.accept(WriteResult.OVERLOADED);
            return;
        }
        new Duplicate(digest, claim, content, callback).start();
    }

    /** As {@link BlobStore#awaitWrites}. An append is ordered before its read, which may still lead to a write. */
    void awaitWrites(Runnable callback) {
        fences.add(new Fence(lastReadId, callback));
        advanceFences();
    }

    private void startVerifications() {
        List<Duplicate> duplicates = List.copyOf(unverifiedDuplicates);
        unverifiedDuplicates.clear();
        duplicates.forEach(duplicate -> verifier.enqueueRequest(duplicate.digest, true, duplicate::acceptState));
        verifier.startReads();
    }

    private void advanceFences() {
        while (!fences.isEmpty()
                && (runningReadIds.isEmpty()
                        || runningReadIds.getFirst() > fences.getFirst().lastReadId())) {
            commits.awaitWrites(fences.removeFirst().callback());
        }
    }

    private void storeCopy(Digest digest, Claim claim, Payload content, Consumer<WriteResult> callback) {
        TagKey tagKey = content.getLength() >= context.options().minTaggedBytes()
                ? context.version().findTagKey()
                : null;
        Write.Append append = new Write.Append(content, context.loop().readWallClockMillis(), tagKey);
        commits.submitCopy(new Write(digest, claim, content.getLength(), append), callback);
    }

    /** An append of a blob that has a copy. Its claim is written while the copy is verified. */
    private final class Duplicate {
        private final Digest digest;
        private final Claim claim;
        private final Payload content;
        private final Consumer<WriteResult> callback;
        private final long readId = ++lastReadId;
        private @Nullable WriteResult claimResult;
        private @Nullable CopyState verifiedState;

        Duplicate(Digest digest, Claim claim, Payload content, Consumer<WriteResult> callback) {
            this.digest = digest;
            this.claim = claim;
            this.content = content;
            this.callback = callback;
        }

        void start() {
            queuedBytes += content.getLength();
            runningReadIds.add(readId);
            commits.submitClaim(digest, claim, result -> {
                claimResult = result;
                completeIfDone();
            });
            unverifiedDuplicates.add(this);
            commits.runWithNextBatch(DuplicateFilter.this::startVerifications);
        }

        void acceptState(CopyState state) {
            verifiedState = state;
            completeIfDone();
        }

        private void completeIfDone() {
            if (claimResult == null || verifiedState == null) {
                return;
            }
            queuedBytes -= content.getLength();
            if (claimResult != WriteResult.OK) {
                callback.accept(claimResult);
            } else if (verifiedState == CopyState.PENDING) {
                callback.accept(context.tasks().isClosing() ? WriteResult.UNAVAILABLE : WriteResult.OVERLOADED);
            } else if (verifiedState == CopyState.DURABLE
                    && context.index().getClaimLookup().getClaimState(digest, claim) == CopyState.DURABLE) {
                declarations.awaitExemptions(callback);
            } else {
                storeCopy(digest, claim, content, callback);
            }
            runningReadIds.remove(readId);
            advanceFences();
        }
    }
}
