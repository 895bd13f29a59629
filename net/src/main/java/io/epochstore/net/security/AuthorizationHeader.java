package io.epochstore.net.security;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The {@code Authorization} header of HTTP and gRPC. */
public final class AuthorizationHeader {
    private AuthorizationHeader() {}

    /** Returns the bearer token or the password of basic authentication, or null if {@code header} has neither. */
    public static @Nullable String findToken(@Nullable String header) {
        if (header == null) {
            return null;
        }
        int spaceIndex = header.indexOf(' ');
        String value = header.substring(spaceIndex + 1).strip();
        return switch (header.substring(0, spaceIndex + 1).toLowerCase(Locale.ROOT)) {
            case "bearer " -> value;
            case "basic " -> findPassword(value);
            default -> null;
        };
    }

    private static @Nullable String findPassword(String encodedCredentials) {
        try {
            String credentials = new String(Base64.getDecoder().decode(encodedCredentials), StandardCharsets.UTF_8);
            return credentials.substring(credentials.indexOf(':') + 1);
        } catch (IllegalArgumentException e) {
            return null;
        }
    }
}
