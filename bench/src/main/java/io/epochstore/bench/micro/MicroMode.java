package io.epochstore.bench.micro;

import java.util.Locale;

/** What a microbenchmark measures. */
public enum MicroMode {
    PUT,
    GET,
    /** 1 PUT to 8 GETs. */
    MIX,
    /** Batched existence checks. */
    EXISTS,
    /** One large blob up, and then down. */
    STREAM,
    /** The drain of one node, on an idle cluster. */
    DRAIN,
    /** The repair of one killed node's data, on an idle cluster. */
    REPAIR,
    /** The verification before one node is safe to stop, on an idle cluster. */
    MAINTENANCE;

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
