package io.epochstore.common;

/** A wait has ended before its condition held. Whatever was awaited continues. */
public final class WaitTimeoutException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WaitTimeoutException(String message) {
        super(message);
    }
}
