package io.epochstore.http;

import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** See {@link AccessPolicy#requireRole}. */
record TokenPolicy(Authorizer authorizer, Role role) implements AccessPolicy {
    @Override
    public void authorizeRequest(HttpExchange exchange) {
        Set<Role> roles = AccessPolicy.getRoles(authorizer, exchange);
        if (roles.isEmpty()) {
            // A Basic challenge would open a password dialog in browsers. Git LFS reads its own header first.
            exchange.setHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer realm=\"Epochstore\"")
                    .setHeader("lfs-authenticate", "Basic realm=\"Epochstore\"");
            throw new HttpException(
                    HttpResponseStatus.UNAUTHORIZED,
                    "UNAUTHORIZED",
                    findToken(exchange) == null
                            ? "expected the header 'Authorization: Bearer TOKEN'"
                            : "the token is not valid");
        }
        if (!roles.contains(role)) {
            throw new HttpException(
                    HttpResponseStatus.FORBIDDEN, "FORBIDDEN", "the token lacks the role " + role.getKey());
        }
    }

    static @Nullable String findToken(HttpExchange exchange) {
        String header = exchange.findHeader(HttpHeaderNames.AUTHORIZATION);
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
