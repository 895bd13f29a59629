package io.epochstore.core.runtime;

import io.epochstore.core.Names;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A process and its address. A process refuses a connection that is meant for another {@code name}.
 *
 * @param name the name of a storage node or ledger member, or {@link #ANY_NAME} for a seed address
 */
public record Endpoint(String name, String host, int port) {
    public static final String ANY_NAME = "";

    private static final Pattern SYNTAX = Pattern.compile("(?:([^=]+)=)?\\[?([^=\\[\\]]+)]?:(\\d{1,5})");

    private static final int MAX_PORT = 0xffff;
    private static final int MAX_HOST_LENGTH = 255;
    private static final String IPV6_SYNTAX = "(?:\\p{XDigit}{0,4}:){2,8}[\\p{XDigit}.]*(?:%[\\w.-]+)?";
    private static final Pattern HOST_SYNTAX = Pattern.compile("[\\w.-]+|" + IPV6_SYNTAX + "|\\[" + IPV6_SYNTAX + "]");

    /** Parses {@code [NAME=]HOST:PORT}, or throws {@link IllegalArgumentException}. */
    public static Endpoint parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
            throw new IllegalArgumentException("invalid address '%s', expected [NAME=]HOST:PORT".formatted(text));
        }
        return new Endpoint(
                Objects.requireNonNullElse(matcher.group(1), ANY_NAME),
                matcher.group(2),
                Integer.parseInt(matcher.group(3)));
    }

    /** Returns why {@code host} is not valid as the value of {@code field}, or null. */
    public static @Nullable String findHostError(String field, String host) {
        return host.length() <= MAX_HOST_LENGTH && HOST_SYNTAX.matcher(host).matches()
                ? null
                : "invalid %s '%.80s', expected a host name or an IP address, without a port"
                        .formatted(field, Names.CONTROL_CHARACTER.matcher(host).replaceAll("?"));
    }

    /** Returns why no process can have this address, or null. Decoding accepts any, since a ledger's log may have one. */
    public @Nullable String findAddressError() {
        return hasValidPort()
                ? findHostError("address", host)
                : "invalid port=%d, expected 0 to %d".formatted(port, MAX_PORT);
    }

    public boolean hasValidPort() {
        return port >= 0 && port <= MAX_PORT;
    }

    @Override
    public String toString() {
        return (name.isEmpty() ? "" : name + "=") + host + ":" + port;
    }
}
