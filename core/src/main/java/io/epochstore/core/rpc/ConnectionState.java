package io.epochstore.core.rpc;

/** How far a {@link Transport}'s TLS connection to one endpoint is. */
public enum ConnectionState {
    /** There is none, so a request would start a handshake. */
    ABSENT,
    /** The server's kernel has not accepted it yet. */
    CONNECTING,
    /** The server's kernel has accepted it, and its process has not answered yet. */
    HANDSHAKING,
    OPEN,
    /** It has failed within the last seconds. */
    FAILED
}
