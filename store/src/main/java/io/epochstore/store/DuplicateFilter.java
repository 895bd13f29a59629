package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.store.format.Copy;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Passes appends to the {@link CommitQueue}, except those whose blob a read finds intact. For a small cached blob that
 * read, and so the append, completes within the call.
 */
final class DuplicateFilter {
    /** A callback of {@link #awaitWrites}, which waits for the reads up to {@code lastReadId}. */
    private record Fence(long lastReadId, Runnable callback) {}

    private final StoreContext context;
    private final BlobReader reader;
    private final CommitQueue commits;
    private final LossDeclarations declarations;
    private final SequencedSet<Long> runningReadIds = new LinkedHashSet<>();
    private final Deque<Fence> fences = new ArrayDeque<>();
    private long lastReadId;

    DuplicateFilter(StoreContext context, BlobReader reader, CommitQueue commits, LossDeclarations declarations) {
        this.context = context;
        this.reader = reader;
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
        byte[] cached = reader.readCachedBlob(copy);
        if (cached != null) {
            completeAppend(digest, content, Arrays.equals(cached, content.toArray()), callback);
            return;
        }
        long readId = ++lastReadId;
        runningReadIds.add(readId);
        reader.readOnPool(new RangeRead(copy, 0, (int) copy.size(), ReadCheck.CHECKSUM), false, result -> {
            if (result == ReadResult.Miss.OVERLOADED) {
                callback.accept(WriteResult.OVERLOADED);
            } else if (result == ReadResult.Miss.UNAVAILABLE) {
                callback.accept(WriteResult.UNAVAILABLE);
            } else {
                completeAppend(digest, content, matchesContent(result, content), callback);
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

    private void completeAppend(Digest digest, Payload content, boolean isIntact, Consumer<WriteResult> callback) {
        Copy copy = context.index().findCopy(digest);
        if (copy != null && !context.index().isDamaged(copy)) {
            if (isIntact && !reader.isSegmentDeleted(copy)) {
                declarations.exemptCopy(digest);
                declarations.awaitExemptions(callback);
                return;
            }
            context.reportDamage(
                    copy, 0, isIntact ? "the file is deleted" : "it differs from the content of a duplicate write");
        }
        storeCopy(digest, content, callback);
    }

    private void storeCopy(Digest digest, Payload content, Consumer<WriteResult> callback) {
        Write.Append append = new Write.Append(content, context.loop().readWallClockMillis());
        commits.submitWrite(new Write(digest, content.getLength(), append), callback);
    }

    private static boolean matchesContent(ReadResult result, Payload content) {
        return result instanceof ReadResult.Found found
                && Arrays.equals(found.payload().toArray(), content.toArray());
    }
}
