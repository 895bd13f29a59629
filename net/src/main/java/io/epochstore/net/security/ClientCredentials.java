package io.epochstore.net.security;

import io.epochstore.core.process.MachineIdentity;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** What the requesting end of a TLS connection trusts, and how it authenticates: with a token or a certificate. Thread-safe. */
public final class ClientCredentials {
    private static final long MIN_RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Supplier<SslContext> context;

    /** Null if another thread reloads the context. */
    private final @Nullable Runnable reloader;

    private final Predicate<MachineIdentity> isRevoked;
    private final String rpcToken;
    private final AtomicBoolean isReloading = new AtomicBoolean();

    ClientCredentials(
            Supplier<SslContext> context,
            @Nullable Runnable reloader,
            Predicate<MachineIdentity> isRevoked,
            String rpcToken) {
        this.context = context;
        this.reloader = reloader;
        this.isRevoked = isRevoked;
        this.rpcToken = rpcToken;
    }

    /**
     * Returns credentials that trust the cluster CA in the PEM file {@code caFile} and authenticate with {@code token},
     * without surrounding white space such as the line break of a token file. They need no thread of their own: each new or open
     * connection has the file read again, at most once a second.
     */
    public static ClientCredentials load(Path caFile, String token) throws IOException {
        WatchedFiles<SslContext> context = new WatchedFiles<>(
                files -> {
                    List<X509Certificate> authorities = files.getFirst().parseCertificates();
                    authorities.stream().findFirst().ifPresent(CertificateWarmUp::validateOnce);
                    return TlsContexts.createRpcClientContext(null, null, authorities);
                },
                caFile);
        AtomicLong lastReloadNanos = new AtomicLong(System.nanoTime());
        Runnable reloader = () -> {
            long nowNanos = System.nanoTime();
            long lastNanos = lastReloadNanos.get();
            if (nowNanos - lastNanos >= MIN_RELOAD_INTERVAL_NANOS
                    && lastReloadNanos.compareAndSet(lastNanos, nowNanos)) {
                context.reloadFiles(false);
            }
        };
        return new ClientCredentials(
                context::getValue, reloader, _ -> false, TokenAuthorizer.deriveRpcToken(token.strip()));
    }

    /** Returns the context for a new connection. */
    public SslContext getSslContext() {
        if (reloader != null) {
            reloader.run();
        }
        return context.get();
    }

    /** Returns what the RPC handshake presents instead of the token itself. It is empty for a peer. */
    public String getToken() {
        return rpcToken;
    }

    /**
     * Returns the server of a connection whose TLS handshake is complete.
     *
     * @param sslContext the result of {@link #getSslContext} that the connection uses
     * @param targetName the process that the connection is meant for; empty for any
     */
    public ServerSession identifyServer(SSLSession session, SslContext sslContext, String targetName) {
        PeerCertificate server = PeerCertificate.findCertificate(session);
        return new ServerSession(server, targetName, isRevoked, () -> {
            reloadInBackground();
            return !context.get().equals(sslContext) || (server != null && server.hasExpired());
        });
    }

    /** A slow file system must not delay the loop of an open connection. */
    private void reloadInBackground() {
        Runnable task = reloader;
        if (task != null && isReloading.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                task.run();
                LockSupport.parkNanos(MIN_RELOAD_INTERVAL_NANOS);
                isReloading.set(false);
            });
        }
    }
}
