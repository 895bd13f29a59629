package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies the DATA frames of one stream into messages. It charges an incomplete message up to the initial window; the call has reserved
 * whatever it permits beyond that. Confined to the connection's loop.
 */
final class MessageAssembler {
    /** Receives the messages. */
    interface Listener {
        /** Called when a message above {@link GrpcLimits#MAX_UNANNOUNCED_BYTES} begins, which may not fit the window. */
        void announceMessage(int byteCount);

        void addMessage(byte[] message);
    }

    private final MemoryBudget budget;
    private final Listener listener;

    /** Null until a message spans two frames. */
    private @Nullable MemoryAccount account;

    private byte @Nullable [] message;
    private long prefix;
    private int prefixIndex;
    private int messageBytes;
    private int filledBytes;

    MessageAssembler(MemoryBudget budget, Listener listener) {
        this.budget = budget;
        this.listener = listener;
    }

    boolean isWithinMessage() {
        return prefixIndex > 0;
    }

    /**
     * Consumes {@code data}, or throws {@link io.grpc.StatusRuntimeException}.
     *
     * @param windowBytes what the client may send after {@code data}
     */
    void readData(ByteBuf data, long windowBytes) {
        while (data.isReadable()) {
            if (prefixIndex < GrpcLimits.MESSAGE_PREFIX_BYTES) {
                prefix = prefix << Byte.SIZE | data.readUnsignedByte();
                if (++prefixIndex < GrpcLimits.MESSAGE_PREFIX_BYTES) {
                    continue;
                }
                beginMessage(data.readableBytes());
            }
            readContent(data, windowBytes);
        }
    }

    void releaseMessage() {
        message = null;
        if (account != null) {
            account.release(account.getUsedBytes());
        }
    }

    private void beginMessage(int availableBytes) {
        if (prefix >>> Integer.SIZE != 0) {
            throw Status.INTERNAL
                    .withDescription("a message has flags=%d, expected 0; gRPC's compression is not supported"
                            .formatted(prefix >>> Integer.SIZE))
                    .asRuntimeException();
        }
        if (prefix > GrpcLimits.MAX_MESSAGE_BYTES) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("a message has %d bytes, expected at most %d"
                            .formatted(prefix, GrpcLimits.MAX_MESSAGE_BYTES))
                    .asRuntimeException();
        }
        messageBytes = (int) prefix;
        if (messageBytes > availableBytes) {
            if (account == null) {
                account = budget.openAccount(Priority.BULK);
            }
            if (!account.tryReserve(Math.min(messageBytes, GrpcLimits.INITIAL_WINDOW_BYTES))) {
                throw CallAdmission.OUT_OF_MEMORY.asRuntimeException();
            }
        }
        if (messageBytes > GrpcLimits.MAX_UNANNOUNCED_BYTES) {
            listener.announceMessage(messageBytes);
        }
    }

    private void readContent(ByteBuf data, long windowBytes) {
        int byteCount = Math.min(messageBytes - filledBytes, data.readableBytes());
        byte[] content = message;
        if (content == null || content.length < filledBytes + byteCount) {
            long permittedBytes = Math.max(GrpcLimits.INITIAL_WINDOW_BYTES, filledBytes + byteCount + windowBytes);
            int capacity = (int) Math.min(messageBytes, permittedBytes);
            content = content == null ? new byte[capacity] : Arrays.copyOf(content, capacity);
            message = content;
        }
        data.readBytes(content, filledBytes, byteCount);
        filledBytes += byteCount;
        if (filledBytes == messageBytes) {
            prefix = 0;
            prefixIndex = 0;
            filledBytes = 0;
            releaseMessage();
            listener.addMessage(content);
        }
    }
}
