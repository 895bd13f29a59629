package io.epochstore.core.runtime;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A process and its address. A process refuses a connection that is meant for another {@code name}.
 *
 * @param name the name of a storage node or ledger member, or {@link #ANY_NAME} for a seed address
 */
public record Endpoint(String name, String host, int port) {
    public static final String ANY_NAME = "";

    private static final Pattern SYNTAX = Pattern.compile("(?:([^=]+)=)?\\[?([^=\\[\\]]+)]?:(\\d{1,5})");

    /** Parses {@code [NAME=]HOST:PORT}, or throws {@link IllegalArgumentException}. */
    public static Endpoint parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 0xffff) {
            throw new IllegalArgumentException("invalid address '%s', expected [NAME=]HOST:PORT".formatted(text));
        }
        return new Endpoint(
                Objects.requireNonNullElse(matcher.group(1), ANY_NAME),
                matcher.group(2),
                Integer.parseInt(matcher.group(3)));
    }

    @Override
    public String toString() {
        return (name.isEmpty() ? "" : name + "=") + host + ":" + port;
    }
}
