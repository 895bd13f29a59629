package io.epochstore.net.security;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.process.MachineIdentity;
import io.epochstore.core.runtime.Endpoint;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether the requesting end of one TLS connection may believe its server. Confined to the connection's loop. */
public final class ServerSession {
    /** Spreads the handshakes that follow a change of the credentials. */
    static final long MAX_REPLACEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final @Nullable MachineIdentity identity;
    private final String targetName;
    private final Predicate<MachineIdentity> isRevoked;
    private final BooleanSupplier haveCredentialsChanged;
    private boolean isReplacementScheduled;
    private long replacementNanos;

    ServerSession(
            @Nullable PeerCertificate server,
            String targetName,
            Predicate<MachineIdentity> isRevoked,
            BooleanSupplier haveCredentialsChanged) {
        this.identity = server == null ? null : server.identity();
        this.targetName = targetName;
        this.isRevoked = isRevoked;
        this.haveCredentialsChanged = haveCredentialsChanged;
    }

    /**
     * Returns why the connection must be closed now, or null. The code is never {@code UNAUTHORIZED}, since the fault is
     * this server's, and another may serve the request.
     */
    public @Nullable Failure checkCredentials() {
        if (identity == null) {
            return new Failure(
                    ErrorCode.WRONG_TARGET, "the server's certificate names no storage node or ledger member");
        }
        if (!targetName.equals(Endpoint.ANY_NAME) && !identity.permitsName(targetName)) {
            return new Failure(
                    ErrorCode.WRONG_TARGET, "the server's certificate is for " + identity.describeProcesses());
        }
        return isRevoked.test(identity)
                ? new Failure(ErrorCode.UNREACHABLE, "the server's certificate is revoked")
                : null;
    }

    /** Returns why {@code response} must be discarded and the connection closed, or null. */
    public @Nullable Failure checkResponse(Response response) {
        boolean needsMember = response instanceof Response.ProbeAck
                || response instanceof Response.HeartbeatAck
                || response instanceof Response.Registered
                || response instanceof Response.MemberResult;
        return needsMember && (identity == null || !identity.isMember())
                ? new Failure(ErrorCode.WRONG_TARGET, "the server's certificate is not a ledger member's")
                : null;
    }

    /** Whether new requests should use a new connection, since this end's certificate or CAs have changed, or the server's has expired. */
    public boolean isOutdated(long nowNanos) {
        if (!isReplacementScheduled && haveCredentialsChanged.getAsBoolean()) {
            isReplacementScheduled = true;
            replacementNanos = nowNanos + ThreadLocalRandom.current().nextLong(MAX_REPLACEMENT_DELAY_NANOS);
        }
        return isReplacementScheduled && nowNanos - replacementNanos >= 0;
    }
}
