package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.map.LostDigest;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import io.epochstore.store.index.BlobIndex;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copies to which a declaration of loss applies. It must apply only to copies written before its epoch, and a record has
 * no epoch. So it applies to the copy that is indexed when the store first learns of it, until that is replaced or found intact.
 */
final class LossDeclarations {
    private final BlobIndex index;
    private final BackgroundSaver checkpointSaver;
    private final NavigableMap<Digest, Long> declaredSequences = new TreeMap<>();

    /** The declarations up to this epoch have been applied. */
    private long appliedEpoch;

    /** Without a checkpoint, any copy may be newer than the declarations that precede the next registration. */
    private boolean isAppliedEpochKnown;

    private long exemptionVersion = Long.MIN_VALUE;

    LossDeclarations(BlobIndex index, BackgroundSaver checkpointSaver, @Nullable Checkpoint checkpoint) {
        this.index = index;
        this.checkpointSaver = checkpointSaver;
        if (checkpoint != null) {
            declaredSequences.putAll(checkpoint.declaredSequences());
            appliedEpoch = checkpoint.declarationEpoch();
            isAppliedEpochKnown = true;
        }
    }

    void recordActivation(long incarnation) {
        if (!isAppliedEpochKnown) {
            appliedEpoch = Math.max(appliedEpoch, incarnation);
            isAppliedEpochKnown = true;
        }
    }

    /** Applies the declarations that are new, and passes each digest with an affected copy to {@code digestConsumer}. */
    void applyDeclarations(List<LostDigest> declarations, Consumer<Digest> digestConsumer) {
        long previousEpoch = appliedEpoch;
        for (LostDigest declaration : declarations) {
            Copy copy = declaration.epoch() > previousEpoch ? index.findCopy(declaration.digest()) : null;
            if (copy != null && isAppliedEpochKnown) {
                declaredSequences.put(copy.digest(), copy.sequence());
                digestConsumer.accept(copy.digest());
            }
            appliedEpoch = Math.max(appliedEpoch, declaration.epoch());
        }
        if (appliedEpoch > previousEpoch) {
            // After a crash, the same declarations would otherwise apply to the copies that are written from now on.
            index.raiseWriteBarrier();
        }
    }

    boolean isDeclaredLost(Digest digest) {
        Long sequence = declaredSequences.get(digest);
        Copy copy = index.findCopy(digest);
        return sequence != null && copy != null && copy.sequence() == sequence;
    }

    /** Ends any declaration's effect on a copy that was found intact. */
    void exemptCopy(Digest digest) {
        if (declaredSequences.remove(digest) != null) {
            exemptionVersion = index.raiseWriteBarrier();
        }
    }

    /** Runs {@code callback} once all exemptions are durable, as an acknowledgment of an existing copy requires. */
    void awaitExemptions(Consumer<WriteResult> callback) {
        checkpointSaver.awaitSave(exemptionVersion, callback);
    }

    boolean areExemptionsDurable() {
        return checkpointSaver.isSaved(exemptionVersion);
    }

    long getAppliedEpoch() {
        return appliedEpoch;
    }

    /** Forgets the copies that were replaced or removed, and returns the sequences of the others. */
    NavigableMap<Digest, Long> captureSequences() {
        declaredSequences.keySet().removeIf(digest -> !isDeclaredLost(digest));
        return new TreeMap<>(declaredSequences);
    }
}
