package io.epochstore.net.security;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;

/**
 * Validates one certificate in each JVM. The first validation loads some hundred classes and computes the tables of its elliptic curve,
 * which is over half of a first handshake's work, and on busy CPUs takes longer than an operation's timeout.
 */
final class CertificateWarmUp {
    private static boolean isDone;

    private CertificateWarmUp() {}

    static synchronized void validateOnce(X509Certificate authority) {
        if (isDone) {
            return;
        }
        isDone = true;
        try {
            var parameters = new PKIXParameters(Set.of(new TrustAnchor(authority, null)));
            parameters.setRevocationEnabled(false);
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(authority)), parameters);
        } catch (GeneralSecurityException _) {
            // An authority that has not signed itself is valid too. Each handshake makes the checks that count.
        }
    }
}
