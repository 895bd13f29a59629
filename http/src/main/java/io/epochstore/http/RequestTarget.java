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
