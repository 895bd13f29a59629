package io.epochstore.grpc;

import static io.epochstore.grpc.GrpcLimits.MESSAGE_PREFIX_BYTES;

import java.util.ArrayDeque;
import java.util.Deque;

/** The messages that a call has not requested yet, and the flow control window that bounds them. It moves between loops with its call. */
final class CallInput {
    /** An array's header and its entry in the queue. */
    private static final int MESSAGE_OVERHEAD_BYTES = 32;

    private final Deque<byte[]> messages = new ArrayDeque<>(2);
    private long queuedBytes;

    /** The offsets in the stream of the next message to deliver, and of the window's end. */
    private long deliveredOffset;

    private long grantedOffset = GrpcLimits.INITIAL_WINDOW_BYTES;
    private int reservedWindowBytes;

    /** The size of the incomplete large message, or 0. */
    private int announcedBytes;

    private boolean isAnnouncementAccepted;
    private boolean isEnded;

    /** Returns the memory of the queued messages, or of those that the client has been permitted to send. */
    long getMemoryBytes() {
        return Math.max(queuedBytes, Math.max(reservedWindowBytes, getAcceptedBytes()));
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    boolean isEnded() {
        return isEnded;
    }

    /** Whether no message has been delivered. */
    boolean isAtStart() {
        return deliveredOffset == 0;
    }

    void markEnded() {
        isEnded = true;
    }

    void setReservedWindowBytes(int byteCount) {
        reservedWindowBytes = byteCount;
    }

    void announceMessage(int byteCount) {
        announcedBytes = byteCount;
    }

    /** Returns the size of the next message if that waits for {@link #acceptAnnouncement}, and otherwise 0. */
    int getUnacceptedBytes() {
        return messages.isEmpty() && !isAnnouncementAccepted ? announcedBytes : 0;
    }

    void acceptAnnouncement() {
        isAnnouncementAccepted = true;
    }

    void addMessage(byte[] message) {
        announcedBytes = 0;
        isAnnouncementAccepted = false;
        messages.addLast(message);
        queuedBytes += MESSAGE_OVERHEAD_BYTES + message.length;
    }

    byte[] removeMessage() {
        byte[] message = messages.removeFirst();
        queuedBytes -= MESSAGE_OVERHEAD_BYTES + message.length;
        deliveredOffset += MESSAGE_PREFIX_BYTES + message.length;
        return message;
    }

    /** Reverts the only {@link #removeMessage} so far. */
    void restoreFirstMessage(byte[] message) {
        messages.addFirst(message);
        queuedBytes += MESSAGE_OVERHEAD_BYTES + message.length;
        deliveredOffset = 0;
    }

    /** Returns by how much to extend the window now. It stays above half of its size, and so holds any message that is not announced. */
    int takeWindowIncrement() {
        int windowBytes = Math.max(GrpcLimits.INITIAL_WINDOW_BYTES, reservedWindowBytes);
        long remainingBytes = grantedOffset - deliveredOffset;
        if (isEnded || (remainingBytes > windowBytes / 2 && remainingBytes >= getAcceptedBytes())) {
            return 0;
        }
        int increment = (int) (Math.max(windowBytes, getAcceptedBytes()) - remainingBytes);
        grantedOffset += increment;
        return increment;
    }

    private int getAcceptedBytes() {
        return isAnnouncementAccepted ? MESSAGE_PREFIX_BYTES + announcedBytes : 0;
    }
}
