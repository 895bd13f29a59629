package io.epochstore.core.message;

/**
 * A client, as far as a server can tell it from others.
 *
 * @param protocol such as {@code rpc} or {@code http}
 * @param address the IP address from which it connects
 * @param name what it calls itself; not authenticated, and truncated to {@link #MAX_NAME_LENGTH}
 */
public record ClientIdentity(String protocol, String address, String name) {
    public static final int MAX_NAME_LENGTH = 64;

    public ClientIdentity {
        if (name.length() > MAX_NAME_LENGTH && name.codePointCount(0, name.length()) > MAX_NAME_LENGTH) {
            name = name.substring(0, name.offsetByCodePoints(0, MAX_NAME_LENGTH));
        }
    }
}
