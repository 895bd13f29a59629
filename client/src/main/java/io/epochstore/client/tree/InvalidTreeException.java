package io.epochstore.client.tree;

/** A local directory cannot be stored as a tree, or a stored tree is malformed or exceeds a limit. */
public final class InvalidTreeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InvalidTreeException(String message) {
        super(message);
    }

    InvalidTreeException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
