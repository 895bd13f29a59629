package io.epochstore.core.disk;

import java.io.IOException;

/** A file cannot be opened because no file descriptor is free, which says nothing about the file. */
public final class DescriptorLimitException extends IOException {
    private static final long serialVersionUID = 1;

    public DescriptorLimitException(String message) {
        super(message);
    }
}
