package io.epochstore.client;

import io.epochstore.core.message.ErrorCode;

/** The operation got no answer, even after the client's retries. A failed write may still have been saved. */
public final class OperationFailedException extends EpochstoreException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public OperationFailedException(Failed failed) {
        super(failed.code() + ": " + failed.message());
        code = failed.code();
    }

    public ErrorCode getCode() {
        return code;
    }
}
