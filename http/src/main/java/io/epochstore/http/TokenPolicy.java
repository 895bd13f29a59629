package io.epochstore.http;

import io.epochstore.net.security.AuthorizationHeader;
import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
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
        return AuthorizationHeader.findToken(exchange.findHeader(HttpHeaderNames.AUTHORIZATION));
    }
}
