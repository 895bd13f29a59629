package io.epochstore.net.security;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Builds every TLS context. New key material gets new contexts, so that no session of the old material can be resumed. Netty
 * selects BoringSSL where its native library loads, and otherwise the JDK's provider. See {@code journal/tls.md}.
 */
final class TlsContexts {
    private static final String RPC_TLS_VERSION = "TLSv1.3";

    private TlsContexts() {}

    /** Returns a context that verifies a client certificate if there is one. */
    static SslContext createRpcServerContext(
            PrivateKey key, X509Certificate certificate, List<X509Certificate> authorities) throws SSLException {
        return setCommonOptions(SslContextBuilder.forServer(key, certificate))
                .protocols(RPC_TLS_VERSION)
                .trustManager(authorities)
                .clientAuth(ClientAuth.OPTIONAL)
                .build();
    }

    /**
     * HTTP/2 is for gRPC, whose clients offer nothing else. The server's order gives every other client HTTP/1.1. No client
     * certificate is requested; {@code authorities} only keeps Netty from parsing the system's trust store at each start.
     */
    static SslContext createHttpsContext(PrivateKey key, X509Certificate certificate, List<X509Certificate> authorities)
            throws SSLException {
        return setCommonOptions(SslContextBuilder.forServer(key, certificate))
                .trustManager(authorities)
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        ApplicationProtocolNames.HTTP_1_1,
                        ApplicationProtocolNames.HTTP_2))
                .build();
    }

    /**
     * Returns a context that checks no host name, so a node can change its address without a new certificate. {@link
     * ServerSession} checks the process name instead. {@code key} and {@code certificate} are null for a client with a token.
     */
    static SslContext createRpcClientContext(
            @Nullable PrivateKey key, @Nullable X509Certificate certificate, List<X509Certificate> authorities)
            throws SSLException {
        SslContextBuilder builder = setCommonOptions(SslContextBuilder.forClient())
                .protocols(RPC_TLS_VERSION)
                .trustManager(authorities)
                .endpointIdentificationAlgorithm(null);
        return (key == null ? builder : builder.keyManager(key, certificate)).build();
    }

    /**
     * By default Netty compresses the certificate in every handshake, which saves no packet. It also passes the key through a key
     * store in memory, whose default type spends a tenth of a server's start on PBKDF2.
     */
    private static SslContextBuilder setCommonOptions(SslContextBuilder builder) {
        return builder.keyStoreType("JKS")
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build());
    }
}
