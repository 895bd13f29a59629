package io.epochstore.client;

import io.epochstore.core.Digest;
import java.nio.file.Path;

/** The blob was not saved when the read began. This is a proven answer, never the result of an outage. */
public final class BlobNotFoundException extends EpochstoreException {
    private static final long serialVersionUID = 1;

    BlobNotFoundException(Digest digest) {
        super("no blob has digest=" + digest);
    }

    /** Also names the {@code file} that was to receive the blob. */
    public BlobNotFoundException(Digest digest, Path file) {
        super("no blob has digest=%s, the content of %s".formatted(digest, file));
    }
}
