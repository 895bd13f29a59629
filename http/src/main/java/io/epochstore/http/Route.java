package io.epochstore.http;

import io.netty.handler.codec.http.HttpMethod;

/**
 * One entry of a {@link Router}.
 *
 * @param maxBodyBytes the limit of the aggregated request body, or {@link #STREAMING}
 * @param isControl whether the route's requests are never queued or shed
 */
record Route(
        HttpMethod method,
        String pattern,
        AccessPolicy policy,
        int maxBodyBytes,
        boolean isControl,
        HttpHandler handler) {
    static final int STREAMING = -1;

    boolean acceptsMethod(HttpMethod requestMethod) {
        return method.equals(requestMethod) || (method.equals(HttpMethod.GET) && requestMethod.equals(HttpMethod.HEAD));
    }

    /** Compares without splitting, since every request does this for several routes. */
    boolean matchesPath(String path) {
        int pathIndex = 0;
        int patternIndex = 0;
        while (patternIndex < pattern.length()) {
            if (pattern.charAt(patternIndex) == '{') {
                patternIndex = findSegmentEnd(pattern, patternIndex);
                pathIndex = pattern.charAt(patternIndex - 2) == '*' ? path.length() : findSegmentEnd(path, pathIndex);
            } else if (pathIndex == path.length() || path.charAt(pathIndex++) != pattern.charAt(patternIndex++)) {
                return false;
            }
        }
        return pathIndex == path.length();
    }

    /** Returns the segment of a matching {@code path} that is at the position of <code>{name}</code>. */
    String getParameter(String path, String name) {
        int pathIndex = 0;
        int patternIndex = 0;
        while (patternIndex < pattern.length()) {
            int patternEnd = findSegmentEnd(pattern, patternIndex);
            int pathEnd = findSegmentEnd(path, pathIndex);
            if (patternEnd - patternIndex == name.length() + 2
                    && pattern.charAt(patternIndex) == '{'
                    && pattern.startsWith(name, patternIndex + 1)) {
                return path.substring(pathIndex, pathEnd);
            }
            patternIndex = patternEnd + 1;
            pathIndex = pathEnd + 1;
        }
        throw new IllegalArgumentException("pattern=%s has no parameter name=%s".formatted(pattern, name));
    }

    void serveExchange(HttpExchange exchange) {
        exchange.runGuarded(() -> {
            exchange.setRoute(this);
            policy.authorizeRequest(exchange);
            if (maxBodyBytes == STREAMING) {
                handler.handleExchange(exchange);
            } else if (exchange.hasSmallBody() || !exchange.moveToBulkLoop()) {
                exchange.aggregateBody(maxBodyBytes, handler);
            }
        });
    }

    private static int findSegmentEnd(String text, int startIndex) {
        int slashIndex = text.indexOf('/', startIndex);
        return slashIndex < 0 ? text.length() : slashIndex;
    }
}
