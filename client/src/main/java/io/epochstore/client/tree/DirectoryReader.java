package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads single directories of stored trees, through {@code cache} if there is one. Thread-safe. */
record DirectoryReader(
        EpochstoreClient client,
        RetryPolicy retries,
        @Nullable BlobCache cache) {
    DirectoryReader(EpochstoreClient client) {
        this(client, new RetryPolicy(client), null);
    }

    DirectoryId findRoot(Digest digest) throws IOException {
        return digest.equals(Digest.EMPTY_BLOB)
                ? DirectoryId.EMPTY
                : new DirectoryId(digest, retries.runWithRetries(() -> client.getSize(digest)));
    }

    /** Returns the entry at {@code path}, without following links, or throws {@link PathNotFoundException}. The root has an empty name. */
    TreeEntry findEntry(Digest digest, TreePath path) throws IOException {
        TreeEntry entry = new TreeEntry.Directory("", findRoot(digest));
        for (String name : path.names()) {
            entry = findChild(listChildren(entry, path), name, path);
        }
        return entry;
    }

    /** Returns the entries of {@code parent}, which {@code path} passes through. */
    List<TreeEntry> listChildren(TreeEntry parent, TreePath path) throws IOException {
        if (!(parent instanceof TreeEntry.Directory directory)) {
            throw new PathNotFoundException("the tree has no path '%s': '%s' is %s"
                    .formatted(
                            path,
                            parent.name(),
                            parent instanceof TreeEntry.Link link ? "a link to " + link.target() : "a file"));
        }
        return readDirectory(directory.id());
    }

    /** Reads a directory that must be within {@link TreeLimits} by itself. */
    List<TreeEntry> readDirectory(DirectoryId id) throws IOException {
        TreeLimits limits = new TreeLimits();
        limits.addEncodedDirectory(id.size());
        return readDirectory(id, entry -> limits.addEntry(entry, 1));
    }

    static TreeEntry findChild(List<TreeEntry> entries, String name, TreePath path) {
        TreeEntry child = DirectoryCodec.findEntry(entries, name);
        if (child == null) {
            throw new PathNotFoundException("the tree has no path '%s': '%s' does not exist".formatted(path, name));
        }
        return child;
    }

    /** See {@link DirectoryCodec#decodeDirectory}. The caller has checked the size of {@code id} against {@link TreeLimits}. */
    List<TreeEntry> readDirectory(DirectoryId id, Consumer<TreeEntry> limitCheck) throws IOException {
        AtomicReference<byte @Nullable []> cachedContent = new AtomicReference<>();
        if (cache != null && id.size() > 0) {
            cache.useBlob(
                    id.digest(),
                    id.size(),
                    /* shouldWait= */ true,
                    channel -> Channels.newOutputStream(channel).write(downloadContent(id)),
                    channel -> cachedContent.set(
                            Channels.newInputStream(channel.position(0)).readAllBytes()));
        }
        byte[] content = cachedContent.get();
        return DirectoryCodec.decodeDirectory(id.digest(), content == null ? downloadContent(id) : content, limitCheck);
    }

    private byte[] downloadContent(DirectoryId id) throws IOException {
        // One more byte shows that the blob is longer than its parent says.
        byte[] content = id.digest().equals(Digest.EMPTY_BLOB)
                ? new byte[0]
                : retries.runTransfer(id.size(), () -> client.getRange(id.digest(), 0, id.size() + 1));
        id.checkSize(content.length);
        return content;
    }
}
