package io.epochstore.core.message;

import io.epochstore.core.Digest;
import io.epochstore.core.LogPage;
import io.epochstore.core.LogPosition;
import io.epochstore.core.codec.Tag;
import java.util.List;

/** A request of one storage node to another (P7, P10). */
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
     */
    record Cursor(int partition, LogPosition position, boolean isTailOnly) {}

    /** Says that the sender's logs of these partitions have grown. Answered by {@link Response.Done}. */
    @Tag(21)
    record AnnounceLogs(int sourceId, List<Integer> partitions) implements SyncRequest {}

    /** Reads whole blobs with a total size of up to {@link Limits#CHUNK_BYTES}. Answered by {@link Response.Blobs}. */
    @Tag(22)
    record FetchBlobs(List<Digest> digests) implements SyncRequest {}

    /**
     * Asks a current member to confirm that it holds these blobs, and to fetch from {@code holderId} those that it
     * lacks (P10). Answered by {@link Response.Done} only if it holds all of them.
     */
    @Tag(23)
    record ConfirmHeld(long epoch, int holderId, int partition, List<LogPage.Entry> entries) implements SyncRequest {}
}
