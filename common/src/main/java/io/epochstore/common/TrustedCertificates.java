package io.epochstore.common;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The client side of HTTPS to a cluster that has its own CA. */
public final class TrustedCertificates {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    private TrustedCertificates() {}

    /** Returns a context that trusts only the certificates in the PEM file {@code caFile}. */
    public static SSLContext createSslContext(Path caFile) {
        return createContext(caFile, UnaryOperator.identity());
    }

    /** As {@link #createSslContext}, for the admin API: a storage machine's certificate is refused, whatever its hosts. */
    public static SSLContext createAdminSslContext(Path caFile) {
        return createContext(caFile, MemberTrustManager::new);
    }

    private static SSLContext createContext(Path caFile, UnaryOperator<X509TrustManager> decorator) {
        try (InputStream stream = Files.newInputStream(caFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(stream)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            TrustManager trustManager = decorator.apply((X509TrustManager) factory.getTrustManagers()[0]);
            context.init(null, new TrustManager[] {trustManager}, null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new ToolException("cannot read the CA certificate " + caFile, e);
        }
    }

    /** Returns an HTTP/1.1 client that uses {@code sslContext}, or with null the JDK's trust store. */
    public static HttpClient createHttpClient(@Nullable SSLContext sslContext) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        return (sslContext == null ? builder : builder.sslContext(sslContext)).build();
    }
}
