package io.epochstore.client.mirror;

import io.epochstore.client.BlobSource;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.FileSource;
import io.epochstore.client.ListResult;
import io.epochstore.client.tree.FileDownload;
import io.epochstore.client.tree.TreeEntry;
import io.epochstore.client.tree.UploadWindow;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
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
import org.jspecify.annotations.Nullable;

/** The namespace of a client. Its replicas verify each blob that they receive. */
public final class BlobNamespace implements BlobCollection {
    private final EpochstoreClient client;
    private final Path spoolDirectory;
    private final UploadWindow window = new UploadWindow();

    /** The caller closes {@code client}. Large blobs on their way to another namespace wait in {@code spoolDirectory}. */
    public BlobNamespace(EpochstoreClient client, Path spoolDirectory) {
        this.client = client;
        this.spoolDirectory = spoolDirectory;
    }

    @Override
    public ListResult.Page listBlobs(@Nullable Digest afterDigest) {
        return client.listBlobs(afterDigest);
    }

    /** The check also renews the blobs that are present. */
    @Override
    public List<ListedBlob> findMissing(List<ListedBlob> blobs, boolean shouldVerify) {
        List<Digest> digests = blobs.stream().map(ListedBlob::digest).toList();
        Set<Digest> missingDigests =
                new HashSet<>(client.findMissing(digests, shouldVerify ? Evidence.CONTENT_ALWAYS : Evidence.INDEX)
                        .missing());
        return blobs.stream()
                .filter(blob -> missingDigests.contains(blob.digest()))
                .toList();
    }

    @Override
    public byte[] readBytes(ListedBlob blob) {
        return client.get(blob.digest());
    }

    /** The file has no name by the time that it has content, so a killed process leaves nothing. */
    @Override
    public FileChannel openFile(ListedBlob blob, LongConsumer byteListener) throws IOException {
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

    /** Both clients must have had an answer. */
    boolean isSameAs(BlobNamespace other) {
        return client.getNamespaceName().equals(other.client.getNamespaceName())
                && Objects.equals(client.findClusterId(), other.client.findClusterId());
    }

    void downloadBlob(ListedBlob blob, FileChannel channel, Path path, LongConsumer byteListener) throws IOException {
        new FileDownload(client, new TreeEntry.File("", blob.digest(), blob.size(), false), path, byteListener)
                .downloadContent(channel);
    }

    void uploadBytes(Digest digest, byte[] content) throws IOException {
        boolean wasSent = false;
        window.acquireBytes(content.length);
        try {
            wasSent = !client.put(digest, _ -> BlobSource.fromBytes(content)).wasAlreadySaved();
        } finally {
            window.releaseBytes(content.length, wasSent);
        }
    }

    /** Takes over {@code channel}. See {@link PacedSource} for {@code pacer}. */
    void uploadFile(ListedBlob blob, FileChannel channel, LongUnaryOperator pacer) throws IOException {
        try {
            // After a success the source closes the channel, once the third copy is sent.
            client.put(blob.digest(), loop -> new PacedSource(loop, new FileSource(loop, channel, blob.size()), pacer));
        } catch (RuntimeException e) {
            channel.close();
            throw e;
        }
    }
}
