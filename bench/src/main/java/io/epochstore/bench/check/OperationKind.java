package io.epochstore.bench.check;

import java.util.Locale;

/** The classes of operations whose latencies are kept apart. The limits apply to {@link #GET} and {@link #PUT}. */
public enum OperationKind {
    GET,
    PUT,
    LARGE_GET,
    LARGE_PUT,
    FIND_MISSING;

    private static final long MAX_SMALL_BYTES = 64 << 10;

    public static OperationKind classifyGet(long size) {
        return size <= MAX_SMALL_BYTES ? GET : LARGE_GET;
    }

    public static OperationKind classifyPut(long size) {
        return size <= MAX_SMALL_BYTES ? PUT : LARGE_PUT;
    }

    public boolean isWrite() {
        return this == PUT || this == LARGE_PUT;
    }

    public boolean isRead() {
        return this == GET || this == LARGE_GET;
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
