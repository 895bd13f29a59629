package io.epochstore.grpc;

import io.epochstore.net.IncompleteInput;

/** Bounds the sum of one loop's {@link ConnectionMemory}, by closing the connections that have been silent longest. */
final class TransportMemory {
    private final long limitBytes;
    private final IncompleteInput<ConnectionMemory> connections;

    /** Netty frees the memory of a closed connection only after the loop has read all other ready sockets. */
    private long closingBytes;

    TransportMemory(long limitBytes) {
        this.limitBytes = limitBytes;
        connections = new IncompleteInput<>(limitBytes, ConnectionMemory::closeConnection);
    }

    void setByteCount(ConnectionMemory connection, int byteCount) {
        connections.setByteCount(connection, byteCount);
    }

    void addClosingBytes(int byteCountChange) {
        closingBytes += byteCountChange;
    }

    boolean canOpenStream() {
        return closingBytes < limitBytes / 2;
    }
}
