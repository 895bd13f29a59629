package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.store.BlobStore;
import io.epochstore.store.WriteResult;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets the concurrent uploads of one blob to one namespace fill one file. Each chunk comes from whichever has it first, so none waits for another. See {@code
 * journal/shared-uploads.md}.
 */
final class SharedUploads {
    private record Key(Digest digest, long namespaceId) {}

    /** One file, and the uploads that use it. Upload IDs are never 0. */
    final class Staging {
        final ChunkedUpload upload;
        private final Key key;
        private int userCount;
        private long contributorId;
        private boolean hasSeveralContributors;
        private boolean isCommitted;

        private Staging(Key key, long size) {
            this.key = key;
            upload = new ChunkedUpload(store, key.digest, size);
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
            joinableStagings.remove(key, this);
            boolean isFirst = !isCommitted;
            isCommitted = true;
            return isFirst;
        }

        /** The last user deletes a file that is not committed. */
        void removeUser() {
            if (--userCount == 0 && !isCommitted) {
                joinableStagings.remove(key, this);
                upload.abort();
            }
        }
    }

    private final BlobStore store;
    private final Map<Key, Staging> joinableStagings = new HashMap<>();

    SharedUploads(BlobStore store) {
        this.store = store;
    }

    /** Returns a staging with one more user. */
    Staging openStaging(BlobRequest.OpenUpload request) {
        var key = new Key(request.digest(), request.sharingNamespaceId());
        Staging staging = request.mayShare() ? joinableStagings.get(key) : null;
        if (staging == null
                || staging.upload.getSize() != request.size()
                || staging.upload.getStatus() != WriteResult.OK) {
            staging = new Staging(key, request.size());
            if (request.mayShare()) {
                joinableStagings.put(key, staging);
            }
        }
        staging.userCount++;
        return staging;
    }
}
