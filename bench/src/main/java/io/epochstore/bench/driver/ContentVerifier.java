package io.epochstore.bench.driver;

import io.epochstore.bench.blob.BlobContent;

/** Compares the bytes of one read with the expected content, as they arrive. */
public final class ContentVerifier {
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

    /** Starts again from the first byte, for a retry. Wrong bytes of an earlier attempt still count. */
    public void restartContent() {
        receivedBytes = 0;
    }

    public boolean isIntact() {
        return !hasMismatch && receivedBytes == expected.size();
    }
}
