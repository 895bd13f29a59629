package io.epochstore.store;

import io.epochstore.core.message.HighWaterMark;
import io.epochstore.store.format.Identity;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Saves the two values in the {@link Identity} that change, and only rise: the ledger's mark and the format version. */
final class IdentitySaver {
    private final Identity identity;
    private final BackgroundSaver saver;
    private HighWaterMark durableMark;
    private HighWaterMark requestedMark;
    private int formatVersion;
    private long changeCount;

    IdentitySaver(StoreContext context, Identity.Stored stored) {
        identity = stored.identity();
        formatVersion = stored.formatVersion();
        durableMark = Objects.requireNonNullElse(identity.highWaterMark(), HighWaterMark.NONE);
        requestedMark = durableMark;
        saver = new BackgroundSaver(context, stored.file(), 0, () -> changeCount, this::captureIdentity);
    }

    HighWaterMark getDurableMark() {
        return durableMark;
    }

    void raiseMark(HighWaterMark mark, Consumer<WriteResult> callback) {
        if (durableMark.merge(mark).equals(durableMark)) {
            callback.accept(WriteResult.OK);
            return;
        }
        HighWaterMark raisedMark = requestedMark.merge(mark);
        if (!raisedMark.equals(requestedMark)) {
            requestedMark = raisedMark;
            changeCount++;
        }
        saver.awaitSave(changeCount, result -> {
            if (result == WriteResult.OK) {
                durableMark = durableMark.merge(raisedMark);
            }
            callback.accept(result);
        });
    }

    int getFormatVersion() {
        return formatVersion;
    }

    void raiseFormatVersion(int version) {
        if (version > formatVersion) {
            formatVersion = version;
            saver.awaitSave(++changeCount, _ -> {});
        }
    }

    private Supplier<byte[]> captureIdentity() {
        byte[] bytes = identity.withHighWaterMark(requestedMark).encode(formatVersion);
        return () -> bytes;
    }
}
