package io.epochstore.bench.overload;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.ContentVerifier;
import io.epochstore.bench.driver.Reply;
import io.epochstore.core.Digest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/** Counts the operations of {@code driver} that have no reply yet in {@code pendingCount}. */
record CountingDriver(BlobDriver driver, LongAdder pendingCount) implements BlobDriver {
    @Override
    public void putBytes(Digest digest, byte[] bytes, Consumer<Reply> handler) {
        driver.putBytes(digest, bytes, countOperation(handler));
    }

    @Override
    public void putStream(Digest digest, BlobContent content, Consumer<Reply> handler) {
        driver.putStream(digest, content, countOperation(handler));
    }

    @Override
    public void getBlob(Digest digest, ContentVerifier verifier, Consumer<Reply> handler) {
        driver.getBlob(digest, verifier, countOperation(handler));
    }

    @Override
    public void findMissing(List<Digest> digests, IntToLongFunction sizeByIndex, Consumer<Reply> handler) {
        driver.findMissing(digests, sizeByIndex, countOperation(handler));
    }

    @Override
    public void selectNamespace(String name) {
        driver.selectNamespace(name);
    }

    @Override
    public Map<String, Long> getCounters() {
        return driver.getCounters();
    }

    private Consumer<Reply> countOperation(Consumer<Reply> handler) {
        pendingCount.increment();
        return reply -> {
            pendingCount.decrement();
            handler.accept(reply);
        };
    }
}
