package io.epochstore.node.gateway;

import io.epochstore.core.Limits;
import io.epochstore.node.service.ByteRange;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the {@code Range} header. */
final class RangeHeader {
    private static final Pattern SYNTAX =
            Pattern.compile("bytes=\\s*(?:(\\d+)-(\\d*)|-(\\d+))", Pattern.CASE_INSENSITIVE);

    private RangeHeader() {}

    /** Returns null for a malformed or multiple range, which RFC 9110 lets a server ignore. */
    static @Nullable ByteRange parseRange(String header) {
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

    /** Saturates at the size of the largest blob, so that no arithmetic overflows. */
    private static long parsePosition(String digits) {
        return new BigInteger(digits)
                .min(BigInteger.valueOf(Limits.MAX_BLOB_BYTES))
                .longValue();
    }
}
