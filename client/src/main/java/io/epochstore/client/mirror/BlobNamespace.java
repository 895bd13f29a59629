package io.epochstore.client.mirror;

import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.BlobSource;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.FileSource;
import io.epochstore.client.OperationFailedException;
import io.epochstore.client.tree.FileDownload;
import io.epochstore.client.tree.NamespaceListing;
import io.epochstore.client.tree.RetryPolicy;
import io.epochstore.client.tree.TreeEntry;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.map.ClusterMap;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** The namespace of a client. Its replicas verify each blob that they receive. */
public final class BlobNamespace extends BlobCollection {
    private static final Digest ABSENT_DIGEST = new Digest(0, 0, 0, 1);

    private final EpochstoreClient client;
    private final Path spoolDirectory;
    private volatile RetryPolicy retries;

    /** The caller closes {@code client}. Large blobs on their way to another namespace wait in {@code spoolDirectory}. */
    public BlobNamespace(EpochstoreClient client, Path spoolDirectory) {
        this.client = client;
        this.spoolDirectory = spoolDirectory;
        retries = new RetryPolicy(client);
    }

    @Override
    void listBlobs(PageVisitor visitor, MirrorTracker tracker) throws IOException {
        new NamespaceListing(client, retries, new NamespaceListing.Visitor() {
                    @Override
                    public void visitPage(List<ListedBlob> blobs) throws IOException {
                        visitor.visitPage(blobs);
                    }

                    @Override
                    public void visitFailure(Digest firstDigest, Digest lastDigest, OperationFailedException failure) {
                        tracker.addFailure("cannot list the digests from %s to %s: %s"
                                .formatted(firstDigest, lastDigest, failure.getMessage()));
                    }
                })
                .listBlobs();
    }

    /** The check also renews the blobs that are present. */
    @Override
    List<ListedBlob> findMissing(List<ListedBlob> blobs, boolean shouldVerify, MirrorTracker tracker)
            throws IOException {
        List<Digest> digests = blobs.stream().map(ListedBlob::digest).toList();
        Set<Digest> missingDigests =
                new HashSet<>(retries.findMissing(digests, shouldVerify ? Evidence.CONTENT_ALWAYS : Evidence.INDEX)
                        .missing());
        checkAvailable();
        tracker.addUnreadBlobs(shouldVerify ? 0 : blobs.size() - missingDigests.size());
        return blobs.stream()
                .filter(blob -> missingDigests.contains(blob.digest()))
                .toList();
    }

    @Override
    byte[] readBytes(ListedBlob blob) throws IOException {
        return retries.runTransfer(blob.size(), () -> client.get(blob.digest()));
    }

    @Override
    Set<Digest> getPurgedDigests() {
        ClusterMap map = client.findNewestMap();
        return map == null ? Set.of() : map.namespaces().purgeEpochs().keySet();
    }

    @Override
    void checkAvailable() {
        retries.checkNoOutage();
    }

    /** The file has no name by the time that it has content, so a killed process leaves nothing. */
    @Override
    FileChannel openFile(ListedBlob blob, LongConsumer byteListener) throws IOException {
        Path path = Files.createTempFile(spoolDirectory, "epochstore-mirror-", null);
        FileChannel channel = FileChannel.open(
                path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
        try {
            downloadBlob(blob, channel, path, byteListener);
            return channel;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** Forgets the failures of an earlier run. */
    void startRun() {
        retries = new RetryPolicy(client);
    }

    RetryPolicy getRetries() {
        return retries;
    }

    /** An idle client fetches no map, but the proof of an absence needs the newest one. */
    boolean haveFirstClaimsEnded() {
        var _ = client.findMissing(List.of(ABSENT_DIGEST), Evidence.INDEX);
        return retries.getGenerations().hasEnded();
    }

    /** Throws if the namespace, the token or the addresses are wrong. */
    void checkAccess() {
        if (!client.findMissing(List.of(Digest.EMPTY_BLOB), Evidence.INDEX)
                        .undecided()
                        .isEmpty()
                && client.findNewestMap() == null) {
            // Unlike a check, a listing names the cause.
            var _ = client.listBlobs(null);
        }
    }

    /** Whether the cluster serves {@code digest}, from any namespace. Renews nothing. */
    boolean isReadable(Digest digest) throws IOException {
        try {
            retries.runWithRetries(() -> client.getSize(digest));
            return true;
        } catch (BlobNotFoundException _) {
            return false;
        }
    }

    /** Both clients must have had an answer. */
    boolean isSameAs(BlobNamespace other) {
        return client.getNamespaceName().equals(other.client.getNamespaceName())
                && Objects.equals(client.findClusterId(), other.client.findClusterId());
    }

    void downloadBlob(ListedBlob blob, FileChannel channel, Path path, LongConsumer byteListener) throws IOException {
        new FileDownload(client, retries, new TreeEntry.File("", blob.digest(), blob.size(), false), path, byteListener)
                .downloadContent(channel);
    }

    void uploadBytes(Digest digest, byte[] content) throws IOException {
        retries.runTransfer(content.length, () -> client.put(digest, _ -> BlobSource.fromBytes(content)));
    }

    /** Each attempt takes over a new channel from {@code opener}. See {@link PacedSource} for {@code pacer}. */
    void uploadFile(ListedBlob blob, RetryPolicy.Operation<FileChannel> opener, LongUnaryOperator pacer)
            throws IOException {
        retries.runWithRetries(() -> {
            FileChannel channel = opener.run();
            try {
                // After a success the source closes the channel, once the third copy is sent.
                return client.put(
                        blob.digest(),
                        loop -> new PacedSource(loop, new FileSource(loop, channel, blob.size()), pacer));
            } catch (RuntimeException e) {
                channel.close();
                throw e;
            }
        });
    }
}
