package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.store.BlobStore;
import io.epochstore.store.WriteResult;
import io.epochstore.store.index.CopyState;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets the concurrent uploads of one blob to one namespace fill one file. Each chunk comes from whichever has it first, so none waits for another. See {@code
 * journal/shared-uploads.md}.
 */
final class SharedUploads {
    /** The open uploads of one namespace with a quota. With as many that state no namespace, a token leaves a quarter of the node's minimum. */
    static final int MAX_LIMITED_UPLOAD_COUNT = 1536;

    /** An upload that exceeds a limit of its namespace. */
    record Refusal(ErrorCode code, String message) implements Admission {}

    sealed interface Admission permits Staging, Refusal {}

    private record Key(Digest digest, long namespaceId) {}

    /** One file, and the uploads that use it. Upload IDs are never 0. */
    final class Staging implements Admission {
        final ChunkedUpload upload;
        private final Key key;
        private final UnsavedSpace.Account account;
        private final long namespaceId;
        private int userCount;
        private long contributorId;
        private boolean hasSeveralContributors;
        private boolean isCommitted;

        private Staging(Key key, long size, long namespaceId, UnsavedSpace.Account account) {
            this.namespaceId = namespaceId;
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
            countUpload(namespaceId, -1);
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
    private final Map<Long, Integer> uploadCountsByNamespaceId = new HashMap<>();

    SharedUploads(BlobStore store) {
        this.store = store;
    }

    /** Returns a staging with one more user, unless that exceeds the namespace's share of the open uploads or of the free space. */
    Admission openStaging(BlobRequest.OpenUpload request, NamespaceTable namespaces) {
        Namespace namespace = request.hasNamespace() ? namespaces.findOpenById(request.sharingNamespaceId()) : null;
        long namespaceId = namespace == null ? UnsavedSpace.UNKNOWN_NAMESPACE_ID : namespace.id();
        // An exceeded quota exempts no upload.
        long quotaBytes = namespace == null ? Long.MAX_VALUE : namespace.isOverQuota() ? 1 : namespace.quotaBytes();
        if (quotaBytes != 0 && uploadCountsByNamespaceId.getOrDefault(namespaceId, 0) >= MAX_LIMITED_UPLOAD_COUNT) {
            return new Refusal(
                    ErrorCode.OVERLOADED,
                    "the namespace has uploadCount=%d open uploads on the node".formatted(MAX_LIMITED_UPLOAD_COUNT));
        }
        var key = new Key(request.digest(), namespaceId);
        Staging staging = request.mayShare() ? joinableStagings.get(key) : null;
        if (staging == null
                || staging.upload.getSize() != request.size()
                || staging.upload.getStatus() != WriteResult.OK) {
            // The replacement of a damaged copy frees as much as it takes, and a full store accepts it.
            boolean isReplacement = store.getCopyState(request.digest()) == CopyState.DAMAGED
                    && store.getBlobSize(request.digest()) == request.size();
            UnsavedSpace.Account account = space.openAccount(namespaceId, isReplacement ? 0 : quotaBytes);
            long freeBytes = store.getStatus().freeBytes();
            if (!account.tryReserve(request.size(), freeBytes)) {
                return new Refusal(
                        request.size() <= freeBytes && space.hasUploads(namespaceId)
                                ? ErrorCode.OVERLOADED
                                : ErrorCode.NO_SPACE,
                        "with size=%d, the unfinished uploads would exceed the namespace's quota, or half of the node's freeBytes=%d"
                                .formatted(request.size(), freeBytes));
            }
            staging = new Staging(key, request.size(), namespaceId, account);
            if (request.mayShare()) {
                joinableStagings.put(key, staging);
            }
        }
        staging.userCount++;
        countUpload(namespaceId, 1);
        return staging;
    }

    private void countUpload(long namespaceId, int difference) {
        uploadCountsByNamespaceId.merge(namespaceId, difference, Integer::sum);
        uploadCountsByNamespaceId.remove(namespaceId, 0);
    }
}
