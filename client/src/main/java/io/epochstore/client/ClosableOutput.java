package io.epochstore.client;

import io.epochstore.core.Payload;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a download that has ended from writing to its output. Thread-safe. */
final class ClosableOutput implements BlobOutput {
    private final BlobOutput output;
    private CompletableFuture<@Nullable Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean isClosed;

    ClosableOutput(BlobOutput output) {
        this.output = output;
    }

    @Override
    public void writeContent(long offset, Payload content) throws IOException {
        CompletableFuture<@Nullable Void> write = beginWrite();
        try {
            output.writeContent(offset, content);
        } finally {
            write.complete(null);
        }
    }

    /** Refuses all further writes. The result completes once none is in progress. */
    synchronized CompletableFuture<@Nullable Void> closeOutput() {
        isClosed = true;
        return lastWrite;
    }

    private synchronized CompletableFuture<@Nullable Void> beginWrite() throws IOException {
        if (isClosed) {
            throw new IOException("the download has ended");
        }
        lastWrite = new CompletableFuture<>();
        return lastWrite;
    }
}
