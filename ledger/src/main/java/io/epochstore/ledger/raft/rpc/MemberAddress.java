package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.runtime.Endpoint;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The name of a ledger member and where other processes reach it.
 *
 * @param adminPort serves the admin API
 * @param rpcPort serves the storage nodes
 * @param raftPort serves the other members
 */
public record MemberAddress(String name, String host, int adminPort, int rpcPort, int raftPort) {
    private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final Pattern HOST_SYNTAX = Pattern.compile("[A-Za-z0-9._:-]{1,253}");
    private static final Pattern SYNTAX =
            Pattern.compile("([^=]*)=(?:\\[([^]]+)]|([^:]+)):(\\d{1,5})(?::(\\d{1,5}):(\\d{1,5}))?");

    public MemberAddress {
        if (!NAME_SYNTAX.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "invalid member name '%s', expected 1 to 63 letters, digits, '.', '_' or '-'".formatted(name));
        }
        if (!HOST_SYNTAX.matcher(host).matches()) {
            throw new IllegalArgumentException("invalid host '%s' of member %s".formatted(host, name));
        }
        long validPortCount = IntStream.of(adminPort, rpcPort, raftPort)
                .filter(port -> port >= 1 && port <= 0xffff)
                .distinct()
                .count();
        if (validPortCount != 3) {
            throw new IllegalArgumentException(
                    "member %s has adminPort=%d, rpcPort=%d, raftPort=%d, expected distinct ports from 1 to 65535"
                            .formatted(name, adminPort, rpcPort, raftPort));
        }
    }

    /**
     * Parses {@code NAME=HOST:ADMIN_PORT[:RPC_PORT:RAFT_PORT]}, or throws {@link IllegalArgumentException}. The RPC and
     * Raft ports default to the two after the admin port.
     */
    public static MemberAddress parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "invalid member '%s', expected NAME=HOST:ADMIN_PORT[:RPC_PORT:RAFT_PORT]".formatted(text));
        }
        String host = Objects.requireNonNullElse(matcher.group(2), matcher.group(3));
        int adminPort = Integer.parseInt(matcher.group(4));
        boolean hasAllPorts = matcher.group(5) != null;
        return new MemberAddress(
                matcher.group(1),
                host,
                adminPort,
                hasAllPorts ? Integer.parseInt(matcher.group(5)) : adminPort + 1,
                hasAllPorts ? Integer.parseInt(matcher.group(6)) : adminPort + 2);
    }

    public Endpoint getRpcEndpoint() {
        return new Endpoint(name, host, rpcPort);
    }

    public Endpoint getRaftEndpoint() {
        return new Endpoint(name, host, raftPort);
    }

    public String formatAdminUrl(boolean usesTls) {
        return String.format(Locale.ROOT, "%s://%s:%d", usesTls ? "https" : "http", formatHost(), adminPort);
    }

    /** Returns the text that {@link #parse} reads. */
    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%s=%s:%d:%d:%d", name, formatHost(), adminPort, rpcPort, raftPort);
    }

    private String formatHost() {
        return host.contains(":") ? "[" + host + "]" : host;
    }
}
