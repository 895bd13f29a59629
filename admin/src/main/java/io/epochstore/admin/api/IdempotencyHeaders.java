package io.epochstore.admin.api;

/** The headers with which a change can be repeated safely. */
public final class IdempotencyHeaders {
    /** In a request: identifies the attempts of one change. */
    public static final String KEY = "Idempotency-Key";

    /** In a response: no attempt with the request's key has another result or a further effect. */
    public static final String FINAL_RESULT = "Epochstore-Final-Result";

    private IdempotencyHeaders() {}
}
