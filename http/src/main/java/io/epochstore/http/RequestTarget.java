package io.epochstore.http;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a request line's target (RFC 9112, section 3.2).
 *
 * @param authority null unless the target has the absolute form, which a client sends to a proxy
 * @param path as sent, without the query
 */
record RequestTarget(@Nullable String authority, String path) {
    private static final Pattern ABSOLUTE_FORM = Pattern.compile("https?://([^/@]+)(/.*)?", Pattern.CASE_INSENSITIVE);

    private static final String AUTHORITY_SYMBOLS = "-._~%!$&'()*+,;=:[]";

    /** Whether {@code text} has the origin, absolute or asterisk form. */
    static boolean isValid(String text) {
        if (text.startsWith("/") || text.equals("*")) {
            return true;
        }
        String authority = parseTarget(text).authority();
        return authority != null && isAuthority(authority);
    }

    /** Whether {@code text} has only the characters of a host and port, and so can be part of a URL in a response. */
    static boolean isAuthority(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character > '~'
                    || (!Character.isLetterOrDigit(character) && AUTHORITY_SYMBOLS.indexOf(character) < 0)) {
                return false;
            }
        }
        return true;
    }

    static RequestTarget parseTarget(String text) {
        int queryIndex = text.indexOf('?');
        String location = queryIndex < 0 ? text : text.substring(0, queryIndex);
        if (!location.startsWith("/")) {
            Matcher matcher = ABSOLUTE_FORM.matcher(location);
            if (matcher.matches()) {
                return new RequestTarget(matcher.group(1), Objects.requireNonNullElse(matcher.group(2), "/"));
            }
        }
        return new RequestTarget(null, location);
    }
}
