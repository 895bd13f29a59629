package io.epochstore.core.runtime;

/** Selects one of two connections to a peer, so that small messages never queue behind large ones. */
public enum Lane {
    INTERACTIVE,
    BULK
}
