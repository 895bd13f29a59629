package io.epochstore.core.message;

import io.epochstore.core.Digest;
import io.epochstore.core.LogPosition;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.runtime.Endpoint;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A request that makes storage nodes compare or copy their blobs (P7, P8, P10). */
public sealed interface SyncRequest extends Request {
    /**
     * Reads digest logs. The source answers with {@link Response.LogPages} once it is at {@code epoch} or later and the
     * writes that it accepted before are durable (P2).
     */
    @Tag(20)
    record PullLogs(long epoch, int pullerId, List<Cursor> cursors) implements SyncRequest {}

    /**
     * Where a pull of one partition continues.
     *
     * @param isTailOnly whether a pull from the start skips the entries from before the puller became a substitute
     * @param holdsEarlierEntries whether the puller, in the request's epoch, holds every entry up to {@code position}
     */
    record Cursor(
            int partition,
            LogPosition position,
            boolean isTailOnly,
            @Since(4) boolean holdsEarlierEntries) {
        public Cursor(int partition, LogPosition position, boolean isTailOnly) {
            this(partition, position, isTailOnly, false);
        }
    }

    /** Says that the sender's logs of these partitions have grown. Answered by {@link Response.Done}. */
    @Tag(21)
    record AnnounceLogs(int sourceId, List<Integer> partitions) implements SyncRequest {}

    /** Reads whole blobs with a total size of up to {@link Limits#CHUNK_BYTES}. Answered by {@link Response.Blobs}. */
    @Tag(22)
    record FetchBlobs(List<Digest> digests) implements SyncRequest {}

    /**
     * Asks a current member to verify its copies of these blobs, and to fetch those that it lacks or that fail, from the
     * holder first (P10). Answered by {@link Response.Done} only if it has read an intact copy of each from its disk, and by
     * {@link Response.InProgress} if that takes long.
     *
     * @param isUrgent whether the verification must end soon even if clients keep the member busy
     * @param retiredEndpoint the address of a retired holder, which replaces {@code holderId}; otherwise null
     */
    @Tag(23)
    record ConfirmHeld(
            long epoch,
            int holderId,
            int partition,
            List<LogPage.Entry> entries,
            boolean isUrgent,
            @Nullable Endpoint retiredEndpoint)
            implements SyncRequest {
        public static final int MAX_ENTRIES = 1024;
    }

    /**
     * The ledger's leader asks a node to fetch the writes that it has missed as a member of these partitions' sets (P8). Answered by
     * a {@link Response.Inventory} of those in which it has done so, at the latest after {@link #SYNC_TIMEOUT_NANOS}.
     */
    @Tag(24)
    @Since(3)
    record SyncPartitions(long epoch, List<Integer> partitions) implements SyncRequest {
        public static final long SYNC_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
    }
}
