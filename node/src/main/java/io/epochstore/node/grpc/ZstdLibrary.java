package io.epochstore.node.grpc;

import com.github.luben.zstd.util.Native;
import io.epochstore.core.runtime.EventLoop;
import io.grpc.Status;
import java.io.File;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads zstd's native library, which is unpacked to a file. A class of zstd-jni that fails to load it stays unusable, so none may be
 * used before this one has succeeded. Thread-safe.
 */
final class ZstdLibrary {
    private static final Logger LOG = LoggerFactory.getLogger(ZstdLibrary.class);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static volatile boolean isLoaded;
    private static boolean hasAttempted;
    private static long nextAttemptNanos;

    private ZstdLibrary() {}

    /** Returns whether zstd can be used. A failed attempt is repeated, since its cause may have been a shortage. */
    static boolean tryLoadLibrary(EventLoop loop) {
        return isLoaded || loadIfDue(loop.readNanos());
    }

    /** Throws {@link io.grpc.StatusRuntimeException} unless zstd can be used. */
    static void requireLibrary(EventLoop loop) {
        if (!tryLoadLibrary(loop)) {
            throw Status.UNAVAILABLE
                    .withDescription("this node cannot load the zstd library; see its log, or turn off compression")
                    .asRuntimeException();
        }
    }

    private static synchronized boolean loadIfDue(long nowNanos) {
        if (!isLoaded && (!hasAttempted || nowNanos - nextAttemptNanos >= 0)) {
            hasAttempted = true;
            nextAttemptNanos = nowNanos + RETRY_INTERVAL_NANOS;
            String directory = System.getProperty("io.netty.native.workdir");
            try {
                if (directory == null) {
                    Native.load();
                } else {
                    Native.load(new File(directory));
                }
                isLoaded = true;
            } catch (LinkageError e) {
                LOG.warn(
                        "cannot load zstd, so compressed gRPC calls fail; io.netty.native.workdir={} must be writable and not noexec: {}",
                        directory,
                        e.toString());
            }
        }
        return isLoaded;
    }
}
