package io.epochstore.node.gateway;

import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.tree.DirectoryCodec;
import io.epochstore.client.tree.InvalidTreeException;
import io.epochstore.client.tree.TreeEntry;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.node.service.BlobService;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.function.Consumer;

/** Reads the directories of trees for the requests of one loop. Concurrent requests of all loops share a read. */
record DirectoryLoader(EventLoop loop, BlobService service, DirectoryCache cache) {
    /** The size in the ID of a root, which no parent records. */
    static final long UNKNOWN_SIZE = -1;

    /** Covers the encoded and the decoded form of a directory of files, for each encoded byte. */
    private static final int MEMORY_FACTOR = 4;

    private static final int BYTES_PER_ENTRY = 176;

    /** Passes the directory to {@code callback} on the loop, or else fails {@code exchange}. */
    void readDirectory(HttpExchange exchange, DirectoryId id, Consumer<CachedDirectory> callback) {
        readDirectory(exchange, id, /* isRepeat= */ false, callback);
    }

    private void readDirectory(
            HttpExchange exchange, DirectoryId id, boolean isRepeat, Consumer<CachedDirectory> callback) {
        if (service.isPurged(id.digest())) {
            exchange.sendError(
                    HttpResponseStatus.NOT_FOUND, "NOT_FOUND", "the directory %s is purged".formatted(id.digest()));
            return;
        }
        DirectoryCache.Slot slot = cache.getSlot(id);
        boolean isOwnLoad = slot.claimLoad();
        if (isOwnLoad) {
            runStep(slot, () -> startLoad(slot, id));
        }
        // Always a new task, so that a long path does not deepen the stack.
        var _ = slot.directory.whenComplete((directory, failure) -> loop.execute(() -> {
            if (exchange.isComplete()) {
                return;
            }
            if (failure == null) {
                exchange.runGuarded(() -> callback.accept(directory));
            } else if (isOwnLoad || isRepeat || !isNotFound(failure)) {
                exchange.sendFailure(failure);
            } else {
                // A read that began before this request proves no absence for it (P6). The next one begins later.
                readDirectory(exchange, id, /* isRepeat= */ true, callback);
            }
        }));
    }

    private void startLoad(DirectoryCache.Slot slot, DirectoryId id) {
        if (id.digest().equals(Digest.EMPTY_BLOB) && id.size() <= 0) {
            slot.completeLoad(List.of());
        } else if (id.size() == UNKNOWN_SIZE) {
            service.readSize(
                    id.digest(),
                    result -> runStep(
                            slot,
                            () -> readContent(
                                    slot,
                                    new DirectoryId(
                                            id.digest(),
                                            requireFound(id, result).size()))));
        } else {
            readContent(slot, id);
        }
    }

    private void readContent(DirectoryCache.Slot slot, DirectoryId id) {
        slot.awaitBytes(
                DirectoryCache.BYTES_PER_DIRECTORY + MEMORY_FACTOR * id.size(),
                () -> loop.execute(() -> runStep(slot, () -> readReservedContent(slot, id))));
    }

    private void readReservedContent(DirectoryCache.Slot slot, DirectoryId id) {
        Consumer<GetResult> decoder = result -> {
            GetResult.Found found = requireFound(id, result);
            id.checkSize(found.size());
            slot.completeLoad(decodeDirectory(slot, id, found.content()));
        };
        service.readBytes(
                id.digest(),
                id.size() + 1,
                result -> loop.offload(() -> runStep(slot, () -> decoder.accept(result)), _ -> {}));
    }

    /** Short links take more memory than {@link #MEMORY_FACTOR} covers. */
    private static List<TreeEntry> decodeDirectory(DirectoryCache.Slot slot, DirectoryId id, byte[] content) {
        long[] neededBytes = {3L * content.length};
        return DirectoryCodec.decodeDirectory(id.digest(), content, entry -> {
            neededBytes[0] += entry instanceof TreeEntry.Link ? BYTES_PER_ENTRY : 0;
            if (neededBytes[0] > (long) MEMORY_FACTOR * content.length) {
                slot.reserveBytes(DirectoryCache.BYTES_PER_DIRECTORY + neededBytes[0]);
            }
        });
    }

    /** Returns whether {@code step} has succeeded. Otherwise the load has failed. */
    private static boolean runStep(DirectoryCache.Slot slot, Runnable step) {
        try {
            step.run();
            return true;
        } catch (InvalidTreeException e) {
            slot.failLoad(new HttpException(
                    HttpResponseStatus.UNPROCESSABLE_ENTITY, "INVALID_TREE", String.valueOf(e.getMessage())));
        } catch (RuntimeException | LinkageError e) {
            slot.failLoad(e);
        }
        return false;
    }

    private static GetResult.Found requireFound(DirectoryId id, GetResult result) {
        return switch (result) {
            case GetResult.Found found -> found;
            case GetResult.NotFound _ ->
                throw new HttpException(
                        HttpResponseStatus.NOT_FOUND, "NOT_FOUND", "no blob has the directory's digest " + id.digest());
            case Failed failure -> throw ApiErrors.convertFailure(failure);
        };
    }

    private static boolean isNotFound(Throwable failure) {
        return failure instanceof HttpException refusal && refusal.getStatus().equals(HttpResponseStatus.NOT_FOUND);
    }
}
