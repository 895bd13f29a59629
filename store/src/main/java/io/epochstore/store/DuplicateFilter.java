package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.store.format.Copy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Passes appends to the {@link CommitQueue}, except those whose blob a verification finds intact.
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
    private long lastReadId;
    private long queuedBytes;

    DuplicateFilter(StoreContext context, BlobVerifier verifier, CommitQueue commits, LossDeclarations declarations) {
        this.context = context;
        this.verifier = verifier;
        this.commits = commits;
        this.declarations = declarations;
    }

    void appendBlob(Digest digest, Payload content, Consumer<WriteResult> callback) {
        context.tasks().getUploadScheduler().recordAppend(content.getLength());
        Copy copy = context.index().findCopy(digest);
        if (copy == null || context.index().isDamaged(copy) || context.tasks().checkWritable() != WriteResult.OK) {
            storeCopy(digest, content, callback);
            return;
        }
        if (queuedBytes >= context.options().maxQueuedBytes()) {
            callback.accept(WriteResult.OVERLOADED);
            return;
        }
        queuedBytes += copy.size();
        long readId = ++lastReadId;
        runningReadIds.add(readId);
        verifier.verifyBlob(digest, state -> {
            queuedBytes -= copy.size();
            switch (state) {
                case DURABLE -> declarations.awaitExemptions(callback);
                case PENDING ->
                    callback.accept(context.tasks().isClosing() ? WriteResult.UNAVAILABLE : WriteResult.OVERLOADED);
                case ABSENT, DAMAGED -> storeCopy(digest, content, callback);
            }
            runningReadIds.remove(readId);
            advanceFences();
        });
    }

    /** As {@link BlobStore#awaitWrites}. An append is ordered before its read, which may still lead to a write. */
    void awaitWrites(Runnable callback) {
        fences.add(new Fence(lastReadId, callback));
        advanceFences();
    }

    private void advanceFences() {
        while (!fences.isEmpty()
                && (runningReadIds.isEmpty()
                        || runningReadIds.getFirst() > fences.getFirst().lastReadId())) {
            commits.awaitWrites(fences.removeFirst().callback());
        }
    }

    private void storeCopy(Digest digest, Payload content, Consumer<WriteResult> callback) {
        Write.Append append = new Write.Append(content, context.loop().readWallClockMillis());
        commits.submitWrite(new Write(digest, content.getLength(), append), callback);
    }
}
