package io.epochstore.client.mirror;

import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** The source or the target of a {@link Mirror}, for one run at a time. Thread-safe. */
public abstract sealed class BlobCollection permits BlobDirectory, BlobNamespace {
    /** Receives a listing, on any thread. */
    interface PageVisitor {
        void visitPage(List<ListedBlob> blobs) throws IOException;
    }

    /** Passes every blob to {@code visitor}, roughly in the order of their digests. A range that cannot be listed goes to {@code tracker}. */
    abstract void listBlobs(PageVisitor visitor, MirrorTracker tracker) throws IOException;

    /** Returns those of {@code blobs} that have to be copied here, and counts the others that it has not read in {@code tracker}. */
    abstract List<ListedBlob> findMissing(List<ListedBlob> blobs, boolean shouldVerify, MirrorTracker tracker)
            throws IOException;

    /** Returns the content of a small blob. A directory does not verify it. */
    abstract byte[] readBytes(ListedBlob blob) throws IOException;

    /**
     * Returns a file with the content of a large blob. A directory does not verify it.
     *
     * @param byteListener receives the size of each chunk that has to be downloaded, and may block
     */
    abstract FileChannel openFile(ListedBlob blob, LongConsumer byteListener) throws IOException;

    /** Returns the digests that the cluster has purged. Valid once the listing has begun. */
    abstract Set<Digest> getPurgedDigests();

    /** Throws if the collection has become unusable, so that a failure concerns more than one blob. */
    abstract void checkAvailable() throws IOException;
}
