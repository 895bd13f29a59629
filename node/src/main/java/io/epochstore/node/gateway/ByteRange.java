package io.epochstore.node.gateway;

import io.epochstore.core.Limits;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One range of a {@code Range} header.
 *
 * @param start the first offset; if negative, that many bytes before the end
 * @param maxLength the most bytes from there
 */
record ByteRange(long start, long maxLength) {
    static final ByteRange WHOLE = new ByteRange(0, Long.MAX_VALUE);

    private static final Pattern SYNTAX =
            Pattern.compile("bytes=\\s*(?:(\\d+)-(\\d*)|-(\\d+))", Pattern.CASE_INSENSITIVE);

    /** Returns null for no header, and for a malformed or multiple range, which RFC 9110 lets a server ignore. */
    static @Nullable ByteRange parseHeader(@Nullable String header) {
        if (header == null) {
            return null;
        }
        Matcher matcher = SYNTAX.matcher(header);
        if (!matcher.matches()) {
            return null;
        }
        if (matcher.group(3) != null) {
            long length = parsePosition(matcher.group(3));
            return new ByteRange(-length, length);
        }
        long first = parsePosition(matcher.group(1));
        long last = matcher.group(2).isEmpty() ? Limits.MAX_BLOB_BYTES : parsePosition(matcher.group(2));
        return last < first ? null : new ByteRange(first, last - first + 1);
    }

    boolean isSuffix() {
        return start < 0;
    }

    long getOffset(long blobSize) {
        return isSuffix() ? Math.max(0, blobSize + start) : start;
    }

    /** Returns 0 if the range cannot be satisfied. */
    long getLength(long blobSize) {
        return Math.clamp(blobSize - getOffset(blobSize), 0, maxLength);
    }

    /** Saturates at the size of the largest blob, so that no arithmetic overflows. */
    private static long parsePosition(String digits) {
        return new BigInteger(digits)
                .min(BigInteger.valueOf(Limits.MAX_BLOB_BYTES))
                .longValue();
    }
}
