package io.epochstore.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** A refusal that the client receives as {@code {"code", "message"}}. */
public final class HttpException extends RuntimeException {
    private final int statusCode;
    private final String code;

    public HttpException(HttpResponseStatus status, String code, String message) {
        super(message, null, false, false);
        this.statusCode = status.code();
        this.code = code;
    }

    public static HttpException createInvalidRequest(String message) {
        return new HttpException(HttpResponseStatus.BAD_REQUEST, "INVALID_REQUEST", message);
    }

    public static HttpException createTooLarge(String message) {
        return new HttpException(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "TOO_LARGE", message);
    }

    public static HttpException createOverloaded(String message) {
        return new HttpException(HttpResponseStatus.SERVICE_UNAVAILABLE, "OVERLOADED", message);
    }

    public HttpResponseStatus getStatus() {
        return HttpResponseStatus.valueOf(statusCode);
    }

    public String getCode() {
        return code;
    }
}
