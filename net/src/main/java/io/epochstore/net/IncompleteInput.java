package io.epochstore.net;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the memory of the messages that connections of type {@code C} have received in part. Pausing would not help, since only further
 * input completes one. So the connections that have been silent longest are evicted. Confined to one loop.
 */
public final class IncompleteInput<C> {
    private final long limitBytes;
    private final Consumer<C> evictor;
    private final SequencedMap<C, Integer> byteCounts = new LinkedHashMap<>();
    private long totalBytes;

    /** Creates a limit whose {@code evictor} drops a connection's input and closes it. */
    public IncompleteInput(long limitBytes, Consumer<C> evictor) {
        this.limitBytes = limitBytes;
        this.evictor = evictor;
    }

    /** Records that {@code connection} has been active, and now holds {@code byteCount}. */
    public void setByteCount(C connection, int byteCount) {
        totalBytes += byteCount - Objects.requireNonNullElse(byteCounts.remove(connection), 0);
        if (byteCount == 0) {
            return;
        }
        byteCounts.put(connection, byteCount);
        while (totalBytes >= limitBytes) {
            Map.Entry<C, Integer> oldest = byteCounts.pollFirstEntry();
            totalBytes -= oldest.getValue();
            evictor.accept(oldest.getKey());
        }
    }
}
