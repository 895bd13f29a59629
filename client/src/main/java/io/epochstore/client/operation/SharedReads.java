package io.epochstore.client.operation;

import io.epochstore.core.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The reads of hot blobs that are in progress, and the later reads of the same blobs that wait for them. A client thus
 * has one read of a hot blob in flight, and sends fewer the slower its replicas answer.
 *
 * <p>Only content is shared, since a digest has no other content. "Absent" may predate a waiting read (P6).
 */
final class SharedReads {
    private final Map<Digest, List<ReadOperation>> followersByDigest = new HashMap<>();

    /** Returns true if {@code read} now follows an earlier read, and false if it leads and must call {@link #endSharing}. */
    boolean joinRead(Digest digest, ReadOperation read) {
        List<ReadOperation> followers = followersByDigest.putIfAbsent(digest, new ArrayList<>());
        return followers != null && followers.add(read);
    }

    /** Returns the reads that followed the leading read of {@code digest}. */
    List<ReadOperation> endSharing(Digest digest) {
        return Objects.requireNonNull(followersByDigest.remove(digest));
    }
}
