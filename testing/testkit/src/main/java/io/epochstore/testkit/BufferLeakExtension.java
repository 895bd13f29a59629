package io.epochstore.testkit;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Fails a test class that leaves a pooled buffer unreleased. The build applies it to every class, and tracks every buffer. */
public final class BufferLeakExtension implements BeforeAllCallback, AfterAllCallback {
    private static final long COLLECTION_TIMEOUT_MILLIS = 5000;

    private final Queue<String> leakReports = new ConcurrentLinkedQueue<>();

    @Override
    public void beforeAll(ExtensionContext context) {
        ByteBufUtil.setLeakListener((_, records) -> leakReports.add(records));
    }

    @Override
    public void afterAll(ExtensionContext context) throws InterruptedException {
        // The references of the first collection are all enqueued before those of the second.
        collectGarbage();
        collectGarbage();
        // Netty reports leaks only when it allocates.
        ByteBufAllocator.DEFAULT.directBuffer(1).release();
        String report = String.join("\n", leakReports);
        leakReports.clear();
        if (!report.isEmpty()) {
            throw new AssertionError("a buffer was not released:" + report);
        }
    }

    private static void collectGarbage() throws InterruptedException {
        var queue = new ReferenceQueue<Object>();
        var sentinel = new WeakReference<>(new Object(), queue);
        try {
            System.gc();
            queue.remove(COLLECTION_TIMEOUT_MILLIS);
        } finally {
            Reference.reachabilityFence(sentinel);
        }
    }
}
