package io.epochstore.common;

/** An operator's tool has failed on a file, a credential or a process. The message is meant for the user. */
public final class ToolException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ToolException(String message) {
        super(message);
    }

    public ToolException(String message, Throwable cause) {
        super(message + ": " + ErrorMessages.describeError(cause), cause);
    }
}
