package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.process.OutputLinks;
import io.epochstore.core.runtime.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe client of an Epochstore cluster. One instance serves a whole process.
 *
 * <p>A blocking call throws {@link BlobNotFoundException} or {@link OperationFailedException}, and a future completes with
 * them. A local file error is an {@link UncheckedIOException}. Futures may complete on an I/O thread, so their dependent
 * actions must not block.
 */
public final class EpochstoreClient implements AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    /** Platform threads, since a write to a pipe would keep the carrier of a virtual thread for as long as it blocks. */
    private static final Executor BLOCKING_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("epochstore-client-output-", 0).daemon().factory());

    private final LoopPool pool;
    private final AtomicReference<@Nullable UUID> clusterId;
    private final String namespaceName;

    /** The outputs of the ended downloads whose results wait for a write. */
    private final Set<ClosableOutput> closingOutputs;

    EpochstoreClient(LoopPool pool, AtomicReference<@Nullable UUID> clusterId) {
        this(pool, clusterId, Namespace.DEFAULT_NAME, ConcurrentHashMap.newKeySet());
    }

    private EpochstoreClient(
            LoopPool pool,
            AtomicReference<@Nullable UUID> clusterId,
            String namespaceName,
            Set<ClosableOutput> closingOutputs) {
        this.pool = pool;
        this.clusterId = clusterId;
        this.namespaceName = namespaceName;
        this.closingOutputs = closingOutputs;
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /**
     * Returns a view whose writes, existence checks and listings use the namespace {@code name}. Reads find a blob in any namespace.
     * The view shares this client's threads and connections, so closing either closes both.
     *
     * @throws IllegalArgumentException if no namespace can have {@code name}
     */
    public EpochstoreClient withNamespace(String name) {
        String error = Namespace.findNameError(name);
        if (error != null) {
            throw new IllegalArgumentException(error);
        }
        return new EpochstoreClient(pool, clusterId, name, closingOutputs);
    }

    /** Returns null if the builder named no cluster, and no node has answered yet. */
    public @Nullable UUID findClusterId() {
        return clusterId.get();
    }

    /** Returns the newest map that this client has fetched, or null if no node has answered yet. It may be outdated. */
    public @Nullable ClusterMap findNewestMap() {
        return pool.queryLoops(client -> Optional.ofNullable(client.context.router.findMap())).stream()
                .flatMap(Optional::stream)
                .max(Comparator.comparingLong(ClusterMap::epoch))
                .orElse(null);
    }

    public String getNamespaceName() {
        return namespaceName;
    }

    /** Saves {@code content}, which the caller must not modify before the call completes. */
    public PutResult.Saved put(byte[] content) {
        return pool.awaitResult(() -> putAsync(content));
    }

    public CompletableFuture<PutResult.Saved> putAsync(byte[] content) {
        return submitOperation(
                (loop, callback) -> selectClient(loop).put(content, callback), EpochstoreClient::requireSaved);
    }

    /** Saves {@code content}, and hashes it only if no replica has to receive it. A wrong {@code digest} fails with {@code DIGEST_MISMATCH}. */
    public CompletableFuture<PutResult.Saved> putAsync(Digest digest, byte[] content) {
        return submitOperation(
                (loop, callback) -> selectClient(loop).putVerified(digest, BlobSource.fromBytes(content), callback),
                EpochstoreClient::requireSaved);
    }

    /** As {@link #putAsync(Digest, byte[])}, for a source that {@code sourceFactory} creates on the loop that will read it. One that {@linkplain BlobSource#isTrusted is trusted} is never hashed here. */
    public PutResult.Saved put(Digest digest, Function<EventLoop, BlobSource> sourceFactory) {
        return pool.awaitResult(() -> submitOperation(
                (loop, callback) -> {
                    BlobSource source = sourceFactory.apply(loop.eventLoop());
                    if (source.isTrusted()) {
                        selectClient(loop).put(digest, source, callback);
                    } else {
                        selectClient(loop).putVerified(digest, source, callback);
                    }
                },
                EpochstoreClient::requireSaved));
    }

    /** Saves a regular file of any size, in bounded memory. */
    public PutResult.Saved put(Path file) {
        try {
            // A pipe or device reports size 0, and would be saved as the empty blob.
            if (Files.exists(file) && !Files.isRegularFile(file)) {
                throw new IOException("not a regular file");
            }
            FileChannel channel = FileChannel.open(file);
            AtomicReference<@Nullable IOException> readError = new AtomicReference<>();
            try {
                long size = channel.size();
                Failed excess = FileSource.findExcessContent(channel, size);
                if (excess != null) {
                    throw new OperationFailedException(excess);
                }
                // After a success the source closes the channel, once the third copy is sent.
                return pool.awaitResult(() -> submitOperation(
                        (loop, callback) -> selectClient(loop)
                                .put(new FileSource(loop.eventLoop(), channel, size, true, readError::set), callback),
                        EpochstoreClient::requireSaved));
            } catch (IOException | RuntimeException e) {
                IOException cause = readError.get();
                channel.close();
                throwIfPresent(cause);
                throw e;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read file=%s: %s".formatted(file, e), e);
        }
    }

    public CompletableFuture<PutResult.Saved> putAsync(Path file) {
        return pool.submitFileTransfer(() -> put(file));
    }

    /** Returns a blob's verified content. */
    public byte[] get(Digest digest) {
        return pool.awaitResult(() -> getAsync(digest));
    }

    public CompletableFuture<byte[]> getAsync(Digest digest) {
        return getRangeAsync(digest, 0, Long.MAX_VALUE);
    }

    /** Downloads a blob and returns its size. {@code file}, or the file that it links to, is replaced only once the whole blob is verified. */
    public long get(Digest digest, Path file) {
        AtomicLong size = new AtomicLong();
        try {
            Path target = OutputLinks.resolveLinks(file);
            if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)
                    && !Files.isRegularFile(target, LinkOption.NOFOLLOW_LINKS)) {
                throw new IOException("not a regular file; pass an OutputStream instead");
            }
            TemporaryFiles.replaceEntry(target, temporaryFile -> {
                try (FileChannel channel = TemporaryFiles.createLockedFile(temporaryFile)) {
                    copyPermissions(target, temporaryFile);
                    size.set(downloadToChannel(digest, channel));
                }
            });
            return size.get();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write file=%s: %s".formatted(file, e), e);
        }
    }

    public CompletableFuture<Long> getAsync(Digest digest, Path file) {
        return pool.submitFileTransfer(() -> get(digest, file));
    }

    /**
     * Downloads a blob and returns its size. If a replica's copy fails the digest, the download begins again at offset 0, so
     * {@code output} is verified only once the call has returned.
     */
    public long get(Digest digest, BlobOutput output) {
        return pool.awaitResult(() -> submitDownload(digest, output, true));
    }

    /** Streams a blob and returns its size. The last bytes are written only if the whole blob matches its digest. */
    public long get(Digest digest, OutputStream output) {
        return pool.awaitResult(() -> getAsync(digest, output));
    }

    public CompletableFuture<Long> getAsync(Digest digest, OutputStream output) {
        return submitDownload(digest, (_, content) -> output.write(content.toArray()), false);
    }

    /** Returns up to {@code maxLength} bytes from {@code offset}; none if {@code offset} is past the end. */
    public byte[] getRange(Digest digest, long offset, long maxLength) {
        return pool.awaitResult(() -> getRangeAsync(digest, offset, maxLength));
    }

    public CompletableFuture<byte[]> getRangeAsync(Digest digest, long offset, long maxLength) {
        return submitOperation(
                (loop, callback) -> loop.client().getRange(digest, offset, maxLength, callback),
                (GetResult result) -> requireFound(digest, result).content());
    }

    /** Returns a blob's size. Use {@link #findMissing} to decide whether an upload can be skipped. */
    public long getSize(Digest digest) {
        return pool.awaitResult(() -> getSizeAsync(digest));
    }

    public CompletableFuture<Long> getSizeAsync(Digest digest) {
        return submitOperation(
                (loop, callback) -> loop.client().getSize(digest, callback),
                (GetResult result) -> requireFound(digest, result).size());
    }

    /** An existence check by {@link Evidence#CONTENT}. */
    public ExistenceResult.Checked findMissing(List<Digest> digests) {
        return findMissing(digests, Evidence.CONTENT);
    }

    /** Returns which of up to {@link Limits#MAX_BATCH_DIGESTS} blobs need to be uploaded. All others are saved. */
    public ExistenceResult.Checked findMissing(List<Digest> digests, Evidence evidence) {
        return pool.awaitResult(() -> findMissingAsync(digests, evidence));
    }

    public CompletableFuture<ExistenceResult.Checked> findMissingAsync(List<Digest> digests) {
        return findMissingAsync(digests, Evidence.CONTENT);
    }

    public CompletableFuture<ExistenceResult.Checked> findMissingAsync(List<Digest> digests, Evidence evidence) {
        Objects.requireNonNull(evidence, "evidence");
        List<Digest> copy = List.copyOf(digests);
        return submitOperation(
                (loop, callback) -> selectClient(loop).findMissing(copy, evidence, callback),
                EpochstoreClient::requireChecked);
    }

    /**
     * Returns the next page of the namespace's blobs, which has up to {@link Limits#MAX_BATCH_DIGESTS}. Needs the {@code write} role.
     *
     * @param afterDigest null for the first page, and then {@link ListResult.Page#nextAfterDigest} or any other digest
     */
    public ListResult.Page listBlobs(@Nullable Digest afterDigest) {
        return pool.awaitResult(() -> listBlobsAsync(afterDigest));
    }

    public CompletableFuture<ListResult.Page> listBlobsAsync(@Nullable Digest afterDigest) {
        return submitOperation(
                (loop, callback) -> selectClient(loop).listBlobs(afterDigest, Limits.MAX_BATCH_DIGESTS, callback),
                EpochstoreClient::requirePage);
    }

    /**
     * Lists from {@code firstDigest} toward the end of its partition, so that it needs no replica of another one. The page's {@link
     * ListResult.Page#nextAfterDigest} is never null.
     */
    public ListResult.Page listPartition(Digest firstDigest) {
        return pool.awaitResult(() -> submitOperation(
                (loop, callback) -> selectClient(loop).listPartition(firstDigest, callback),
                EpochstoreClient::requirePage));
    }

    /** Returns the I/O threads, for a caller such as a load generator that runs its own code on them. */
    public List<ClientLoop> listLoops() {
        return pool.listLoops().stream()
                .map(loop -> new ClientLoop(loop.eventLoop(), selectClient(loop)))
                .toList();
    }

    /** Waits up to a second for operations and third copies in progress, and then fails those that remain. */
    @Override
    public void close() {
        close(CLOSE_TIMEOUT);
    }

    void close(Duration timeout) {
        pool.close(timeout);
        closingOutputs.forEach(output -> output.closeOutput().complete(null));
    }

    private ProtocolClient selectClient(ClientLoop loop) {
        return loop.client().withNamespace(namespaceName);
    }

    private <R, T> CompletableFuture<T> submitOperation(
            BiConsumer<ClientLoop, Consumer<R>> operation, Function<R, T> converter) {
        try {
            return pool.submitOperation(operation, converter);
        } catch (OperationFailedException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Completes only once {@code output} is no longer in use, or this client is closed, since the caller may reuse it. */
    private CompletableFuture<Long> submitDownload(Digest digest, BlobOutput output, boolean canRestart) {
        ClosableOutput closableOutput = new ClosableOutput(output);
        CompletableFuture<Long> download = submitOperation(
                (loop, callback) -> {
                    var sink = new BlockingSink(loop.eventLoop(), BLOCKING_EXECUTOR, closableOutput, canRestart);
                    loop.client().stream(digest, 0, Long.MAX_VALUE, sink, callback);
                },
                (GetResult result) -> requireFound(digest, result).size());
        return download.handle((_, _) -> closableOutput)
                .thenCompose(this::closeOutput)
                .thenCompose(_ -> download);
    }

    private CompletableFuture<Void> closeOutput(ClosableOutput output) {
        closingOutputs.add(output);
        return output.closeOutput().thenRun(() -> closingOutputs.remove(output));
    }

    private long downloadToChannel(Digest digest, FileChannel channel) throws IOException {
        AtomicReference<@Nullable IOException> writeError = new AtomicReference<>();
        try {
            return get(digest, (offset, content) -> {
                try {
                    BlobOutput.fromChannel(channel).writeContent(offset, content);
                } catch (IOException e) {
                    writeError.set(e);
                    throw e;
                }
            });
        } catch (OperationFailedException e) {
            throwIfPresent(writeError.get());
            throw e;
        }
    }

    /** The protocol reports a local file error as unavailability. */
    private static void throwIfPresent(@Nullable IOException fileError) throws IOException {
        if (fileError != null) {
            throw fileError;
        }
    }

    /** The replacement of a private file must not become readable by others. */
    private static void copyPermissions(Path source, Path target) throws IOException {
        PosixFileAttributeView view = Files.getFileAttributeView(source, PosixFileAttributeView.class);
        if (view != null && Files.isRegularFile(source)) {
            Files.setPosixFilePermissions(target, view.readAttributes().permissions());
        }
    }

    private static PutResult.Saved requireSaved(PutResult result) {
        return switch (result) {
            case PutResult.Saved saved -> saved;
            case Failed failed -> throw new OperationFailedException(failed);
        };
    }

    private static GetResult.Found requireFound(Digest digest, GetResult result) {
        return switch (result) {
            case GetResult.Found found -> found;
            case GetResult.NotFound _ -> throw new BlobNotFoundException(digest);
            case Failed failed -> throw new OperationFailedException(failed);
        };
    }

    private static ListResult.Page requirePage(ListResult result) {
        return switch (result) {
            case ListResult.Page page -> page;
            case Failed failed -> throw new OperationFailedException(failed);
        };
    }

    private static ExistenceResult.Checked requireChecked(ExistenceResult result) {
        return switch (result) {
            case ExistenceResult.Checked checked -> checked;
            case Failed failed -> throw new OperationFailedException(failed);
        };
    }
}
