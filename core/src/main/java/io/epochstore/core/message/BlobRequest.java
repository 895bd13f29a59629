package io.epochstore.core.message;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A request of a client to a storage node. A node that is behind {@code epoch} catches up before it decides. */
public sealed interface BlobRequest extends Request {
    /**
     * Reads up to {@code maxLength} bytes from {@code offset}, which is at most {@link Limits#CHUNK_BYTES}. Answered by
     * {@link Response.Content} at any epoch, or by {@link Response.Absent}.
     *
     * @param isVerifiedByReader whether the node may send the bytes without verifying them. The reader compares them with
     *     the stored checksum or with the digest, and sends {@link ReportDamage} if they differ
     * @param cachedBlobSize 0 to read the node's own copy. Otherwise the size of a hot blob that the reader hashes, which any node may serve from its
     *     cache, or fetch into it. Such an answer says nothing about saved copies
     * @param isHashedByReader whether the reader compares the whole blob with its digest, so that the node need compare only
     *     checksums. Bytes that the node verifies for any other reader match a SHA-256. It answers {@link Response.InProgress} while
     *     it derives the hashes of a large blob
     * @param acceptsInProgress always true, and part of the layout of version 3
     * @param trustsNode whether the reader, whose hop has TLS, relies on an answer that {@linkplain Response.Content#isVerified is
     *     verified}. The node then verifies the bytes by their tag or the digest. If the copy has several chunks and no tags, it
     *     compares only checksums, unless the other fields require a SHA-256
     */
    @Tag(10)
    record Read(
            long epoch,
            Digest digest,
            long offset,
            int maxLength,
            boolean isVerifiedByReader,
            long cachedBlobSize,
            @Since(3) boolean isHashedByReader,
            @Since(3) boolean acceptsInProgress,
            @Since(4) boolean trustsNode)
            implements BlobRequest, Relayable {
        public Read withTrust(boolean isTrusting) {
            return new Read(
                    epoch,
                    digest,
                    offset,
                    maxLength,
                    isVerifiedByReader,
                    cachedBlobSize,
                    isHashedByReader,
                    true,
                    isTrusting);
        }

        public Read(
                long epoch,
                Digest digest,
                long offset,
                int maxLength,
                boolean isVerifiedByReader,
                long cachedBlobSize,
                boolean isHashedByReader) {
            this(epoch, digest, offset, maxLength, isVerifiedByReader, cachedBlobSize, isHashedByReader, true, false);
        }

        public Read(
                long epoch,
                Digest digest,
                long offset,
                int maxLength,
                boolean isVerifiedByReader,
                long cachedBlobSize) {
            this(epoch, digest, offset, maxLength, isVerifiedByReader, cachedBlobSize, false);
        }

        public Read(long epoch, Digest digest, long offset, int maxLength, boolean isVerifiedByReader) {
            this(epoch, digest, offset, maxLength, isVerifiedByReader, 0);
        }

        public Read(long epoch, Digest digest, long offset, int maxLength) {
            this(epoch, digest, offset, maxLength, false);
        }
    }

    /**
     * Reads a whole blob of up to {@link Limits#MAX_INLINE_BYTES}. As {@link Read}, but the answer for a larger blob has
     * its size and no bytes.
     */
    @Tag(11)
    record ReadInline(long epoch, Digest digest) implements BlobRequest, Relayable {}

    /** A request that adds, renews or reveals the claims of one namespace. Its epoch determines the generation (R2). */
    interface InNamespace {
        long namespaceId();
    }

    /** A step of a write to one replica. A payload is the last component, so that a node can decode the rest before it has arrived. */
    sealed interface Write extends BlobRequest, Relayable {
        Digest digest();

        default Lane getLane() {
            if (this instanceof StageChunk) {
                return Lane.STREAM;
            }
            boolean isBulk = this instanceof Put put && put.payload().getLength() > Limits.MAX_INLINE_BYTES;
            return isBulk ? Lane.BULK : Lane.INTERACTIVE;
        }
    }

    /**
     * Writes a blob of up to {@link Limits#CHUNK_BYTES} (P3). Answered by {@link Response.Stored}.
     *
     * @param partitionEpoch that of the digest's partition in the map of {@code epoch}. The node accepts the write in any map that has the
     *     same. With 0 it accepts the write only in {@code epoch}
     */
    @Tag(12)
    record Put(
            long epoch,
            @Since(value = 4, isEssential = true) long namespaceId,
            Digest digest,
            @Since(4) long partitionEpoch,
            Payload payload)
            implements Write, InNamespace, PayloadCarrier {
        public Put(long epoch, long namespaceId, Digest digest, Payload payload) {
            this(epoch, namespaceId, digest, 0, payload);
        }

        public Put withPayload(Payload newPayload) {
            return new Put(epoch, namespaceId, digest, partitionEpoch, newPayload);
        }

        public Put(long epoch, Digest digest, Payload payload) {
            this(epoch, Claim.DEFAULT_NAMESPACE_ID, digest, payload);
        }

        public Put(long epoch, Digest digest, byte[] content) {
            this(epoch, digest, new Payload(content));
        }

        @Override
        public void forEachPayload(Consumer<Payload> action) {
            action.accept(payload);
        }
    }

    /**
     * Writes a blob without its content, from the node's own copy or from a completely staged upload. Answered by
     * {@link Response.Stored}, or fails with {@code CONTENT_NEEDED}. An upload survives a refused commit. The node first
     * verifies its own copy, which takes time in proportion to the size.
     *
     * @param uploadId 0 if nothing was staged
     * @param verifiedEpoch the partition epoch in which this node has already acknowledged this write, or 0. A node whose
     *     incarnation is not above it does not verify again, or a very large write might never fit into one epoch
     * @param mayAddClaim whether the node's own copy may gain a claim of a namespace that has no live one. If not, the request
     *     only verifies and renews, as an existence check may (R2)
     * @param partitionEpoch as in {@link Put}
     * @param isContentUnverified whether the sender has content that no one has compared with the digest yet. The request then changes no
     *     claim, and fails with {@code HASH_NEEDED} where it would renew one
     */
    @Tag(13)
    record Commit(
            long epoch,
            @Since(value = 4, isEssential = true) long namespaceId,
            Digest digest,
            long uploadId,
            long verifiedEpoch,
            @Since(4) boolean mayAddClaim,
            @Since(4) long partitionEpoch,
            @Since(4) boolean isContentUnverified)
            implements Write, InNamespace {
        public Commit(
                long epoch,
                long namespaceId,
                Digest digest,
                long uploadId,
                long verifiedEpoch,
                boolean mayAddClaim,
                long partitionEpoch) {
            this(epoch, namespaceId, digest, uploadId, verifiedEpoch, mayAddClaim, partitionEpoch, false);
        }

        public Commit(
                long epoch, long namespaceId, Digest digest, long uploadId, long verifiedEpoch, boolean mayAddClaim) {
            this(epoch, namespaceId, digest, uploadId, verifiedEpoch, mayAddClaim, 0);
        }

        public Commit(long epoch, Digest digest, long uploadId, long verifiedEpoch) {
            this(epoch, Claim.DEFAULT_NAMESPACE_ID, digest, uploadId, verifiedEpoch, false);
        }

        public Commit(long epoch, Digest digest, long uploadId) {
            this(epoch, digest, uploadId, 0);
        }
    }

    /**
     * Stages one chunk of a blob that is larger than {@link Limits#CHUNK_BYTES}. Every chunk but the last has that size,
     * and at most {@link Limits#UPLOAD_WINDOW_CHUNKS} chunks from the first unacknowledged one are in flight. Answered
     * by {@link Response.UploadWindow} once it is written; the last one, once the upload is verified and durable. Fails with
     * {@code CONTENT_NEEDED} if the node has dropped the upload. A client sends only granted chunks. A node takes others too,
     * such as forwarded ones, and opens the upload for a chunk of the first window.
     *
     * @param uploadId random and not 0
     */
    @Tag(14)
    record StageChunk(long uploadId, Digest digest, long size, long offset, Payload payload)
            implements Write, PayloadCarrier {
        public StageChunk(long uploadId, Digest digest, long size, long offset, byte[] content) {
            this(uploadId, digest, size, offset, new Payload(content));
        }

        @Override
        public void forEachPayload(Consumer<Payload> action) {
            action.accept(payload);
        }
    }

    /**
     * Checks up to {@link Limits#MAX_MESSAGE_DIGESTS} digests. Answered by {@link Response.Holdings}.
     * Renews the live claims of the namespace; a blob without one is {@link Holding#ABSENT} (R2).
     *
     *  @param shouldVerify whether a copy counts only after the node has read it. One that is too large to read promptly
     *     is {@link Holding#HELD}, and the client verifies it with a {@link Commit}
     * @param isLeaseOptional whether a verified copy counts without the epoch lease. A node that lacks it would refuse the commit, and so
     *     reads copies of any size
     * @param acceptsEarlierVerification whether a verification or write within {@code verification_max_age} replaces the read
     * @param isLookup whether to renew and acknowledge nothing. Then a closed namespace and an unregistered node answer too
     */
    @Tag(15)
    record CheckDigests(
            long epoch,
            @Since(value = 4, isEssential = true) long namespaceId,
            List<Digest> digests,
            boolean shouldVerify,
            @Since(3) boolean isLeaseOptional,
            @Since(4) boolean acceptsEarlierVerification,
            @Since(5) boolean isLookup)
            implements BlobRequest, InNamespace, Relayable {

        public CheckDigests(
                long epoch,
                long namespaceId,
                List<Digest> digests,
                boolean shouldVerify,
                boolean isLeaseOptional,
                boolean acceptsEarlierVerification) {
            this(epoch, namespaceId, digests, shouldVerify, isLeaseOptional, acceptsEarlierVerification, false);
        }

        public CheckDigests(
                long epoch, long namespaceId, List<Digest> digests, boolean shouldVerify, boolean isLeaseOptional) {
            this(epoch, namespaceId, digests, shouldVerify, isLeaseOptional, false);
        }

        public CheckDigests(long epoch, List<Digest> digests, boolean shouldVerify, boolean isLeaseOptional) {
            this(epoch, Claim.DEFAULT_NAMESPACE_ID, digests, shouldVerify, isLeaseOptional);
        }

        public CheckDigests(long epoch, List<Digest> digests, boolean shouldVerify) {
            this(epoch, digests, shouldVerify, false);
        }
    }

    /**
     * Asks for the node's copies of up to {@link Limits#MAX_MESSAGE_DIGESTS} blobs, in any namespace, and their sizes. It renews and
     * acknowledges nothing. Answered by {@link Response.CopyStates}.
     */
    @Tag(43)
    @Since(4)
    record LocateBlobs(long epoch, List<Digest> digests) implements BlobRequest {}

    /**
     * Asks for the lowest digests from {@code firstDigest} to the end of its partition that have a live claim of the namespace.
     * Answered by {@link Response.BlobList}.
     */
    @Tag(42)
    @Since(4)
    record ListBlobs(long epoch, long namespaceId, Digest firstDigest, int maxCount)
            implements BlobRequest, InNamespace, Relayable {
        /** Bounds the time for which sorting the answer holds the node's event loop. */
        public static final int MAX_COUNT = 8192;
    }

    /**
     * Asks for a linearizable read of the ledger's epoch that begins after this request arrives (P6). Answered by {@link
     * Response.FreshEpoch}, or fails with {@code NO_QUORUM}.
     */
    @Tag(16)
    record GetFreshEpoch() implements BlobRequest, Relayable {}

    /**
     * Asks the node to send {@code write} to every live member of the current set. Answered by {@link Response.Saved} once
     * two have acknowledged it, by {@link Response.Done} once all have staged a chunk, or else by the first failure.
     */
    @Tag(17)
    record Forward(int timeoutMillis, Write write) implements BlobRequest, PayloadCarrier {
        @Override
        public void forEachPayload(Consumer<Payload> action) {
            PayloadCarrier.visitPayloads(write, action);
        }
    }

    /**
     * Asks the node to send {@code request} to a peer that the client cannot reach. Answered by the peer's response, or fails with
     * {@code UNREACHABLE}, also if the node's map does not have {@code nodeId} at {@code endpoint}. The node may answer a
     * {@link ReadInline} from its cache, with epoch 0.
     */
    @Tag(41)
    @Since(2)
    record Relay(int nodeId, Endpoint endpoint, int timeoutMillis, Relayable request)
            implements BlobRequest, PayloadCarrier {
        public Request getRequest() {
            return (Request) request;
        }

        @Override
        public void forEachPayload(Consumer<Payload> action) {
            PayloadCarrier.visitPayloads(request, action);
        }
    }

    /**
     * Tells a node that it may have sent wrong content. It verifies its copy, and repairs it if it is damaged. Answered at once
     * by {@link Response.Done}.
     */
    @Tag(18)
    record ReportDamage(Digest digest) implements BlobRequest {}

    /**
     * Tells a replica that a download of a large blob begins, or has run for another {@link #INTERVAL_NANOS}. Answered by {@link
     * Response.HotBlob} if further nodes should serve the blob, and otherwise by {@link Response.Done}.
     */
    @Tag(40)
    record ReportDownload(Digest digest) implements BlobRequest {
        public static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    }

    /**
     * Begins or resumes the upload of a blob that is larger than {@link Limits#CHUNK_BYTES}. Answered by {@link
     * Response.UploadWindow} once the node grants some chunks, or after {@link #MAX_WAIT_NANOS} without a grant if other uploads
     * are making progress. The upload keeps its position in the node's queue if the client then asks again.
     *
     * @param uploadId random and not 0
     * @param mayShare whether chunks of the blob from other uploads, or a copy that the node has by now, may count as staged. If the
     *     whole then differs from the digest, a request fails with {@code CONTENT_NEEDED}, and the client starts again without sharing.
     *     Before it commits an upload that {@link Response.UploadWindow#isShared}, the client compares its own content with the digest
     * @param sharingNamespaceId the namespace of the later commit. Only its uploads share a file, so that wrong content cannot
     *     delay another namespace's upload
     */
    @Tag(19)
    record OpenUpload(
            long uploadId,
            Digest digest,
            long size,
            @Since(4) boolean mayShare,
            @Since(4) long sharingNamespaceId) implements Write {
        public static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

        public OpenUpload(long uploadId, Digest digest, long size) {
            this(uploadId, digest, size, false, Claim.DEFAULT_NAMESPACE_ID);
        }

        /** Whether {@code sharingNamespaceId} is stated. A forwarded upload has the default values, whatever its namespace. */
        public boolean hasNamespace() {
            return mayShare || sharingNamespaceId != Claim.DEFAULT_NAMESPACE_ID;
        }
    }

    /** Deletes what an upload has staged. Answered by {@link Response.Done}. */
    @Tag(9)
    record AbortUpload(long uploadId, Digest digest) implements Write {}

    /**
     * Asks whether an upload's unanswered chunks wait in a queue that moves. Answered by {@link Response.Done} if the node has
     * lately written a chunk of any upload, and otherwise fails with {@code UNAVAILABLE}.
     */
    @Tag(8)
    record CheckUploadProgress(Digest digest) implements Write {}

    /**
     * Lets gateways learn of each other's long writes of a blob, at its replicas. Answered by {@link Response.WriteAge}.
     *
     * @param ageMillis the age of the sender's write of complete and verified content, which it reports at each {@link
     *     #INTERVAL_NANOS}, or 0 if it only asks
     */
    @Tag(46)
    @Since(4)
    record ExchangeWriteAge(Digest digest, int ageMillis) implements BlobRequest {
        public static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    }
}
