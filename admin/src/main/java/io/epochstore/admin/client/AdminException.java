package io.epochstore.admin.client;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.ChangeProgress;
import io.epochstore.admin.api.ErrorResponse;
import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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

    /** The server is no ledger member, or its response does not fit the route's schema. */
    public static final String INVALID_RESPONSE = "INVALID_RESPONSE";

    private static final long serialVersionUID = 1;

    /** 0 if there was no response. */
    private final int httpStatus;

    private final String code;
    private final transient JsonNode body;

    AdminException(int httpStatus, JsonNode body) {
        ErrorResponse error = AdminJson.parseDocument(body, ErrorResponse.class);
        super(Objects.requireNonNullElse(error.message(), "HTTP status " + httpStatus));
        this.code = Objects.requireNonNullElse(error.code(), "");
        this.httpStatus = httpStatus;
        this.body = body;
    }

    AdminException(int httpStatus, String code, String message) {
        this(httpStatus, AdminJson.createDocument(new ErrorResponse(code, message)));
    }

    public String getCode() {
        return code;
    }

    /** Returns the blockers of an operation that was refused as {@link #UNSAFE}; empty for any other error. */
    public List<OperationBlocker> listBlockers() {
        return code.equals(UNSAFE)
                ? AdminJson.parseDocument(body, OperationStatus.class).blockers()
                : List.of();
    }

    /** Returns the step that an earlier attempt of a change of members is taking, or null. */
    @Nullable
    String findProgress() {
        return AdminJson.parseDocument(body, ChangeProgress.class).progress();
    }

    /** Returns the error document as it was received. */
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
