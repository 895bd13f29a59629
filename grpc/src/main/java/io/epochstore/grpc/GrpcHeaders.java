package io.epochstore.grpc;

import io.grpc.Status;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The headers that gRPC defines for HTTP/2. */
final class GrpcHeaders {
    /** The timeout of a call that states none. */
    static final long NO_TIMEOUT = Long.MAX_VALUE;

    private static final AsciiString CLUSTER = AsciiString.cached("epochstore-cluster");
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/grpc");
    private static final AsciiString TIMEOUT_HEADER = AsciiString.cached("grpc-timeout");
    private static final AsciiString ENCODING_HEADER = AsciiString.cached("grpc-encoding");
    private static final AsciiString STATUS_HEADER = AsciiString.cached("grpc-status");
    private static final AsciiString MESSAGE_HEADER = AsciiString.cached("grpc-message");
    private static final int MAX_TIMEOUT_DIGIT_COUNT = 8;

    /** Keeps the trailers within one frame, and within the 8 KiB that clients accept. */
    private static final int MAX_MESSAGE_LENGTH = 2 << 10;

    /** Shared, and so never modified. */
    static final Http2Headers RESPONSE_HEADERS = createHeaders(HttpResponseStatus.OK);

    private static final Http2Headers OK_TRAILERS = addStatus(new DefaultHttp2Headers(false), Status.OK);

    private GrpcHeaders() {}

    /** Returns the whole response to a request that is no gRPC call, or null if it is one. */
    static @Nullable Http2Headers findHttpRefusal(Http2Headers request) {
        CharSequence contentType = request.get(HttpHeaderNames.CONTENT_TYPE);
        if (contentType == null
                || !AsciiString.regionMatches(contentType, true, 0, CONTENT_TYPE, 0, CONTENT_TYPE.length())) {
            return addStatus(
                    createHeaders(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE),
                    Status.INTERNAL.withDescription("content-type '%.80s' is not supported with HTTP/2, expected %s"
                            .formatted(contentType, CONTENT_TYPE)));
        }
        if (!AsciiString.contentEquals(HttpMethod.POST.asciiName(), request.method())) {
            return addStatus(
                    createHeaders(HttpResponseStatus.METHOD_NOT_ALLOWED),
                    Status.INTERNAL.withDescription(
                            "method '%.80s' is not supported, expected POST".formatted(request.method())));
        }
        return null;
    }

    /** The budget counts a message by its size on the wire, so it must not expand. Throws {@link io.grpc.StatusRuntimeException}. */
    static void checkEncoding(Http2Headers request) {
        CharSequence encoding = request.get(ENCODING_HEADER);
        if (encoding != null && !AsciiString.contentEquals(encoding, "identity")) {
            throw Status.UNIMPLEMENTED
                    .withDescription("grpc-encoding '%.80s' is not supported, expected identity".formatted(encoding))
                    .asRuntimeException();
        }
    }

    /** Returns the request's timeout or {@link #NO_TIMEOUT}, or throws {@link io.grpc.StatusRuntimeException}. */
    static long parseTimeoutNanos(Http2Headers request) {
        CharSequence text = request.get(TIMEOUT_HEADER);
        if (text == null) {
            return NO_TIMEOUT;
        }
        int digitCount = 0;
        long amount = 0;
        while (digitCount < text.length() && text.charAt(digitCount) >= '0' && text.charAt(digitCount) <= '9') {
            amount = 10 * amount + (text.charAt(digitCount++) - '0');
        }
        boolean hasAmount = digitCount >= 1 && digitCount <= MAX_TIMEOUT_DIGIT_COUNT && digitCount == text.length() - 1;
        TimeUnit unit = switch (hasAmount ? text.charAt(digitCount) : ' ') {
            case 'n' -> TimeUnit.NANOSECONDS;
            case 'u' -> TimeUnit.MICROSECONDS;
            case 'm' -> TimeUnit.MILLISECONDS;
            case 'S' -> TimeUnit.SECONDS;
            case 'M' -> TimeUnit.MINUTES;
            case 'H' -> TimeUnit.HOURS;
            default ->
                throw Status.INVALID_ARGUMENT
                        .withDescription(
                                "invalid grpc-timeout '%.80s', expected up to 8 digits and one of H, M, S, m, u and n"
                                        .formatted(text))
                        .asRuntimeException();
        };
        return unit.toNanos(amount);
    }

    /** Returns the headers that end a call. Without earlier headers they are the whole response. */
    static Http2Headers createTrailers(Status status, boolean hasSentHeaders) {
        if (!hasSentHeaders) {
            return addStatus(createHeaders(HttpResponseStatus.OK), status);
        }
        return status.equals(Status.OK) ? OK_TRAILERS : addStatus(new DefaultHttp2Headers(false), status);
    }

    /** Throws UNAVAILABLE if the call is meant for another cluster, whose node has had this address. */
    static void checkCluster(Http2Headers request, UUID clusterId) {
        String expectedId = findValue(request, CLUSTER);
        if (expectedId != null && !expectedId.equalsIgnoreCase(clusterId.toString())) {
            throw Status.UNAVAILABLE
                    .withDescription("the node does not belong to cluster_id=%.40s".formatted(expectedId))
                    .asRuntimeException();
        }
    }

    static @Nullable String findValue(Http2Headers request, AsciiString name) {
        CharSequence value = request.get(name);
        return value == null ? null : value.toString();
    }

    private static Http2Headers createHeaders(HttpResponseStatus status) {
        return new DefaultHttp2Headers(false)
                .status(status.codeAsText())
                .add(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE);
    }

    private static Http2Headers addStatus(Http2Headers headers, Status status) {
        headers.add(
                STATUS_HEADER, AsciiString.of(Integer.toString(status.getCode().value())));
        String description = status.getDescription();
        return description == null ? headers : headers.add(MESSAGE_HEADER, encodeDescription(description));
    }

    /** gRPC percent-encodes all but printable ASCII, and HTTP/2 permits no space at either end of a value. */
    private static String encodeDescription(String description) {
        var text = new StringBuilder();
        for (byte value : description.getBytes(StandardCharsets.UTF_8)) {
            if (text.length() >= MAX_MESSAGE_LENGTH) {
                break;
            }
            if (value >= ' ' && value <= '~' && value != '%') {
                text.append((char) value);
            } else {
                HexFormat.of().withUpperCase().toHexDigits(text.append('%'), value);
            }
        }
        return text.toString().strip();
    }
}
