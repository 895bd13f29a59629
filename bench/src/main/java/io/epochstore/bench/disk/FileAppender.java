package io.epochstore.bench.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The group commit of one storage node: each batch is one append to a file and one {@code fdatasync}. */
final class FileAppender implements Callable<FileAppender.Totals> {
    /** What an appender has written. */
    record Totals(long byteCount, long syncCount) {}

    /** {@code onDurable} runs on the appender's thread. */
    record Append(long byteCount, Runnable onDurable) {}

    private final Path path;
    private final ByteBuffer randomBytes;
    private final long intervalNanos;
    private final Queue<Append> queue = new ConcurrentLinkedQueue<>();
    private volatile boolean isInputEnded;

    /** Batches start at least {@code intervalNanos} apart, and take their content from {@code randomBytes}. */
    FileAppender(Path path, ByteBuffer randomBytes, long intervalNanos) {
        this.path = path;
        this.randomBytes = randomBytes;
        this.intervalNanos = intervalNanos;
    }

    void submitAppend(Append append) {
        queue.add(append);
    }

    /** Makes {@link #call} return once the submitted appends are durable. */
    void endInput() {
        isInputEnded = true;
    }

    @Override
    public Totals call() throws IOException, InterruptedException {
        long syncCount = 0;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            while (!isInputEnded || !queue.isEmpty()) {
                long startNanos = System.nanoTime();
                if (!queue.isEmpty()) {
                    commitBatch(file);
                    syncCount++;
                }
                TimeUnit.NANOSECONDS.sleep(startNanos + intervalNanos - System.nanoTime());
            }
            return new Totals(file.size(), syncCount);
        }
    }

    private void commitBatch(FileChannel file) throws IOException {
        List<Append> batch = new ArrayList<>();
        long remainingBytes = 0;
        for (Append append = queue.poll(); append != null; append = queue.poll()) {
            batch.add(append);
            remainingBytes += append.byteCount();
        }
        while (remainingBytes > 0) {
            int length = (int) Math.min(remainingBytes, randomBytes.capacity());
            int offset = ThreadLocalRandom.current().nextInt(randomBytes.capacity() - length + 1);
            remainingBytes -= file.write(randomBytes.slice(offset, length));
        }
        file.force(false);
        batch.forEach(append -> append.onDurable().run());
    }
}
