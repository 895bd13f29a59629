package io.epochstore.node.grpc;

import com.google.protobuf.CodedOutputStream;
import io.epochstore.grpc.GrpcLimits;
import io.epochstore.reapi.proto.BlobStatus;
import io.grpc.Status;
import java.util.Objects;

/** Encodes the statuses of one batch. Later ones lose their messages, if those would take the response past a client's limit. */
final class BatchStatuses {
    /** An item's digest, code and framing in the response. */
    private static final int ENCODED_ITEM_BYTES = 84;

    /** A message's tag, and the growth of the two enclosing lengths. */
    private static final int MESSAGE_OVERHEAD_BYTES = 3;

    /** Bounds the memory that no reservation covers. */
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    private long remainingBytes;

    BatchStatuses(int itemCount, long contentBytes) {
        remainingBytes = Math.min(
                MAX_MESSAGE_BYTES, GrpcLimits.MAX_MESSAGE_BYTES - contentBytes - (long) ENCODED_ITEM_BYTES * itemCount);
    }

    BlobStatus encodeStatus(Status status) {
        if (status.isOk()) {
            return BlobStatus.getDefaultInstance();
        }
        String message = Objects.requireNonNullElse(status.getDescription(), "");
        remainingBytes -= MESSAGE_OVERHEAD_BYTES + CodedOutputStream.computeStringSizeNoTag(message);
        return BlobStatus.newBuilder()
                .setCode(status.getCode().value())
                .setMessage(remainingBytes >= 0 ? message : "")
                .build();
    }
}
