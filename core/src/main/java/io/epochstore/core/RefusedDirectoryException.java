package io.epochstore.core;

import java.io.IOException;

/** A process must not use its data directory, and a restart cannot change that. */
public final class RefusedDirectoryException extends IOException {
    private static final long serialVersionUID = 1;

    public RefusedDirectoryException(String message) {
        super(message);
    }
}
