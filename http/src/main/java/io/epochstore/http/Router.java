package io.epochstore.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps requests to handlers. A pattern is a path in which a segment <code>{name}</code> matches any one segment. The first
 * matching route wins, and a GET route also serves HEAD. Not modified once its server has started.
 */
public final class Router {
    public static final int DEFAULT_MAX_BODY_BYTES = 1 << 20;
    private static final int STREAMING = -1;

    private record Route(
            HttpMethod method, List<String> segments, AccessPolicy policy, int maxBodyBytes, HttpHandler handler) {
        boolean acceptsMethod(HttpMethod requestMethod) {
            return method.equals(requestMethod)
                    || (method.equals(HttpMethod.GET) && requestMethod.equals(HttpMethod.HEAD));
        }

        /** Returns the path parameters, or null if the path does not match. */
        @Nullable
        Map<String, String> matchPath(String[] pathSegments) {
            if (pathSegments.length != segments.size()) {
                return null;
            }
            Map<String, String> parameters = HashMap.newHashMap(1);
            for (int index = 0; index < pathSegments.length; index++) {
                String segment = segments.get(index);
                if (segment.startsWith("{")) {
                    parameters.put(segment.substring(1, segment.length() - 1), pathSegments[index]);
                } else if (!segment.equals(pathSegments[index])) {
                    return null;
                }
            }
            return parameters;
        }
    }

    private final List<Route> routes = new ArrayList<>();
    private BiConsumer<HttpExchange, HttpResponseStatus> responseListener = (exchange, status) -> {};

    /** Adds a route whose handler runs once the request body, of up to {@link #DEFAULT_MAX_BODY_BYTES}, is in memory. */
    public Router addRoute(HttpMethod method, String pattern, AccessPolicy policy, HttpHandler handler) {
        return addRoute(method, pattern, policy, DEFAULT_MAX_BODY_BYTES, handler);
    }

    public Router addRoute(
            HttpMethod method, String pattern, AccessPolicy policy, int maxBodyBytes, HttpHandler handler) {
        routes.add(new Route(method, List.of(splitPath(pattern)), policy, maxBodyBytes, handler));
        return this;
    }

    /** Adds a route whose handler runs when the request head arrives, and may call {@link HttpExchange#readBody}. */
    public Router addStreamingRoute(HttpMethod method, String pattern, AccessPolicy policy, HttpHandler handler) {
        return addRoute(method, pattern, policy, STREAMING, handler);
    }

    /** Calls {@code listener} on the loop before the head of any response is sent. It may set headers. */
    public Router setResponseListener(BiConsumer<HttpExchange, HttpResponseStatus> listener) {
        responseListener = listener;
        return this;
    }

    void notifyResponse(HttpExchange exchange, HttpResponseStatus status) {
        responseListener.accept(exchange, status);
    }

    void dispatch(HttpExchange exchange, MemoryBudget bodyBudget) {
        String[] pathSegments = splitPath(exchange.getPath());
        for (Route route : routes) {
            Map<String, String> parameters =
                    route.acceptsMethod(exchange.getMethod()) ? route.matchPath(pathSegments) : null;
            if (parameters == null) {
                continue;
            }
            exchange.setPathParameters(parameters);
            route.policy().authorizeRequest(exchange);
            if (route.maxBodyBytes() == STREAMING) {
                route.handler().handleExchange(exchange);
            } else {
                BodyAggregator.aggregateBody(exchange, route.maxBodyBytes(), bodyBudget, route.handler());
            }
            return;
        }
        refuseUnroutedRequest(exchange, pathSegments);
    }

    private void refuseUnroutedRequest(HttpExchange exchange, String[] pathSegments) {
        String allowedMethods = routes.stream()
                .filter(route -> route.matchPath(pathSegments) != null)
                .map(route -> route.method().equals(HttpMethod.GET)
                        ? "GET, HEAD"
                        : route.method().name())
                .collect(Collectors.joining(", "));
        if (allowedMethods.isEmpty()) {
            exchange.sendError(HttpResponseStatus.NOT_FOUND, "UNKNOWN_PATH", "unknown path " + exchange.getPath());
        } else {
            exchange.setHeader(HttpHeaderNames.ALLOW, allowedMethods)
                    .sendError(
                            HttpResponseStatus.METHOD_NOT_ALLOWED,
                            "METHOD_NOT_ALLOWED",
                            "method %s is not allowed, expected %s".formatted(exchange.getMethod(), allowedMethods));
        }
    }

    private static String[] splitPath(String path) {
        return path.split("/", -1);
    }
}
