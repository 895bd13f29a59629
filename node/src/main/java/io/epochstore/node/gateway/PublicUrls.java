package io.epochstore.node.gateway;

import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reconstructs the URL by which a client reached this node, which may be that of a reverse proxy. */
final class PublicUrls {
    private static final List<String> SCHEMES = List.of("http", "https");
    private static final Pattern PREFIX_SYNTAX = Pattern.compile("((?:/[\\w.~%!$&'()*+;=:@-]++)*+)/?");

    private PublicUrls() {}

    /** Returns the URL of the node's root, without a final slash. {@code ownScheme} is that of the node's own port. */
    static String getBaseUrl(HttpExchange exchange, String ownScheme) {
        String forwardedHost = findFirstValue(exchange, "x-forwarded-host");
        String authority = forwardedHost == null ? exchange.findAuthority() : forwardedHost;
        if (authority == null) {
            throw HttpException.createInvalidRequest("the Host header is missing");
        }
        String forwardedScheme = findFirstValue(exchange, "x-forwarded-proto");
        String scheme = SCHEMES.stream()
                .filter(name -> name.equalsIgnoreCase(forwardedScheme))
                .findAny()
                .orElse(ownScheme);
        return scheme + "://" + authority + getPathPrefix(exchange);
    }

    /** Returns what a proxy has removed from the start of the path, without a final slash. */
    static String getPathPrefix(HttpExchange exchange) {
        String prefix = findFirstValue(exchange, "x-forwarded-prefix");
        if (prefix == null) {
            return "";
        }
        Matcher matcher = PREFIX_SYNTAX.matcher(prefix);
        if (!matcher.matches()) {
            throw HttpException.createInvalidRequest(
                    "invalid X-Forwarded-Prefix '%.80s', expected a path such as /store".formatted(prefix));
        }
        return matcher.group(1);
    }

    /** In a chain of proxies, the first value comes from the one that the client addressed. */
    private static @Nullable String findFirstValue(HttpExchange exchange, String headerName) {
        String values = exchange.findHeader(headerName);
        return values == null || values.isBlank() ? null : values.split(",", 2)[0].strip();
    }
}
