package io.epochstore.bench.run;

import java.util.Locale;

/** How the client instances talk to the store. */
public enum Protocol {
    NATIVE,
    /** The Java client with write forwarding. */
    FORWARDING,
    HTTP;

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
