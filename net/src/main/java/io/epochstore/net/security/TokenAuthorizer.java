package io.epochstore.net.security;

import io.epochstore.core.Digest;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The hashes of the valid tokens, and their roles. Immutable. A token file has one {@code ROLE sha256:HASH} pair per line.
 *
 * <p>A token is hashed twice. The first hash is the RPC token, which a native client presents, and the second is stored.
 * A storage node therefore learns nothing that an HTTP port accepts, from its files or from a native client.
 */
public final class TokenAuthorizer implements Authorizer {
    /** The start of the second word of a line. */
    public static final String HASH_PREFIX = "sha256:";

    private static final Pattern ENTRY =
            Pattern.compile("(?i)(read|write|admin-read|admin)\\s+" + HASH_PREFIX + "(\\p{XDigit}{64})");

    private final Map<Digest, Set<Role>> rolesByHash;

    private TokenAuthorizer(Map<Digest, Set<Role>> rolesByHash) {
        this.rolesByHash = rolesByHash;
    }

    /** Throws {@link IllegalArgumentException} if a token is malformed, or has two roles. */
    public static TokenAuthorizer createForTokens(Map<Role, String> tokensByRole) {
        Map<Digest, Set<Role>> rolesByHash = new TreeMap<>();
        tokensByRole.forEach((role, token) -> {
            if (!token.matches("\\S+")) {
                throw new IllegalArgumentException(
                        "the token of role=%s is empty or contains white space".formatted(role.getKey()));
            }
            if (rolesByHash.put(hashText(deriveRpcToken(token)), role.getImpliedRoles()) != null) {
                throw new IllegalArgumentException(
                        "the token of role=%s is also that of another role".formatted(role.getKey()));
            }
        });
        return new TokenAuthorizer(rolesByHash);
    }

    /** Parses a token file, or throws {@link IllegalArgumentException}. */
    public static TokenAuthorizer parseFile(CredentialFile file) {
        Map<Digest, Set<Role>> rolesByHash = new TreeMap<>();
        String expectedContent =
                "'ROLE sha256:HASH' with a role of read, write, admin-read or admin; " + Credentials.CONVERSION_ADVICE;
        for (MatchResult entry : file.parseLines(ENTRY, expectedContent)) {
            Role role = Role.valueOf(entry.group(1).toUpperCase(Locale.ROOT).replace('-', '_'));
            rolesByHash
                    .computeIfAbsent(Digest.parse(entry.group(2)), _ -> EnumSet.noneOf(Role.class))
                    .addAll(role.getImpliedRoles());
        }
        if (rolesByHash.isEmpty()) {
            // An editor that truncates the file before it writes must not disconnect every client.
            throw new IllegalArgumentException("%s has no token".formatted(file));
        }
        rolesByHash.replaceAll((_, roles) -> Collections.unmodifiableSet(roles));
        return new TokenAuthorizer(rolesByHash);
    }

    /** Returns the second word of the line that makes {@code token} valid. */
    public static String formatHash(String token) {
        return HASH_PREFIX + hashText(deriveRpcToken(token));
    }

    @Override
    public Set<Role> getRoles(String token) {
        return getRpcRoles(deriveRpcToken(token));
    }

    static String deriveRpcToken(String token) {
        return hashText(token).toString();
    }

    Set<Role> getRpcRoles(String rpcToken) {
        return rolesByHash.getOrDefault(hashText(rpcToken), Set.of());
    }

    /** Returns a text that is equal for files with the same hashes and roles. */
    String formatEntries() {
        return rolesByHash.toString();
    }

    private static Digest hashText(String text) {
        return Digest.compute(text.getBytes(StandardCharsets.UTF_8));
    }
}
