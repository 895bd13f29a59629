package io.epochstore.bench.driver;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * The store under test, as one client instance sees it. Confined to that instance's loop. Each call includes the
 * client's retries, and passes exactly one {@link Reply} to its handler.
 */
public interface BlobDriver {
    /** Writes a blob of up to {@link Limits#CHUNK_BYTES}. */
    void putBytes(Digest digest, byte[] bytes, Consumer<Reply> handler);

    /** Writes a blob that is generated as it is sent. */
    void putStream(Digest digest, BlobContent content, Consumer<Reply> handler);

    /** Reads a blob into {@code verifier}. */
    void getBlob(Digest digest, ContentVerifier verifier, Consumer<Reply> handler);

    void findMissing(List<Digest> digests, IntToLongFunction sizeByIndex, Consumer<Reply> handler);

    /** Has the later calls use this namespace instead of {@code default}. */
    void selectNamespace(String name);

    /** Returns the client's own counters, such as retries and hedged requests. */
    Map<String, Long> getCounters();

    /** Returns the time within which an operation on {@code size} bytes must succeed: 5 s, plus 1 s per 8 MiB. */
    static long computeTimeoutNanos(long size) {
        return RunClock.toNanos(5 + (size <= Limits.MAX_INLINE_BYTES ? 0 : size / (double) (8 << 20)));
    }
}
