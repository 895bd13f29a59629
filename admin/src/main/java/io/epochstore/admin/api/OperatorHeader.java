package io.epochstore.admin.api;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/**
 * The header that names the operator of a change. Its value is UTF-8. Browsers and the JDK cannot send such bytes, so it
 * may also have the percent-encoded form of RFC 8187, such as {@code UTF-8''Jos%C3%A9}.
 */
public final class OperatorHeader {
    public static final String NAME = "Epochstore-Operator";

    private static final String ENCODED_PREFIX = "UTF-8''";

    private OperatorHeader() {}

    public static String formatValue(String operator) {
        return ENCODED_PREFIX
                + URLEncoder.encode(operator, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /**
     * Returns the operator's name.
     *
     * @param value has one character for each byte of the header
     * @throws IllegalArgumentException if its percent-encoding is malformed
     */
    public static String parseValue(String value) {
        if (value.regionMatches(true, 0, ENCODED_PREFIX, 0, ENCODED_PREFIX.length())) {
            // Unlike in a form, a plus sign stands for itself.
            return URLDecoder.decode(
                    value.substring(ENCODED_PREFIX.length()).replace("+", "%2B"), StandardCharsets.UTF_8);
        }
        return new String(value.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    }
}
