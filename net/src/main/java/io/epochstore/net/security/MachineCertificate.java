package io.epochstore.net.security;

import io.epochstore.core.process.MachineIdentity;
import io.netty.handler.ssl.SslContext;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * A server's certificate, key and CAs, checked against each other so that a wrong or partial copy never replaces working
 * ones, and the TLS contexts that use them. Immutable.
 */
final class MachineCertificate {
    final List<X509Certificate> authorities;
    final X509Certificate issuer;
    final MachineIdentity identity;

    /** The expiry of the certificate or of its issuer, whichever is earlier. */
    final Instant expiryTime;

    final SslContext rpcContext;
    final SslContext httpsContext;
    final SslContext clientContext;

    /** Throws {@link IllegalArgumentException} unless the files permit a process {@code processName} of that kind now. */
    MachineCertificate(
            CredentialFile caFile,
            CredentialFile certificateFile,
            CredentialFile keyFile,
            String processName,
            boolean isMember)
            throws SSLException {
        authorities = caFile.parseCertificates();
        X509Certificate certificate = certificateFile.parseCertificates().getFirst();
        MachineIdentity foundIdentity = MachineIdentity.findIdentity(certificate);
        if (foundIdentity == null) {
            throw new IllegalArgumentException("%s names no storage node or ledger member; %s"
                    .formatted(certificateFile, Credentials.CONVERSION_ADVICE));
        }
        identity = foundIdentity;
        if (identity.isMember() != isMember || !identity.permitsName(processName)) {
            throw new IllegalArgumentException("%s is for %s, not for the %s %s; see `epochstore credentials issue`"
                    .formatted(
                            certificateFile,
                            identity.describeProcesses(),
                            isMember ? "ledger member" : "storage node",
                            processName));
        }
        issuer = authorities.stream()
                .filter(authority -> isSignedBy(certificate, authority))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("no CA in %s has signed %s".formatted(caFile, certificateFile)));
        Instant startTime = certificate.getNotBefore().toInstant();
        expiryTime = Collections.min(List.of(
                certificate.getNotAfter().toInstant(), issuer.getNotAfter().toInstant()));
        if (Instant.now().isBefore(startTime) || Instant.now().isAfter(expiryTime)) {
            throw new IllegalArgumentException(
                    "%s is valid only from %s to %s; check the clock, or run `epochstore credentials renew`"
                            .formatted(certificateFile, startTime, expiryTime),
                    Instant.now().isBefore(startTime) ? new CertificateNotYetValidException() : null);
        }
        PrivateKey key = keyFile.parsePrivateKey(certificate.getPublicKey().getAlgorithm());
        if (!CredentialFile.isKeyOf(certificate, key)) {
            throw new IllegalArgumentException("%s is not the key of %s".formatted(keyFile, certificateFile));
        }
        rpcContext = TlsContexts.createRpcServerContext(key, certificate, authorities);
        httpsContext = TlsContexts.createHttpsContext(key, certificate, authorities);
        clientContext = TlsContexts.createRpcClientContext(key, certificate, authorities);
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
