package io.epochstore.core.runtime;

/** Selects one of the connections to a peer, so that small messages never queue behind large ones. */
public enum Lane {
    INTERACTIVE,
    BULK,
    /** The chunks of large uploads. Other threads send them, since one loop cannot feed three replicas at full speed. */
    STREAM
}
