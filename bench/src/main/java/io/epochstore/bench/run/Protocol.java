package io.epochstore.bench.run;

import java.util.Locale;

/** How the client instances talk to the store. */
public enum Protocol {
    NATIVE,
    /** The Java client with write forwarding. */
    FORWARDING,
    HTTP,
    /** HTTP, with each blob's first attempt at one of its replicas, as after a redirect or a direct Git LFS batch. */
    HTTP_REPLICA;

    public boolean isHttp() {
        return this == HTTP || this == HTTP_REPLICA;
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
