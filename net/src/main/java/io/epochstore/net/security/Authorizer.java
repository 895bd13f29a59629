package io.epochstore.net.security;

import java.util.Set;

/** Decides what the bearer of a token may do. Thread-safe, and never blocks. */
public interface Authorizer {
    /** Returns the token's roles, implied ones included; none if the token is not valid. */
    Set<Role> getRoles(String token);
}
