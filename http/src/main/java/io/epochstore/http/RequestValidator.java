package io.epochstore.http;

import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses malformed and ambiguous requests, and headers that change the meaning of a body. The server decodes only chunked
 * framing, so a handler would take a compressed or partial body for the whole content.
 */
final class RequestValidator {
    private static final Pattern LIST_SEPARATOR = Pattern.compile("[,\\s]+");

    private RequestValidator() {}

    /** Returns why {@code request} cannot be passed to a handler, or null if it can. */
    static @Nullable HttpException findRefusal(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return describeDecoderFailure(request.decoderResult().cause());
        }
        HttpException refusal = findTargetRefusal(request);
        return refusal == null ? findBodyRefusal(request) : refusal;
    }

    /** Unlike RFC 9112, accepts a request without {@code Host}: there are no virtual hosts, and health checkers omit it. */
    private static @Nullable HttpException findTargetRefusal(HttpRequest request) {
        if (request.protocolVersion().majorVersion() != 1) {
            return new HttpException(
                    HttpResponseStatus.HTTP_VERSION_NOT_SUPPORTED,
                    "INVALID_REQUEST",
                    "%s is not supported, expected HTTP/1.1".formatted(request.protocolVersion()));
        }
        if (!RequestTarget.isValid(request.uri())) {
            return createRefusal("the request target", request.uri(), "a path, or a URL without a user name");
        }
        String host = findJoinedValues(request.headers(), HttpHeaderNames.HOST);
        return host == null || RequestTarget.isAuthority(host) ? null : createRefusal("Host", host, "one HOST[:PORT]");
    }

    private static @Nullable HttpException findBodyRefusal(HttpRequest request) {
        String transferCodings = findJoinedValues(request.headers(), HttpHeaderNames.TRANSFER_ENCODING);
        if (transferCodings != null && !request.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
            return createRefusal("Transfer-Encoding", transferCodings, "Content-Length or HTTP/1.1");
        }
        if (transferCodings != null && !transferCodings.equalsIgnoreCase("chunked")) {
            return createRefusal("Transfer-Encoding", transferCodings, "only 'chunked', or Content-Length");
        }
        if (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD)) {
            return null;
        }
        String contentCodings = findJoinedValues(request.headers(), HttpHeaderNames.CONTENT_ENCODING);
        if (contentCodings != null && !isIdentity(contentCodings)) {
            return createRefusal("Content-Encoding", contentCodings, "the blob itself or plain JSON as the body");
        }
        String contentRange = findJoinedValues(request.headers(), HttpHeaderNames.CONTENT_RANGE);
        return contentRange == null
                ? null
                : createRefusal("Content-Range", contentRange, "the whole content in one request");
    }

    static HttpException describeDecoderFailure(Throwable cause) {
        if (cause instanceof TooLongFrameException) {
            return new HttpException(
                    cause instanceof TooLongHttpLineException
                            ? HttpResponseStatus.REQUEST_URI_TOO_LONG
                            : HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "TOO_LARGE",
                    String.valueOf(cause.getMessage()));
        }
        String kind = cause instanceof PrematureChannelClosureException ? "truncated" : "malformed";
        return HttpException.createInvalidRequest("%s HTTP request: %s".formatted(kind, cause.getMessage()));
    }

    /** Repeated headers are equivalent to one with a comma-separated list (RFC 9110, section 5.3). */
    private static @Nullable String findJoinedValues(HttpHeaders headers, CharSequence name) {
        return headers.contains(name) ? String.join(", ", headers.getAll(name)) : null;
    }

    private static boolean isIdentity(String codings) {
        return LIST_SEPARATOR
                .splitAsStream(codings)
                .allMatch(coding -> coding.isEmpty() || coding.equalsIgnoreCase("identity"));
    }

    private static HttpException createRefusal(String partName, String value, String expected) {
        return HttpException.createInvalidRequest(
                "%s '%.80s' is not supported, expected %s".formatted(partName, value, expected));
    }
}
