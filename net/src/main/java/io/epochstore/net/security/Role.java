package io.epochstore.net.security;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** What a caller may do. */
public enum Role {
    /** Reads blobs and the cluster map. */
    READ,
    /** Also writes blobs. */
    WRITE,
    /** Reads the admin API. */
    ADMIN_READ,
    /** Does everything that a token can permit. */
    ADMIN,
    /** A storage node or ledger member. Only a certificate grants this role. */
    PEER,
    /** A ledger member. Only a member's certificate grants this role. */
    MEMBER;

    /** Returns the name in a token file, such as {@code admin-read}. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns this role and those that it includes. */
    public Set<Role> getImpliedRoles() {
        return switch (this) {
            case READ, ADMIN_READ -> EnumSet.of(this);
            case WRITE -> EnumSet.of(READ, WRITE);
            case ADMIN -> EnumSet.of(READ, WRITE, ADMIN_READ, ADMIN);
            case PEER -> EnumSet.of(READ, WRITE, PEER);
            case MEMBER -> EnumSet.of(READ, WRITE, PEER, MEMBER);
        };
    }
}
