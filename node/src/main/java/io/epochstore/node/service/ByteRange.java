package io.epochstore.node.service;

/**
 * A part of a blob whose size is not known yet.
 *
 * @param start the first offset; if negative, that many bytes before the end
 * @param maxLength the most bytes from there
 */
public record ByteRange(long start, long maxLength) {
    public static final ByteRange WHOLE = new ByteRange(0, Long.MAX_VALUE);

    public long getOffset(long blobSize) {
        return isSuffix() ? Math.max(0, blobSize + start) : start;
    }

    /** Returns 0 if the range selects no byte. */
    public long getLength(long blobSize) {
        return Math.clamp(blobSize - getOffset(blobSize), 0, maxLength);
    }

    boolean isSuffix() {
        return start < 0;
    }
}
