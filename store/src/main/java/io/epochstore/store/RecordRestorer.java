package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.SegmentScanner;
import io.epochstore.store.format.SegmentSummary;
import io.epochstore.store.index.BlobIndex;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the content and the claims that a rescan has found and the index lacks, except those that recovery would drop too. A
 * claim is written again, since the peers' cursors may have passed its old position.
 */
final class RecordRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(RecordRestorer.class);

    /** A blob's record with its first claim, or a claim record. */
    private record FoundRecord(Copy location, Claim claim) {}

    private final StoreContext context;
    private final BlobIndex index;
    private final CommitQueue commits;
    private final DuplicateFilter duplicateFilter;
    private final LossDeclarations declarations;

    /** The records of each digest that has yet to be restored. A read or write that fails leaves them for the next pass. */
    private final Map<Digest, List<FoundRecord>> pendingRecords = new LinkedHashMap<>();

    /** The pending digests whose content was intact at its last read. */
    private final Set<Digest> readableDigests = new HashSet<>();

    /** False until the store is activated. Reads are served before that, and need only {@link #attachContent}. */
    private boolean canWrite;

    RecordRestorer(
            StoreContext context, CommitQueue commits, DuplicateFilter duplicateFilter, LossDeclarations declarations) {
        this.context = context;
        this.commits = commits;
        this.duplicateFilter = duplicateFilter;
        this.declarations = declarations;
        index = context.index();
    }

    void enableWrites() {
        canWrite = true;
    }

    boolean hasPendingRecords() {
        return !pendingRecords.isEmpty();
    }

    /** Returns whether the last pass has read intact content of {@code digest}, but could not write it. */
    boolean hasPendingContent(Digest digest) {
        return readableDigests.contains(digest);
    }

    /** Must not be called while {@link #restoreRecords} is in progress. */
    void addRecords(SegmentScanner.Result scan) {
        SegmentSummary summary = scan.summary();
        Set<Copy> invalidCopies = new HashSet<>(scan.corruptCopies());
        invalidCopies.addAll(scan.unreadableCopies());
        Map<Digest, List<FoundRecord>> recordsByDigest = new LinkedHashMap<>();
        for (int recordIndex = 0; recordIndex < summary.getCopyCount(); recordIndex++) {
            Copy location = summary.getCopy(recordIndex);
            if (!invalidCopies.contains(location)) {
                recordsByDigest
                        .computeIfAbsent(location.digest(), _ -> new ArrayList<>(1))
                        .add(new FoundRecord(location, summary.getClaim(recordIndex)));
            }
        }
        recordsByDigest.forEach((digest, records) -> {
            if (pendingRecords.containsKey(digest)
                    || index.getCopyState(digest) == CopyState.DAMAGED
                    || records.stream().anyMatch(this::hasUnindexedClaim)) {
                pendingRecords.computeIfAbsent(digest, _ -> new ArrayList<>()).addAll(records);
            }
        });
    }

    /** Adds the blobs of {@code summary} on which a pending claim may depend. Has the precondition of {@link #addRecords}. */
    void addUnclaimedContent(SegmentSummary summary) {
        for (int recordIndex = 0; recordIndex < summary.getCopyCount(); recordIndex++) {
            Copy location = summary.getCopy(recordIndex);
            if (!location.isClaimRecord()
                    && pendingRecords.containsKey(location.digest())
                    && index.findCopy(location.digest()) == null) {
                listRecords(location.digest()).add(new FoundRecord(location, summary.getClaim(recordIndex)));
            }
        }
    }

    /** Tries each pending digest once, one at a time, and then runs {@code callback}. */
    void restoreRecords(Runnable callback) {
        restoreDigests(List.copyOf(pendingRecords.keySet()).iterator(), callback);
    }

    private void restoreDigests(Iterator<Digest> digests, Runnable callback) {
        if (!digests.hasNext() || context.tasks().isClosing()) {
            callback.run();
            return;
        }
        Digest digest = digests.next();
        restoreDigest(digest, isRestored -> {
            if (isRestored) {
                pendingRecords.remove(digest);
                readableDigests.remove(digest);
            }
            context.loop().execute(() -> restoreDigests(digests, callback));
        });
    }

    private void restoreDigest(Digest digest, Consumer<Boolean> callback) {
        listRecords(digest)
                .removeIf(record -> !record.location().isClaimRecord()
                        && !context.segments().hasSegment(record.location().segmentId()));
        FoundRecord record = findContentRecord(digest);
        if (record == null) {
            readableDigests.remove(digest);
            writeNextClaim(digest, null, callback);
            return;
        }
        context.tasks()
                .submit(
                        context.executors().read(),
                        () -> readContent(record.location()),
                        content -> {
                            if (content.isPresent()) {
                                readableDigests.add(digest);
                                attachContent(record.location());
                                writeNextClaim(digest, content.get(), callback);
                            } else {
                                listRecords(digest).remove(record);
                                readableDigests.remove(digest);
                                callback.accept(false);
                            }
                        },
                        _ -> {
                            readableDigests.remove(digest);
                            callback.accept(false);
                        });
    }

    /** Returns nothing if the content does not match its digest. Blocks. */
    private Optional<Payload> readContent(Copy copy) throws IOException {
        try (DiskFile file = context.disk().openFile(copy.getFileName())) {
            file.bypassCache();
            return Optional.ofNullable(context.format().readChunk(file, copy, 0))
                    .map(RecordFormat.Content::bytes)
                    .filter(bytes -> Digest.fromBytes(Digest.createHasher().digest(bytes))
                            .equals(copy.digest()))
                    .map(Payload::new);
        }
    }

    /** Makes a verified record the copy of claims that have none, or only the damaged original of its relocation. This needs no write, and so succeeds on a full disk. */
    private void attachContent(Copy copy) {
        Copy indexed = index.findCopy(copy.digest());
        if (indexed == null || index.isDropped(copy)) {
            return;
        }
        boolean isRelocation = index.isDamaged(indexed)
                && indexed.sequence() == copy.sequence()
                && indexed.segmentId() < copy.segmentId();
        if (indexed.isMissing() || isRelocation) {
            index.relocateRecord(copy);
            if (isRelocation) {
                context.segments().recordGarbage(indexed);
            }
            context.segments().getSegment(copy.segmentId()).addLiveRecord(copy);
            context.clearDamage(copy);
            declarations.exemptCopy(copy.digest());
        }
    }

    /** Writes the claims that the index lacks, and {@code content} unless the index has an intact copy. */
    private void writeNextClaim(Digest digest, @Nullable Payload content, Consumer<Boolean> callback) {
        Claim claim = listRecords(digest).stream()
                .filter(this::hasUnindexedClaim)
                .map(FoundRecord::claim)
                .findFirst()
                .orElse(null);
        if (claim == null && content != null && index.getCopyState(digest) == CopyState.DAMAGED) {
            claim = index.getClaimLookup().listClaims(digest).getFirst();
        }
        if (claim == null || !canWrite) {
            callback.accept(claim == null);
            return;
        }
        Consumer<WriteResult> continuation = result -> {
            if (result == WriteResult.OK || result == WriteResult.ENDED) {
                LOG.info("digest={} is restored from a segment that recovery could not read whole", digest);
                writeNextClaim(digest, content, callback);
            } else {
                // After NO_COPY, the content may be in the unread pages of another segment, or arrive from a peer.
                callback.accept(false);
            }
        };
        if (content == null) {
            commits.submitClaim(digest, claim, continuation);
        } else {
            duplicateFilter.appendBlob(digest, claim, content, continuation);
        }
    }

    private boolean hasUnindexedClaim(FoundRecord record) {
        Copy location = record.location();
        return index.getClaimLookup().getClaimState(location.digest(), record.claim()) == CopyState.ABSENT
                && !index.getCutoffs().hasEnded(location.digest(), record.claim())
                && !index.isReleased(location)
                && !index.isDropped(location);
    }

    private @Nullable FoundRecord findContentRecord(Digest digest) {
        return listRecords(digest).stream()
                .filter(record -> !record.location().isClaimRecord() && !index.isDropped(record.location()))
                .findFirst()
                .orElse(null);
    }

    private List<FoundRecord> listRecords(Digest digest) {
        return pendingRecords.getOrDefault(digest, List.of());
    }
}
