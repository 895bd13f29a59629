package io.epochstore.net.security;

import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.process.MachineIdentity;
import io.epochstore.core.runtime.Endpoint;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Decides what the requesting end of one RPC connection may do. Confined to the server's loop. */
public final class Caller {
    /** Lets a caller that has a new certificate replace the connection, and its requests on the old one end. */
    private static final long GRACE_PERIOD_NANOS = 3 * ServerSession.MAX_REPLACEMENT_DELAY_NANOS;

    private static final Set<Role> NODE_ROLES = Role.PEER.getImpliedRoles();
    private static final Set<Role> MEMBER_ROLES = Role.MEMBER.getImpliedRoles();

    private final @Nullable Credentials credentials;
    private final @Nullable PeerCertificate peer;
    private final String rpcToken;
    private final IntFunction<@Nullable String> nodeNames;
    private Set<Role> roles = Set.of();
    private Grant tokenGrant = Grant.ALL;

    /** The token file from which {@link #roles} was taken. */
    private @Nullable TokenAuthorizer tokens;

    private long lastTrustedNanos;

    private Caller(
            @Nullable Credentials credentials,
            @Nullable PeerCertificate peer,
            String rpcToken,
            IntFunction<@Nullable String> nodeNames) {
        this.credentials = credentials;
        this.peer = peer;
        this.rpcToken = rpcToken;
        this.nodeNames = nodeNames;
    }

    /**
     * Returns a caller that has no role until {@link #checkCredentials} succeeds.
     *
     * @param credentials the server's; null, as is {@code session}, for plain text, where everything is permitted
     * @param nodeNames returns the name of a node ID in the server's map, or null
     */
    public static Caller authenticate(
            @Nullable Credentials credentials,
            @Nullable SSLSession session,
            String rpcToken,
            IntFunction<@Nullable String> nodeNames) {
        return new Caller(
                credentials, session == null ? null : PeerCertificate.findCertificate(session), rpcToken, nodeNames);
    }

    /** Applies the server's present credentials, and returns why the connection must be closed, or null. */
    public @Nullable Failure checkCredentials(long nowNanos) {
        if (credentials == null) {
            roles = MEMBER_ROLES;
            return null;
        }
        String refusal =
                peer == null ? checkToken(credentials.getTokens()) : checkCertificate(credentials, peer, nowNanos);
        if (refusal == null) {
            return null;
        }
        roles = Set.of();
        return new Failure(ErrorCode.UNAUTHORIZED, refusal);
    }

    /** Returns null if the caller has no certificate. */
    public @Nullable MachineIdentity findMachine() {
        return peer == null ? null : peer.identity();
    }

    /** Returns the refusal of {@code request}, or null. {@code namespaces} supplies those of the server's map. */
    public @Nullable Failure checkRequest(Request request, Supplier<NamespaceTable> namespaces) {
        Role requiredRole = getRequiredRole(request);
        if (!roles.contains(requiredRole)) {
            return new Failure(
                    ErrorCode.UNAUTHORIZED,
                    "%s needs role=%s".formatted(request.getClass().getSimpleName(), requiredRole.getKey()));
        }
        if (tokenGrant.namespaceNames() != null) {
            return checkNamespace(request, namespaces.get());
        }
        if (requiredRole != Role.PEER || peer == null) {
            return null;
        }
        String senderName = findSenderName(request);
        return senderName == null || peer.identity().permitsName(senderName)
                ? null
                : new Failure(
                        ErrorCode.UNAUTHORIZED,
                        "the certificate is for %s, not for %s"
                                .formatted(peer.identity().describeProcesses(), senderName));
    }

    /** A chunk of an upload has no namespace, and adds no blob until its commit. */
    private @Nullable Failure checkNamespace(Request request, NamespaceTable namespaces) {
        return switch (request) {
            case BlobRequest.Forward forward -> checkNamespace(forward.write(), namespaces);
            case BlobRequest.Relay relay -> checkNamespace(relay.getRequest(), namespaces);
            case BlobRequest.InNamespace scoped -> checkNamespace(scoped.namespaceId(), namespaces);
            case BlobRequest.OpenUpload open
            when open.hasNamespace() -> checkNamespace(open.sharingNamespaceId(), namespaces);
            default -> null;
        };
    }

    private @Nullable Failure checkNamespace(long namespaceId, NamespaceTable namespaces) {
        Namespace namespace = namespaces.findById(namespaceId);
        if (namespace == null) {
            // The client's map may be the newer one.
            return new Failure(ErrorCode.UNAVAILABLE, "the node's map has no namespaceId=" + namespaceId);
        }
        String error = tokenGrant.findNamespaceError(namespace.name());
        return error == null ? null : new Failure(ErrorCode.UNAUTHORIZED, error);
    }

    private @Nullable String checkToken(TokenAuthorizer currentTokens) {
        if (!currentTokens.equals(tokens)) {
            tokens = currentTokens;
            tokenGrant = currentTokens.getRpcGrant(rpcToken);
            roles = tokenGrant.roles();
        }
        return roles.isEmpty() ? "the token is missing or not valid" : null;
    }

    private @Nullable String checkCertificate(Credentials ownCredentials, PeerCertificate caller, long nowNanos) {
        if (ownCredentials.isRevoked(caller.identity())) {
            return "the certificate is revoked";
        }
        if (ownCredentials.isStillTrusted(caller.certificate())) {
            lastTrustedNanos = nowNanos;
            roles = caller.identity().isMember() ? MEMBER_ROLES : NODE_ROLES;
        }
        return roles.isEmpty() || nowNanos - lastTrustedNanos >= GRACE_PERIOD_NANOS
                ? "the certificate has expired, or its CA is no longer trusted"
                : null;
    }

    /** Returns the node that {@code request} claims to be from; null if it claims none, or one that the map lacks. */
    private @Nullable String findSenderName(Request request) {
        return switch (request) {
            case LedgerRequest.Register register ->
                register.profile().endpoint().name();
            case LedgerRequest.ProbeMajority probe when probe.nodeId() != 0 -> nodeNames.apply(probe.nodeId());
            case LedgerRequest.Heartbeat heartbeat -> nodeNames.apply(heartbeat.nodeId());
            case LedgerRequest.ReportDiagnostics report -> nodeNames.apply(report.nodeId());
            case SyncRequest.PullLogs pull -> nodeNames.apply(pull.pullerId());
            case SyncRequest.AnnounceLogs announcement -> nodeNames.apply(announcement.sourceId());
            case SyncRequest.ConfirmHeld confirmation -> {
                Endpoint retiredHolder = confirmation.retiredEndpoint();
                yield retiredHolder == null ? nodeNames.apply(confirmation.holderId()) : retiredHolder.name();
            }
            default -> null;
        };
    }

    private static Role getRequiredRole(Request request) {
        return switch (request) {
            case BlobRequest.ReadInline _,
                    BlobRequest.Read _,
                    BlobRequest.CheckDigests _,
                    BlobRequest.LocateBlobs _,
                    BlobRequest.GetFreshEpoch _,
                    BlobRequest.ReportDamage _,
                    BlobRequest.ReportDownload _,
                    Request.GetMap _,
                    Request.Ping _ -> Role.READ;
            // It has no content, and is how an existence check verifies a large copy.
            case BlobRequest.Commit commit when commit.uploadId() == 0 && !commit.mayAddClaim() -> Role.READ;
            case BlobRequest.Write _, BlobRequest.Forward _, BlobRequest.ListBlobs _ -> Role.WRITE;
            case BlobRequest.Relay relay -> getRequiredRole(relay.getRequest());
            case LedgerRequest.GetMemberView _ -> Role.MEMBER;
            case SyncRequest _,
                    BlobRequest.ExchangeWriteAge _,
                    LedgerRequest _,
                    EntryRequest _,
                    Request.PaddedPing _,
                    Request.AnnounceMap _,
                    Request.GetLedgerAddresses _ -> Role.PEER;
            case Request.MemberCall _, Request.GetInventory _, Request.RaiseMark _, Request.PingPeer _ -> Role.MEMBER;
        };
    }
}
