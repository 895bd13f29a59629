package io.epochstore.net.security;

import io.epochstore.core.Digest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The valid tokens and their roles. A token file has one {@code ROLE TOKEN} pair per line, and {@code #} starts a comment
 * line. A role may have several tokens, so a rotation adds the new token, updates the clients and removes the old one.
 */
public final class TokenAuthorizer implements Authorizer, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TokenAuthorizer.class);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);
    private static final Pattern ENTRY = Pattern.compile("(\\S+)\\s+(\\S+)");
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** Keyed by the token's SHA-256, so that the time of a lookup reveals nothing about a valid token. */
    private volatile Map<Digest, Set<Role>> rolesByTokenHash;

    private volatile boolean isClosed;

    private TokenAuthorizer(Map<Digest, Set<Role>> rolesByTokenHash) {
        this.rolesByTokenHash = rolesByTokenHash;
    }

    public static TokenAuthorizer createForToken(Role role, String token) {
        return new TokenAuthorizer(parseTokens(role.getKey() + " " + token, "the token"));
    }

    /**
     * Loads {@code file}, and reloads it every second until {@link #close}. While the file is unreadable or malformed, the
     * tokens loaded last stay valid.
     *
     * @throws IllegalArgumentException if the file is malformed now
     */
    public static TokenAuthorizer watchFile(Path file) throws IOException {
        TokenAuthorizer authorizer = new TokenAuthorizer(readTokens(file));
        Thread.ofVirtual().name("token-reloader").start(() -> authorizer.reloadUntilClosed(file));
        return authorizer;
    }

    @Override
    public Set<Role> getRoles(String token) {
        return rolesByTokenHash.getOrDefault(hashToken(token), Set.of());
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void reloadUntilClosed(Path file) {
        boolean hasLoggedError = false;
        while (!isClosed) {
            try {
                Thread.sleep(RELOAD_INTERVAL);
                rolesByTokenHash = readTokens(file);
                hasLoggedError = false;
            } catch (IOException | IllegalArgumentException e) {
                if (!hasLoggedError && !isClosed) {
                    LOG.error("cannot reload file={}, so the previous tokens stay valid: {}", file, e.toString());
                }
                hasLoggedError = true;
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private static Map<Digest, Set<Role>> readTokens(Path file) throws IOException {
        Map<Digest, Set<Role>> tokens =
                parseTokens(Files.readString(file).replace(BYTE_ORDER_MARK, ""), file.toString());
        if (tokens.isEmpty()) {
            // An editor that truncates the file before it writes must not disconnect every client.
            throw new IllegalArgumentException("%s has no token".formatted(file));
        }
        return tokens;
    }

    private static Map<Digest, Set<Role>> parseTokens(String text, String sourceName) {
        Map<Digest, Set<Role>> tokens = new HashMap<>();
        List<String> lines = text.lines().map(String::strip).toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            Matcher entry = ENTRY.matcher(line);
            Role role = entry.matches() ? findTokenRole(entry.group(1)) : null;
            if (role == null) {
                // The line is not quoted, since it may hold a secret.
                throw new IllegalArgumentException(
                        "line %d of %s is not 'ROLE TOKEN' with a role of read, write, admin-read or admin"
                                .formatted(index + 1, sourceName));
            }
            tokens.computeIfAbsent(hashToken(entry.group(2)), _ -> EnumSet.noneOf(Role.class))
                    .addAll(role.getImpliedRoles());
        }
        tokens.replaceAll((_, roles) -> Collections.unmodifiableSet(roles));
        return tokens;
    }

    private static @Nullable Role findTokenRole(String key) {
        return Arrays.stream(Role.values())
                .filter(role -> role != Role.PEER && role.getKey().equalsIgnoreCase(key))
                .findFirst()
                .orElse(null);
    }

    private static Digest hashToken(String token) {
        return Digest.compute(token.getBytes(StandardCharsets.UTF_8));
    }
}
