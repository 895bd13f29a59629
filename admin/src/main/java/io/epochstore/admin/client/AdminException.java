package io.epochstore.admin.client;

import io.epochstore.common.Json;
import tools.jackson.databind.JsonNode;

/** An error response of the admin API, or the absence of any response. */
public final class AdminException extends RuntimeException {
    /** No member received the request. */
    public static final String UNREACHABLE = "UNREACHABLE";
    /** A safety check refused the request. It never takes effect. */
    public static final String UNSAFE = "UNSAFE";
    /** The ledger has no majority. The request never takes effect. */
    public static final String NO_QUORUM = "NO_QUORUM";
    /** The request may still take effect. Repeat it with the same idempotency key to find out. */
    public static final String OUTCOME_UNKNOWN = "OUTCOME_UNKNOWN";

    private static final long serialVersionUID = 1;

    /** 0 if there was no response. */
    private final int httpStatus;

    private final transient JsonNode body;

    AdminException(int httpStatus, JsonNode body) {
        super(body.path("message").asString("HTTP status " + httpStatus));
        this.httpStatus = httpStatus;
        this.body = body;
    }

    AdminException(int httpStatus, String code, String message) {
        this(httpStatus, Json.MAPPER.createObjectNode().put("code", code).put("message", message));
    }

    public String getCode() {
        return body.path("code").asString("");
    }

    /** Returns the whole error document, which for {@link #UNSAFE} lists the blockers. */
    public JsonNode getBody() {
        return body;
    }

    /** Whether another member, or the same one later, may serve the request. */
    public boolean isRetryable() {
        return httpStatus == 0 || httpStatus >= 502;
    }

    /** Whether the request was refused as unsafe or for lack of a quorum, and so never takes effect. */
    public boolean isRefusal() {
        return getCode().equals(UNSAFE) || getCode().equals(NO_QUORUM);
    }
}
