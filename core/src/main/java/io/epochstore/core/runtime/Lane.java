package io.epochstore.core.runtime;

/** Selects one of the connections to a peer, so that small messages never queue behind large ones. */
public enum Lane {
    INTERACTIVE,
    /** Large reads and writes, and sync. Their sockets have threads of their own, so they do not delay the loop. */
    BULK,
    /** The chunks of large uploads. Other threads send them, since one loop cannot feed three replicas at full speed. */
    STREAM,
    /** Maps and the ledger's log, which may be large, and must not wait for transfers or their threads. */
    CONTROL
}
