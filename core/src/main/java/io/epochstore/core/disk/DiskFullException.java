package io.epochstore.core.disk;

import java.io.IOException;

/** The file system has no space or quota left. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    public DiskFullException(String message) {
        super(message);
    }
}
