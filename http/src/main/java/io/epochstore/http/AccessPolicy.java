package io.epochstore.http;

import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Role;

/** Decides who may use a route, before the request body is read. */
@FunctionalInterface
public interface AccessPolicy {
    AccessPolicy PUBLIC = exchange -> {};

    /** Requires a token with {@code role}, as a bearer token or as the password of basic authentication. */
    static AccessPolicy requireRole(Authorizer authorizer, Role role) {
        return new TokenPolicy(authorizer, role);
    }

    /** Returns normally, or throws {@link HttpException} with 401 or 403. */
    void authorizeRequest(HttpExchange exchange);
}
