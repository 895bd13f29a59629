package io.epochstore.node.membership;

/** Why a server has stopped by itself. */
public record StopCause(Kind kind, String message) {
    /** Decides whether the server is restarted. */
    public enum Kind {
        /** A restart may succeed. */
        FAILURE,
        /** A restart would fail again, or do harm, until an operator acts. */
        PERMANENT_FAILURE,
        /** The data directory is retired, and has handed all its blobs over. */
        RETIRED
    }
}
