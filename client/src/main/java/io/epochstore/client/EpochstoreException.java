package io.epochstore.client;

/** An operation of {@link EpochstoreClient} did not succeed. */
public abstract sealed class EpochstoreException extends RuntimeException
        permits BlobNotFoundException, OperationFailedException {
    private static final long serialVersionUID = 1;

    EpochstoreException(String message) {
        super(message);
    }
}
