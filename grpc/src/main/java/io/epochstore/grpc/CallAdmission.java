package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.net.security.AuthorizationHeader;
import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Grant;
import io.epochstore.net.security.Role;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Decides from its headers whether a call may start. Confined to the loop. */
final class CallAdmission {
    /** An overload is {@code UNAVAILABLE}, which every client retries. The API uses {@code RESOURCE_EXHAUSTED} for full disks. */
    static final Status OUT_OF_MEMORY =
            Status.UNAVAILABLE.withDescription("OVERLOADED: the server's memory is in use; retry");

    static final Status DELAYED =
            Status.UNAVAILABLE.withDescription("OVERLOADED: the server has too much queueing delay; retry");

    private final MemoryBudget budget;
    private final @Nullable Authorizer authorizer;

    CallAdmission(MemoryBudget budget, @Nullable Authorizer authorizer) {
        this.budget = budget;
        this.authorizer = authorizer;
    }

    /** Returns the grant of a call that may enter the {@link CallQueue}, or throws {@link io.grpc.StatusRuntimeException}. */
    Grant admitCall(@Nullable String authorization, Role role) {
        Grant grant = Grant.ALL;
        if (authorizer != null) {
            String token = AuthorizationHeader.findToken(authorization);
            grant = token == null ? Grant.NONE : authorizer.getGrant(token);
            if (grant.roles().isEmpty()) {
                throw Status.UNAUTHENTICATED
                        .withDescription(
                                token == null
                                        ? "expected the header 'authorization: Bearer TOKEN'"
                                        : "the token is not valid")
                        .asRuntimeException();
            }
        }
        if (!grant.roles().contains(role)) {
            throw Status.PERMISSION_DENIED
                    .withDescription("the token lacks the role " + role.getKey())
                    .asRuntimeException();
        }
        if (budget.isOvercommitted()) {
            throw OUT_OF_MEMORY.asRuntimeException();
        }
        return grant;
    }
}
