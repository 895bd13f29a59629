package io.epochstore.net.security;

import io.epochstore.core.process.MachineIdentity;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The verified certificate of a connection's other end. */
record PeerCertificate(X509Certificate certificate, MachineIdentity identity) {
    /** Returns null if the other end presented no certificate, or one without an identity. */
    static @Nullable PeerCertificate findCertificate(SSLSession session) {
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            MachineIdentity identity = MachineIdentity.findIdentity(certificate);
            return identity == null ? null : new PeerCertificate(certificate, identity);
        } catch (SSLPeerUnverifiedException e) {
            return null;
        }
    }

    boolean hasExpired() {
        return Instant.now().isAfter(certificate.getNotAfter().toInstant());
    }
}
