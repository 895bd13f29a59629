package io.epochstore.bench.driver;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.core.Payload;

/** Compares the bytes of one read with the expected content, as they arrive. */
public final class ContentVerifier {
    /** Small enough for the CPU's first-level cache. */
    private static final int COPY_BUFFER_BYTES = 8 << 10;

    private final BlobContent expected;
    private long receivedBytes;
    private boolean hasMismatch;

    public ContentVerifier(BlobContent expected) {
        this.expected = expected;
    }

    public long getExpectedSize() {
        return expected.size();
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    public void acceptBytes(byte[] bytes) {
        hasMismatch |= !expected.matchesBytes(receivedBytes, bytes);
        receivedBytes += bytes.length;
    }

    public void acceptPayload(Payload payload) {
        byte[] buffer = new byte[COPY_BUFFER_BYTES];
        payload.forEachPart(part -> {
            while (part.hasRemaining()) {
                int length = Math.min(buffer.length, part.remaining());
                part.get(buffer, 0, length);
                hasMismatch |= !expected.matchesBytes(receivedBytes, buffer, length);
                receivedBytes += length;
            }
        });
    }

    /** Starts again from the first byte, for a retry. Wrong bytes of an earlier attempt still count. */
    public void restartContent() {
        receivedBytes = 0;
    }

    public boolean isIntact() {
        return !hasMismatch && receivedBytes == expected.size();
    }
}
