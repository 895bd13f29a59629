package io.epochstore.node.grpc;

import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.PutResult;
import io.epochstore.reapi.proto.DigestFunction;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** The statuses of the cache services. */
final class ApiStatuses {
    private ApiStatuses() {}

    static StatusRuntimeException createInvalidArgument(String message) {
        return Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException();
    }

    /** Converts a failed operation. No failure becomes {@code NOT_FOUND}, which only P6 permits. */
    static Status convertFailure(Failed failure) {
        Status status = switch (failure.code()) {
            case DIGEST_MISMATCH, INVALID_REQUEST, TOO_LARGE, UNKNOWN_NAMESPACE -> Status.INVALID_ARGUMENT;
            case PURGED -> Status.FAILED_PRECONDITION;
            case NO_SPACE, QUOTA_EXCEEDED -> Status.RESOURCE_EXHAUSTED;
            default -> Status.UNAVAILABLE;
        };
        return status.withDescription(failure.code() + ": " + failure.message());
    }

    /** Converts the result of reading {@code blob}. A wrong size is the caller's error, and no proof of absence. */
    static Status convertReadResult(BlobId blob, GetResult result) {
        return switch (result) {
            case GetResult.Found found -> checkSize(blob, found.size());
            case GetResult.NotFound _ -> Status.NOT_FOUND.withDescription("no blob has the digest " + blob.digest());
            case Failed failure -> convertFailure(failure);
        };
    }

    static Status convertWriteResult(PutResult result) {
        return result instanceof Failed failure ? convertFailure(failure) : Status.OK;
    }

    static Status checkSize(BlobId blob, long actualSize) {
        return actualSize == blob.size()
                ? Status.OK
                : Status.INVALID_ARGUMENT.withDescription("the blob %s has size=%d, but the request states %d"
                        .formatted(blob.digest(), actualSize, blob.size()));
    }

    static void checkDigestFunction(int functionNumber) {
        if (functionNumber != DigestFunction.UNSPECIFIED_VALUE && functionNumber != DigestFunction.SHA256_VALUE) {
            throw createInvalidArgument(
                    "digest_function=%d is not supported, expected SHA256".formatted(functionNumber));
        }
    }
}
