package io.epochstore.net.security;

import io.epochstore.core.Digest;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the valid tokens, and their roles. Immutable. A token file has one {@code ROLE sha256:HASH} pair per line, or
 * for a {@link NamedToken}, {@code write sha256:HASH name=NAME [namespaces=NAME,...]}.
 *
 * <p>A token is hashed twice. The first hash is the RPC token, which a native client presents, and the second is stored.
 * A storage node therefore learns nothing that an HTTP port accepts, from its files or from a native client.
 */
public final class TokenAuthorizer implements Authorizer {
    /** The start of the second word of a line. */
    public static final String HASH_PREFIX = "sha256:";

    private static final Pattern ENTRY = Pattern.compile("(?i)(read|write|admin-read|admin)\\s+" + HASH_PREFIX
            + "(\\p{XDigit}{64})(?:\\s+name=(\\S+)(?:\\s+namespaces=(\\S+))?)?");

    private final Map<Digest, Grant> grantsByHash;

    private TokenAuthorizer(Map<Digest, Grant> grantsByHash) {
        this.grantsByHash = grantsByHash;
    }

    /** Throws {@link IllegalArgumentException} if a token is malformed, or has two roles. */
    public static TokenAuthorizer createForTokens(Map<Role, String> tokensByRole) {
        Map<Digest, Grant> grantsByHash = new TreeMap<>();
        tokensByRole.forEach((role, token) -> {
            if (!token.matches("\\S+")) {
                throw new IllegalArgumentException(
                        "the token of role=%s is empty or contains white space".formatted(role.getKey()));
            }
            if (grantsByHash.put(hashText(deriveRpcToken(token)), new Grant(role.getImpliedRoles(), null)) != null) {
                throw new IllegalArgumentException(
                        "the token of role=%s is also that of another role".formatted(role.getKey()));
            }
        });
        return new TokenAuthorizer(grantsByHash);
    }

    /** Parses a token file, or throws {@link IllegalArgumentException}. */
    public static TokenAuthorizer parseFile(CredentialFile file) {
        Map<Digest, Grant> grantsByHash = new TreeMap<>();
        String expectedContent =
                "'ROLE sha256:HASH' with a role of read, write, admin-read or admin, or 'write sha256:HASH name=NAME"
                        + " [namespaces=NAME,...]'; " + Credentials.CONVERSION_ADVICE;
        for (MatchResult entry : file.parseLines(ENTRY, expectedContent)) {
            grantsByHash.merge(Digest.parse(entry.group(2)), parseGrant(file, entry), (first, second) -> {
                if (first.namespaceNames() != null || second.namespaceNames() != null) {
                    throw new IllegalArgumentException(
                            "%s repeats the hash of a token that is limited to namespaces".formatted(file));
                }
                Set<Role> roles = EnumSet.copyOf(first.roles());
                roles.addAll(second.roles());
                return new Grant(Collections.unmodifiableSet(roles), null);
            });
        }
        if (grantsByHash.isEmpty()) {
            // An editor that truncates the file before it writes must not disconnect every client.
            throw new IllegalArgumentException("%s has no token".formatted(file));
        }
        return new TokenAuthorizer(grantsByHash);
    }

    /** Returns the named token that a stripped line of a token file defines, or null. */
    public static @Nullable NamedToken findNamedToken(String line) {
        Matcher entry = ENTRY.matcher(line);
        return entry.matches() ? findNamedToken(entry) : null;
    }

    /** Returns the line that makes {@code token} valid as {@code definition}. */
    public static String formatNamedLine(NamedToken definition, String token) {
        String line = "%s %s name=%s".formatted(Role.WRITE.getKey(), formatHash(token), definition.name());
        return definition.namespaceNames().isEmpty()
                ? line
                : line + " namespaces=" + String.join(",", definition.namespaceNames());
    }

    private static @Nullable NamedToken findNamedToken(MatchResult entry) {
        return entry.group(3) == null
                ? null
                : new NamedToken(
                        entry.group(3),
                        entry.group(4) == null
                                ? List.of()
                                : List.of(entry.group(4).split(",", -1)));
    }

    private static Grant parseGrant(CredentialFile file, MatchResult entry) {
        Role role = Role.valueOf(entry.group(1).toUpperCase(Locale.ROOT).replace('-', '_'));
        NamedToken token;
        try {
            token = findNamedToken(entry);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("%s: %s".formatted(file, e.getMessage()), e);
        }
        if (token != null && role != Role.WRITE) {
            throw new IllegalArgumentException(
                    "%s: the token name=%s has role=%s, expected write".formatted(file, token.name(), role.getKey()));
        }
        return new Grant(
                Collections.unmodifiableSet(role.getImpliedRoles()),
                token == null || token.namespaceNames().isEmpty()
                        ? null
                        : Collections.unmodifiableSet(new TreeSet<>(token.namespaceNames())));
    }

    /** Returns the second word of the line that makes {@code token} valid. */
    public static String formatHash(String token) {
        return HASH_PREFIX + hashText(deriveRpcToken(token));
    }

    @Override
    public Grant getGrant(String token) {
        return getRpcGrant(deriveRpcToken(token));
    }

    static String deriveRpcToken(String token) {
        return hashText(token).toString();
    }

    Grant getRpcGrant(String rpcToken) {
        return grantsByHash.getOrDefault(hashText(rpcToken), Grant.NONE);
    }

    /** Returns a text that is equal for files with the same hashes and grants. */
    String formatEntries() {
        return grantsByHash.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue().roles()
                        + Objects.toString(entry.getValue().namespaceNames(), ""))
                .collect(Collectors.joining(", ", "{", "}"));
    }

    private static Digest hashText(String text) {
        return Digest.compute(text.getBytes(StandardCharsets.UTF_8));
    }
}
