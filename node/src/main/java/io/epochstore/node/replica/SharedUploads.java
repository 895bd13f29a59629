package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.store.BlobStore;
import io.epochstore.store.WriteResult;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets the concurrent uploads of one blob to one namespace fill one file. Each chunk comes from whichever has it first, so none waits for another. See {@code
 * journal/shared-uploads.md}.
 */
final class SharedUploads {
    /** Stands for the namespace of the uploads that state none: forwarded ones, and those that a chunk opens. Any token may send them. */
    private static final long UNKNOWN_NAMESPACE_ID = -1;

    private record Key(Digest digest, long namespaceId) {}

    /** One file, and the uploads that use it. Upload IDs are never 0. */
    final class Staging {
        final ChunkedUpload upload;
        private final Key key;
        private final UnsavedSpace.Account account;
        private int userCount;
        private long contributorId;
        private boolean hasSeveralContributors;
        private boolean isCommitted;

        private Staging(Key key, long size, UnsavedSpace.Account account) {
            this.account = account;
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
            if (--userCount > 0) {
                return;
            }
            account.close();
            if (!isCommitted) {
                joinableStagings.remove(key, this);
                upload.abort();
            }
        }
    }

    private final BlobStore store;
    private final UnsavedSpace space = new UnsavedSpace();
    private final Map<Key, Staging> joinableStagings = new HashMap<>();

    SharedUploads(BlobStore store) {
        this.store = store;
    }

    /** Returns a staging with one more user, or null if a new one would exceed its namespace's share of the free space. */
    @Nullable
    Staging openStaging(BlobRequest.OpenUpload request, NamespaceTable namespaces) {
        var key = new Key(request.digest(), request.sharingNamespaceId());
        Staging staging = request.mayShare() ? joinableStagings.get(key) : null;
        if (staging == null
                || staging.upload.getSize() != request.size()
                || staging.upload.getStatus() != WriteResult.OK) {
            Namespace namespace = request.hasNamespace() ? namespaces.findOpenById(request.sharingNamespaceId()) : null;
            UnsavedSpace.Account account = namespace == null
                    ? space.openAccount(UNKNOWN_NAMESPACE_ID, Long.MAX_VALUE)
                    : space.openAccount(namespace.id(), namespace.quotaBytes());
            long freeBytes = store.getStatus().freeBytes();
            // The store itself refuses a blob above its free space.
            if (request.size() <= freeBytes && !account.tryReserve(request.size(), freeBytes)) {
                return null;
            }
            staging = new Staging(key, request.size(), account);
            if (request.mayShare()) {
                joinableStagings.put(key, staging);
            }
        }
        staging.userCount++;
        return staging;
    }
}
