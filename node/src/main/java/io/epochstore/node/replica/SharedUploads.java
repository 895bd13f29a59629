package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.store.BlobStore;
import io.epochstore.store.WriteResult;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets the concurrent uploads of one blob fill one file. Each chunk comes from whichever has it first, so none waits for another. See {@code
 * journal/shared-uploads.md}.
 */
final class SharedUploads {
    /** One file, and the uploads that use it. Upload IDs are never 0. */
    final class Staging {
        final ChunkedUpload upload;
        private int userCount;
        private long contributorId;
        private boolean hasSeveralContributors;
        private boolean isCommitted;

        private Staging(Digest digest, long size) {
            upload = new ChunkedUpload(store, digest, size);
        }

        /** Called before a chunk of {@code uploadId} is added. */
        void recordChunk(long uploadId, long offset) {
            if (offset == upload.getNextOffset()) {
                hasSeveralContributors |= contributorId != 0 && contributorId != uploadId;
                contributorId = uploadId;
            }
        }

        /** Whether any chunk came from another upload than {@code uploadId}. */
        boolean hasOtherContributor(long uploadId) {
            return hasSeveralContributors || (contributorId != 0 && contributorId != uploadId);
        }

        /** Returns true to the one user that may commit the file. The others then find a stored copy. */
        boolean tryStartCommit() {
            joinableStagings.remove(upload.getDigest(), this);
            boolean isFirst = !isCommitted;
            isCommitted = true;
            return isFirst;
        }

        /** The last user deletes a file that is not committed. */
        void removeUser() {
            if (--userCount == 0 && !isCommitted) {
                joinableStagings.remove(upload.getDigest(), this);
                upload.abort();
            }
        }
    }

    private final BlobStore store;
    private final Map<Digest, Staging> joinableStagings = new HashMap<>();

    SharedUploads(BlobStore store) {
        this.store = store;
    }

    /** Returns a staging with one more user. */
    Staging openStaging(Digest digest, long size, boolean mayShare) {
        Staging staging = mayShare ? joinableStagings.get(digest) : null;
        if (staging == null || staging.upload.getSize() != size || staging.upload.getStatus() != WriteResult.OK) {
            staging = new Staging(digest, size);
            if (mayShare) {
                joinableStagings.put(digest, staging);
            }
        }
        staging.userCount++;
        return staging;
    }
}
